//! Folders in a bucket that are marked by empty objects, or that are all that the job may read. This is the only
//! test in its process, because it sets the environment.
//!
//! SeaweedFS keeps real folders, so it cannot hold these keys. The server here answers as Amazon documents.

#[expect(dead_code, reason = "shared with the tests on folders")]
#[path = "formats/support.rs"]
mod support;

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use lockstep_formats::{Error, Listing, Weights};
use lockstep_protocol::{InputSpec, OutputFormat};
use support::{assert_bad_input, edges, encode, read};

type Objects = BTreeMap<&'static str, Vec<u8>>;

/// Returns the status and the body. Under `shared/`, only `shared/links/*` may be read or listed. No listing of `table/` may reach its first day.
fn answer(objects: &Objects, target: &str) -> (u16, Vec<u8>) {
    let target = target.replace("%2F", "/").replace("%3D", "=");
    let prefix = target.split(['?', '&']).find_map(|pair| pair.strip_prefix("prefix="));
    let key = prefix.unwrap_or(target.strip_prefix("/box/").unwrap_or_default());
    if key.starts_with("shared/") && !key.starts_with("shared/links/") {
        return (403, "<Error><Code>AccessDenied</Code></Error>".into());
    }
    if !target.contains("list-type") {
        return objects.get(key).map_or((404, Vec::new()), |content| (200, content.clone()));
    }
    if objects.keys().any(|name| name.starts_with(key) && name.contains("unlistable"))
        && key.starts_with("table/")
    {
        return (403, "<Error><Code>AccessDenied</Code></Error>".into());
    }
    let listed = objects.iter().filter(|(name, _)| name.starts_with(key)).map(|(name, content)| {
        let (size, time) = (content.len(), "<LastModified>2020-01-01T00:00:00Z</LastModified>");
        format!("<Contents><Key>{name}</Key><Size>{size}</Size><ETag>\"1\"</ETag>{time}</Contents>")
    });
    (200, format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(listed)).into())
}

/// Every object is small enough to be asked for whole.
fn serve(objects: &Objects, mut connection: TcpStream) {
    let lines = BufReader::new(&connection).lines().map_while(Result::ok);
    let request = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let [method, target, _] = request[0].split(' ').collect::<Vec<_>>()[..] else { panic!("{request:?}") };
    let (mut status, body) = answer(objects, target);
    let mut headers = format!("Content-Length: {}\r\nETag: \"1\"\r\nConnection: close\r\n", body.len());
    if status == 200 && request.iter().any(|line| line.starts_with("range:")) {
        status = 206;
        headers += &format!("Content-Range: bytes 0-{}/{}\r\n", body.len() - 1, body.len());
    }
    write!(connection, "HTTP/1.1 {status} \r\nLast-Modified: Wed, 01 Jan 2020 00:00:00 GMT\r\n{headers}\r\n")
        .unwrap();
    connection.write_all(if method == "HEAD" { &[] } else { &body }).unwrap();
}

#[test]
fn markers_of_folders_are_not_files_and_the_right_to_read_a_folder_is_enough() {
    let objects = Objects::from([
        ("both", "1 2\n".into()),
        ("both/a.tsv", "3 4\n".into()),
        ("days/empty.parquet/", Vec::new()),
        ("days/monday.parquet/", Vec::new()),
        ("days/monday.parquet/a.parquet", encode(OutputFormat::Parquet, &[(1, 2, 1.0)])),
        ("days/sunday.gz", Vec::new()),
        ("days/sunday.gz/a.tsv", "3 4\n".into()),
        ("delta/_delta_log/0.json", "{}".into()),
        ("delta/part-0.tsv", "1 2\n".into()),
        ("iceberg/data/a.tsv", "1 2\n".into()),
        ("iceberg/metadata/v1.metadata.json", "{}".into()),
        ("links", Vec::new()),
        ("links/a.tsv", "1 2\n".into()),
        ("none", Vec::new()),
        ("pages", Vec::new()),
        ("pages/a.tsv", "7\n".into()),
        ("shared/links/a.tsv", "1 2\n".into()),
        ("spark/_temporary/0/a.tsv", "3 4\n".into()),
        ("spark/part-0.tsv", "1 2\n".into()),
        ("table/day=1/unlistable.tsv", "8 9\n".into()),
        ("table/day=21//odd.txt", "8 9\n".into()),
        ("days/_logs//odd.txt", "8 9\n".into()),
        ("table/day=21/a.tsv", "1 2\n".into()),
        ("torn/a.tsv", "1 2\n".into()),
        ("torn/b.parquet", Vec::new()),
        ("unfinished", Vec::new()),
        ("unfinished/_temporary/0/a.tsv", "7\n".into()),
    ]);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    for (name, value) in [
        ("AWS_ENDPOINT_URL", endpoint.as_str()),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ACCESS_KEY_ID", "tests"),
        ("AWS_SECRET_ACCESS_KEY", "not-secret"),
    ] {
        // SAFETY: no other thread reads the environment yet.
        unsafe { std::env::set_var(name, value) };
    }
    thread::spawn(move || listener.incoming().for_each(|connection| serve(&objects, connection.unwrap())));
    let input = |path: &str| InputSpec { edges: format!("s3://box/{path}"), ..InputSpec::default() };

    for (vertices, expected) in [("pages", vec![7]), ("none", vec![])] {
        let marked = InputSpec { vertices: Some(input(vertices).edges), ..input("links") };
        let graph = read(&marked, Weights::Any, 1).unwrap();
        assert_eq!((graph.edges, graph.vertices), (vec![(1, 2, 1.0)], expected));
    }
    let unfinished = InputSpec { vertices: Some(input("unfinished").edges), ..input("links") };
    assert_bad_input(Listing::list(&unfinished), &["no files found"]);
    assert_bad_input(Listing::list(&input("both")), &["both a file and a folder"]);
    assert_eq!(edges(&input("both/*")), [(3, 4, 1.0)]);

    assert_eq!(edges(&input("days")), [(1, 2, 1.0), (3, 4, 1.0)]);
    assert_eq!(edges(&input("days/*.parquet")), [(1, 2, 1.0)]);
    assert_bad_input(Listing::list(&input("torn")), &["b.parquet", "it is empty"]);

    // A glob lists no more than its prefix, and still sees the markers and logs beside what it matches.
    assert_eq!(edges(&input("table/day=2*/*.tsv")), [(1, 2, 1.0)]);
    assert_bad_input(Listing::list(&input("table/day=2*")), &["day=21//odd.txt", "rename it"]);
    for (glob, phrase) in [("spark/part*", "_temporary"), ("delta/part*", "Delta"), ("iceberg/d*", "Iceberg")]
    {
        assert_bad_input(Listing::list(&input(glob)), &[phrase]);
    }

    assert_eq!(edges(&input("shared/links")), [(1, 2, 1.0)]);
    let refusal = Listing::list(&input("shared/other")).unwrap_err();
    assert!(
        !matches!(refusal, Error::Unavailable(_)) && refusal.to_string().contains("credentials"),
        "{refusal}"
    );
}
