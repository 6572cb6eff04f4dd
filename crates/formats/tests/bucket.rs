//! Input in a real S3 server. This is the only test in its process, because it sets the environment.

mod served;
#[expect(dead_code, reason = "shared with the tests on folders")]
#[path = "formats/support.rs"]
mod support;

use std::ops::ControlFlow;

use lockstep_formats::{Error, Listing, Reader, Weights};
use lockstep_protocol::{InputSpec, OutputFormat};
use lockstep_store::Store;
use lockstep_testkit::{crawl_edges, write_bvgraph};
use support::{assert_bad_input, edges, encode, gzip, read_splits, sample_edges};

#[test]
fn a_bucket_is_read_like_a_folder_and_an_outage_is_not_bad_input() {
    let (server, proxy) = served::start();
    let bucket = server.new_bucket_url();
    let store = Store::open(&bucket).unwrap();
    let input = |path: &str| InputSpec { edges: format!("{bucket}/{path}"), ..InputSpec::default() };

    // Each file takes more than one request.
    let written = sample_edges(800_000);
    let text = encode(OutputFormat::Tsv, &written);
    let files = [
        ("g/a.gz", gzip(&text)),
        ("g/b.tsv", text),
        ("g/c.parquet", encode(OutputFormat::Parquet, &written)),
    ];
    for (path, content) in files.clone() {
        store.put(path, content.into()).unwrap();
    }
    store.put("g/_SUCCESS", "not an edge".into()).unwrap();
    assert!(edges(&input("g")) == written.repeat(3));
    assert!(edges(&input("g/*.tsv")) == written);
    assert_eq!(Listing::list(&input("")).unwrap().splits(1).len(), 3);
    assert_bad_input(Listing::list(&input("missing")), &["no files found"]);

    for (table, log, kind) in [
        ("lake/a", "_delta_log/00000000000000000007.json", "Delta"),
        ("lake/b", "metadata/v2.metadata.json", "Iceberg"),
        ("lake/c", ".hoodie/hoodie.properties", "Hudi"),
    ] {
        store.put(&format!("{table}/{log}"), "{}".into()).unwrap();
        store.put(&format!("{table}/data/day=1/old.tsv"), "1 2\n".into()).unwrap();
        for inside in ["", "/data", "/data/day=1/*.tsv", "*/data"] {
            assert_bad_input(Listing::list(&input(&format!("{table}{inside}"))), &[kind, table]);
        }
    }
    assert_bad_input(Listing::list(&input("lake")), &["Delta"]);

    let (folder, links) = (tempfile::tempdir().unwrap(), crawl_edges(5_000));
    write_bvgraph(&folder.path().join("crawl"), 5_000, &links, Default::default());
    for name in ["crawl.properties", "crawl.graph", "crawl.offsets"] {
        store.put(&format!("web/{name}"), std::fs::read(folder.path().join(name)).unwrap().into()).unwrap();
        if name != "crawl.properties" {
            assert!(edges(&input("web/crawl")).iter().map(|edge| (edge.0, edge.1)).eq(links.iter().copied()));
        }
    }

    let base = input("web/crawl.graph").edges;
    assert_eq!(lockstep_formats::declared_scale(&base), Ok(Some(13)));
    let copies =
        InputSpec { edges: format!("generated:files?scale=13&copies=3&base={base}"), ..InputSpec::default() };
    assert!(edges(&copies).iter().map(|edge| (edge.0 % 8192, edge.1 % 8192)).eq(links.repeat(3)));

    for (path, _) in files {
        let listing = Listing::list(&input(path)).unwrap();
        let reader = Reader::new(&listing, &input(path), Weights::Any).unwrap();
        let outcome = reader.read(&listing.splits(1)[0], &mut |_| {
            proxy.refuse();
            ControlFlow::Continue(())
        });
        assert!(matches!(outcome, Err(Error::Unavailable(_))), "{path}: {outcome:?}");
        proxy.heal();

        assert_eq!(listing.check_unchanged(), Ok(()));
        store.put(path, "1 2\n".into()).unwrap();
        assert_bad_input(listing.check_unchanged(), &[path, "has changed"]);
        assert_bad_input(read_splits(&reader, &listing.splits(1)), &[path, "has changed"]);
    }
}
