//! Which of a provider's replies and of a user's settings are outages, and which are refusals.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use lockstep_protocol::StorageFault;
use lockstep_store::{Error, Object, Result, Store};

use crate::fixtures::{MIB, Proxied, assert_fails, paths, pattern, proxied_bucket};

/// Starts a server, and gives its URL. `answer` is given a request's head in lower case, and gives the status with
/// any headers, and the body.
pub fn serve(answer: impl Fn(&str) -> (String, String) + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let mut reader = BufReader::new(&socket);
            let lines = reader.by_ref().lines().map_while(|line| line.ok().filter(|it| !it.is_empty()));
            let request = Vec::from_iter(lines).join("\n").to_lowercase();
            // Closing a connection with a body unread would reset it.
            let length = request.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            io::copy(&mut reader.take(length.unwrap_or(0)), &mut io::sink()).ok();
            let (head, body) = answer(&request);
            let sent = if request.starts_with("head") { "" } else { &body };
            let reply = format!(
                "HTTP/1.1 {head}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{sent}",
                body.len()
            );
            (&socket).write_all(reply.as_bytes()).ok();
        }
    });
    url
}

pub fn always(head: &'static str, code: &'static str) -> String {
    serve(move |_| (head.to_owned(), format!("<Error><Code>{code}</Code></Error>")))
}

pub fn open(url: &str, settings: &[(&str, &str)]) -> Result<Store> {
    Store::open_with(url, &Vec::from_iter(settings.iter().map(|&(name, value)| (name.into(), value.into()))))
}

pub fn s3(endpoint: &str, more: &[(&str, &str)]) -> Result<Store> {
    let usual =
        [("AWS_ENDPOINT_URL", endpoint), ("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "key")];
    open("s3://bucket", &[&usual, more].concat())
}

pub fn azure(endpoint: &str) -> Store {
    let account = [("AZURE_STORAGE_ACCOUNT_NAME", "name"), ("AZURE_STORAGE_ACCOUNT_KEY", "a2V5")];
    open("az://box", &[account[0], account[1], ("AZURE_STORAGE_ENDPOINT", endpoint)]).unwrap()
}

#[test]
fn an_error_code_in_an_objects_name_means_nothing() {
    let (empty, failing) = (always("404 Not Found", "NoSuchKey"), always("500 Oops", "InternalError"));
    for name in ["NoSuchBucket-errors/a", "InvalidRequest", "RequestTimeTooSkewed", "403 Forbidden"] {
        assert_fails!(s3(&empty, &[]).unwrap().get(name), NotFound);
    }
    assert_fails!(s3(&failing, &[]).unwrap().get("InvalidArgument"), Unavailable);
    assert_fails!(s3(&always("404 Not Found", "NoSuchBucket"), &[]).unwrap().get("a"), Refused, "bucket");
}

#[test]
fn a_denial_is_an_outage_only_if_the_clock_is_wrong() {
    let late = always("403 Forbidden\r\nDate: Mon, 01 Jan 2001 00:00:00 GMT", "AuthenticationFailed");
    assert_fails!(azure(&late).head("a"), Unavailable, "clock");
    assert_fails!(azure(&always("403 Forbidden", "AuthenticationFailed")).head("a"), Refused, "credentials");
}

#[test]
fn a_bucket_that_is_over_its_quota_or_throttles_is_an_outage() {
    for (head, code, words) in [
        ("400 Bad Request", "XMinioAdminBucketQuotaExceeded", "no space left"),
        ("403 Forbidden", "QuotaExceeded", "no space left"),
        ("400 Bad Request", "KMS.ThrottlingException", "Throttling"),
        ("400 Bad Request", "ThrottlingException", "Throttling"),
        ("409 Conflict", "OperationAborted", "OperationAborted"),
    ] {
        let outcome = s3(&always(head, code), &[]).unwrap().put("a", "b".into());
        let is_outage =
            matches!(&outcome, Err(lockstep_store::Error::Unavailable(why)) if why.contains(words));
        assert!(is_outage, "{code}: {outcome:?}");
    }
}

#[test]
fn a_mistake_that_no_waiting_mends_is_refused() {
    let expired = always("400 Bad Request", "ExpiredToken");
    assert_fails!(s3("localhost:9000", &[]), Refused, "AWS_ENDPOINT_URL does not begin with");
    assert_fails!(s3("", &[]), Refused, "AWS_ENDPOINT_URL");
    assert_fails!(
        s3(&expired, &[("AWS_ACCESS_KEY_ID", "id\n")]),
        Refused,
        "AWS_ACCESS_KEY_ID has a line break"
    );
    assert_fails!(
        azure(&always("400 Bad Request", "InvalidResourceName")).head("a"),
        Refused,
        "InvalidResourceName"
    );
    assert_fails!(s3(&always("400 Bad Request", "RequestTimeout"), &[]).unwrap().head("a"), Unavailable);
}

#[test]
fn an_endpoint_that_speaks_no_tls_or_a_proxy_that_wants_a_login_is_refused_and_a_closed_port_is_named() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let plain = format!("https://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            socket.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").ok();
            io::copy(&mut socket, &mut io::sink()).ok();
        }
    });
    assert_fails!(s3(&plain, &[]).unwrap().get("a"), Refused, "whether it takes https://");
    assert_fails!(s3(&plain, &[]).unwrap().get("a").map_err(Error::after_contact), Unavailable, "https://");
    assert_fails!(s3(&always("407 Log In", ""), &[]).unwrap().get("a"), Refused, "407");
    assert_fails!(s3("http://127.0.0.1:9", &[]).unwrap().get("a"), Unavailable, "Connection refused");
}

#[test]
fn a_proxy_that_has_lost_its_server_does_not_say_that_a_folder_is_gone() {
    let proxy = serve(|_| ("404 Not Found".to_owned(), "no route".to_owned()));
    assert_fails!(s3(&proxy, &[]).unwrap().list("edges"), Refused, "check the endpoint");
}

#[test]
fn a_proxy_that_blocks_a_bucket_or_has_lost_it_is_an_outage_after_contact() {
    for status in ["402 Pay", "404 No Route", "451 Blocked"] {
        let store = s3(&serve(move |_| (status.to_owned(), "no".to_owned())), &[]).unwrap();
        let object = Object { path: "a".into(), bytes: 1, version: String::new(), modified_unix_seconds: 0 };
        for outcome in [
            store.get("a").map(drop),
            store.head("a").map(drop),
            store.read_range(&object, 0..1, &mut Vec::new()),
            store.put("a", "b".into()),
        ] {
            assert_fails!(outcome.map_err(Error::after_contact), Unavailable, "bucket's server");
        }
    }
}

#[test]
fn a_404_without_a_code_is_believed_from_a_server_that_can_be_listed() {
    let plain = serve(|request| match request.contains("list-type") {
        true => ("200 OK".to_owned(), "<ListBucketResult></ListBucketResult>".to_owned()),
        false => ("404 Not Found".to_owned(), "not found".to_owned()),
    });
    assert_fails!(s3(&plain, &[]).unwrap().get("a"), NotFound);
    assert_fails!(s3(&plain, &[]).unwrap().head("a"), NotFound);
}

#[test]
fn a_machine_without_credentials_is_told_so() {
    // Nothing listens on the first, and the second is the service of a machine that has no role.
    for service in ["http://127.0.0.1:9", &always("404 Not Found", "")] {
        let store = open("s3://bucket", &[("AWS_METADATA_ENDPOINT", service)]).unwrap();
        assert_fails!(store.get("a"), Refused, "the environment has no credentials");
    }
}

#[test]
fn a_bucket_in_another_region_is_asked_there_from_the_second_request_on() {
    for rejection in ["301 Moved", "400 Bad Request"] {
        let (sender, regions) = mpsc::channel();
        let server = serve(move |request| {
            let is_right = request.contains("/ap-south-1/s3/aws4_request");
            sender.send(is_right).unwrap();
            let head = if is_right { "200 OK\r\nETag: \"1\"" } else { rejection };
            (format!("{head}\r\nx-amz-bucket-region: ap-south-1"), String::new())
        });
        let store = s3(&server, &[("AWS_REGION", "eu-west-1")]).unwrap();
        (0..2).for_each(|_| store.put("a", "content".into()).unwrap());
        assert_eq!(Vec::from_iter(regions.try_iter()), [false, true, true]);
    }
}

/// SeaweedFS checks signatures, for whatever region they name.
#[test]
fn requests_that_are_signed_anew_for_a_region_are_accepted() {
    let Proxied { proxy, store, direct } = proxied_bucket();
    proxy.answer_with(301, "PermanentRedirect\r\nx-amz-bucket-region: ap-south-1", {
        let is_first = AtomicU32::new(0);
        move |_| is_first.fetch_add(1, Ordering::Relaxed) == 0
    });
    store.create("small", "content".into()).unwrap();
    let (staged, mut writer) = store.stage("staging", &format!("{}/out/part", store.url())).unwrap();
    writer.write(&pattern(9 * MIB)).unwrap();
    writer.finish().unwrap();
    assert_eq!(store.list_uploads("out").unwrap().len(), 1);
    store.publish(&staged, "out/part").unwrap();
    store.unpublish("small", "small-copy").unwrap();
    store.delete_folder("staging").unwrap();
    assert!(store.get("out/part").unwrap() == pattern(9 * MIB));
    assert_eq!(paths(&direct, ""), ["out/part", "small"]);
}

#[test]
fn only_the_providers_own_word_counts_as_throttling() {
    let cases = [
        ("503 Slow Down", "<Error><Code>SlowDown</Code></Error>", true),
        ("429 Too Many Requests", "", true),
        ("503 Service Unavailable", "no healthy upstream", false),
    ];
    thread::scope(|scope| {
        for (head, body, is_throttled) in cases {
            scope.spawn(move || {
                let store = s3(&serve(move |_| (head.to_owned(), body.to_owned())), &[]).unwrap();
                let error = store.get("a").unwrap_err();
                assert!(matches!(error, Error::Unavailable(_)), "{error}");
                assert_eq!(
                    [error.fault() == StorageFault::Throttled, store.is_throttling()],
                    [is_throttled; 2]
                );
            });
        }
    });
}

#[test]
fn an_outage_that_lasts_gets_one_request_for_each_call() {
    let (sender, requests) = mpsc::channel();
    let store =
        s3(&serve(move |_| (sender.send(()).map(|()| "500 Oops".to_owned()).unwrap(), String::new())), &[])
            .unwrap();
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(3) {
        assert_fails!(store.get("a"), Unavailable, "500");
    }
    requests.try_iter().count();
    (0..10).for_each(|_| assert_fails!(store.put("a", "b".into()), Unavailable, "500"));
    assert_eq!(requests.try_iter().count(), 10);
}

#[test]
fn azure_gets_the_write_id_of_a_large_object_with_its_list_of_blocks() {
    let (sender, requests) = mpsc::channel();
    let server = serve(move |request| {
        sender.send(request.to_owned()).unwrap();
        ("201 Created\r\nETag: \"1\"".to_owned(), String::new())
    });
    let mut writer = azure(&server).writer("a").unwrap();
    writer.write(&pattern(9 * MIB)).unwrap();
    writer.finish().unwrap();
    let completion = requests.try_iter().find(|it| it.contains("comp=blocklist")).unwrap();
    assert!(
        completion.contains("x-ms-meta-lockstepwrite: ")
            && completion.contains("authorization: sharedkey name:")
    );
}

#[test]
fn google_is_asked_for_the_stored_bytes_of_an_encoded_object() {
    let headers = "ETag: \"1\"\r\nLast-Modified: Mon, 01 Jan 2001 00:00:00 GMT";
    let read = |honours_encoding: bool| {
        let endpoint =
            serve(move |request| match honours_encoding && request.contains("accept-encoding: gzip") {
                true => (format!("206 Partial\r\nContent-Range: bytes 0-3/6\r\n{headers}"), "pack".into()),
                false => (format!("200 OK\r\n{headers}"), "unpack".into()),
            });
        let store =
            open("gs://bucket", &[("GOOGLE_BASE_URL", &endpoint), ("GOOGLE_SKIP_SIGNATURE", "true")])?;
        let (object, mut bytes): (Object, _) = (store.head("edges")?, Vec::new());
        store.read_range(&object, 0..4, &mut bytes).map(|()| bytes)
    };
    assert_eq!(read(true).unwrap(), b"pack");
    assert_fails!(read(false), Refused, "non-partial");
}

#[test]
fn a_range_that_is_ignored_once_is_asked_for_again() {
    let headers = "ETag: \"1\"\r\nLast-Modified: Mon, 01 Jan 2001 00:00:00 GMT";
    let has_ignored = std::sync::atomic::AtomicBool::new(false);
    let endpoint = serve(move |request| {
        match request.contains("range: ") && has_ignored.swap(true, std::sync::atomic::Ordering::Relaxed) {
            true => (format!("206 Partial\r\nContent-Range: bytes 2-5/6\r\n{headers}"), "pack".into()),
            false => (format!("200 OK\r\n{headers}"), "unpack".into()),
        }
    });
    let (store, mut bytes) = (s3(&endpoint, &[]).unwrap(), Vec::new());
    store.read_range(&store.head("edges").unwrap(), 2..6, &mut bytes).unwrap();
    assert_eq!(bytes, b"pack");
}

#[test]
fn the_variables_of_azures_own_tools_are_read() {
    let (sender, requests) = mpsc::channel();
    let endpoint = serve(move |request| {
        sender.send(request.to_owned()).unwrap();
        ("404 Not Found\r\nx-ms-request-id: 1".to_owned(), String::new())
    });
    let request_with = |settings: &[(&str, &str)]| {
        assert_fails!(open("az://box", settings).unwrap().get("a"), NotFound);
        requests.recv().unwrap()
    };
    let place = ("AZURE_STORAGE_ENDPOINT", endpoint.as_str());
    let pair = [("AZURE_STORAGE_ACCOUNT", "ann"), ("AZURE_STORAGE_KEY", "a2V5"), place];
    assert!(request_with(&pair).contains("authorization: sharedkey ann:"));

    let with_key =
        format!("DefaultEndpointsProtocol=http;AccountName=bob;AccountKey=a2U=;BlobEndpoint={endpoint};");
    let with_key = ("AZURE_STORAGE_CONNECTION_STRING", with_key.as_str());
    assert!(request_with(&[with_key]).contains("authorization: sharedkey bob:"));
    let signed = format!("BlobEndpoint={endpoint};SharedAccessSignature=sv=1&sig=abc");
    assert!(request_with(&[("AZURE_STORAGE_CONNECTION_STRING", &signed)]).contains("sig=abc"));

    let other = [("AZURE_STORAGE_ACCOUNT_NAME", "cy"), ("AZURE_STORAGE_SAS_TOKEN", "sig=own"), with_key];
    let request = request_with(&[&pair[..], &other].concat());
    assert!(request.contains("sig=own") && !request.contains("sharedkey"), "{request}");
    assert_fails!(open("az://box", &[place]), Refused, "set AZURE_STORAGE_ACCOUNT");
}

#[test]
fn a_deletion_that_is_turned_away_inside_a_batch_is_sent_again() {
    for (is_google, busy) in [(true, "429 Too Many Requests"), (false, "503 Server Busy")] {
        let tries = Arc::new(AtomicU32::new(0));
        let counted = tries.clone();
        let endpoint = serve(move |_| {
            let status = if counted.fetch_add(1, Ordering::Relaxed) < 2 { busy } else { "204 No Content" };
            let id = if is_google { "<response-b+0>" } else { "0" };
            let part = format!(
                "Content-Type: application/http\r\nContent-ID: {id}\r\n\r\nHTTP/1.1 {status}\r\nContent-Length: 0\r\n\r\n"
            );
            (
                "200 OK\r\nContent-Type: multipart/mixed; boundary=b".to_owned(),
                format!("--b\r\n{part}\r\n--b--\r\n"),
            )
        });
        let google = [("GOOGLE_BASE_URL", endpoint.as_str()), ("GOOGLE_SKIP_SIGNATURE", "true")];
        let store = if is_google { open("gs://bucket", &google).unwrap() } else { azure(&endpoint) };
        store.delete("a").unwrap();
        assert_eq!(tries.load(Ordering::Relaxed), 3);
    }
}

#[test]
fn a_listing_of_uploads_that_never_gets_past_its_first_page_is_refused() {
    let page = "<ListMultipartUploadsResult><IsTruncated>true</IsTruncated></ListMultipartUploadsResult>";
    let endless = serve(|_| ("200 OK".into(), page.into()));
    assert_fails!(s3(&endless, &[]).unwrap().list_uploads("a"), Refused, "one page for ever");
}

#[test]
fn a_refusal_gives_the_services_own_cause_and_blames_the_credentials_only_if_that_does() {
    let refusal = |store: Store| match store.get("in/a") {
        Err(Error::Refused(why)) => why,
        other => panic!("{other:?}"),
    };
    let of_s3 = |code| refusal(s3(&always("403 Forbidden", code), &[]).unwrap());
    let of_azure = |code| refusal(azure(&always("409 Conflict", code)));
    for (why, code, is_archived) in [
        (of_s3("InvalidObjectState"), "InvalidObjectState", true),
        (of_s3("AllAccessDisabled"), "AllAccessDisabled", false),
        (of_azure("BlobArchived"), "BlobArchived", true),
        (of_azure("ContainerDisabled"), "ContainerDisabled", false),
    ] {
        assert!(why.contains("in/a") && why.contains(code) && !why.contains("credentials"), "{why}");
        assert_eq!(why.contains("restore it"), is_archived, "{why}");
    }
    assert!(["AccessDenied", "SignatureDoesNotMatch"].map(of_s3).iter().all(|it| it.contains("credentials")));
}

/// Plays an S3 directory bucket whose two pages of uploads end with `out/b`, and that is completing that upload.
fn directory_bucket() -> Store {
    let endpoint = serve(|request| {
        let line = request.lines().next().unwrap();
        let page = |key: &str, more: &str| {
            let upload = format!("<Upload><Key>{key}</Key><UploadId>id of {key}</UploadId></Upload>");
            (
                "200 OK".into(),
                format!("<ListMultipartUploadsResult>{upload}{more}</ListMultipartUploadsResult>"),
            )
        };
        let error = |status: &str, code: &str| (status.into(), format!("<Error><Code>{code}</Code></Error>"));
        let record =
            r#"{"key": "out/b", "upload_id": "id of out/b", "write_id": "1", "bytes": 1, "parts": ["1"]}"#;
        let prefix = line.split(['&', ' ']).find_map(|it| it.strip_prefix("prefix="));
        match prefix {
            Some(prefix) if !prefix.ends_with("%2f") || line.contains("upload-id-marker") => {
                error("400 Bad Request", "InvalidArgument")
            }
            Some(_) if line.contains("key-marker=next") => page("out/b", ""),
            Some(_) => page("out/a", "<IsTruncated>true</IsTruncated><NextKeyMarker>next</NextKeyMarker>"),
            None if line.contains("/lockstep-uploads/") => (
                "200 OK\r\nETag: \"1\"\r\nLast-Modified: Mon, 01 Jan 2001 00:00:00 GMT".into(),
                record.into(),
            ),
            None if line.starts_with("post") && line.contains("?uploads") => (
                "200 OK".into(),
                "<InitiateMultipartUploadResult><UploadId>w</UploadId></InitiateMultipartUploadResult>"
                    .into(),
            ),
            None if line.contains("uploadid=") => error("404 Not Found", "NoSuchUpload"),
            None => error("404 Not Found\r\nx-amz-request-id: 1", "NoSuchKey"),
        }
    });
    s3(&endpoint, &[]).unwrap()
}

#[test]
fn uploads_are_listed_only_in_the_ways_that_a_directory_bucket_allows() {
    let store = directory_bucket();
    let paths = Vec::from_iter(store.list_uploads("out").unwrap().into_iter().map(|it| it.path));
    assert_eq!(paths, ["out/a", "out/b"]);
    // Only a listing tells an upload that is being completed from one that is lost.
    assert_fails!(store.publish("staging/1/lockstep-uploads/b", "out/b"), Changed);
}

#[test]
fn a_listing_by_prefix_on_azure_has_the_blob_of_that_very_name_and_passes_over_an_odd_one() {
    const TIME: &str = "Wed, 01 Jan 2020 00:00:00 GMT";
    let endpoint = serve(|request| {
        if request.starts_with("head") {
            return (format!("200 OK\r\nETag: 1\r\nLast-Modified: {TIME}"), "1 2".to_owned());
        }
        let blobs = ["edges", "edges-2", "edges//odd"].map(|name| {
            let properties = format!(
                "<Last-Modified>{TIME}</Last-Modified><Etag>1</Etag><Content-Length>3</Content-Length>\
                 <Content-Type>text/plain</Content-Type>"
            );
            format!("<Blob><Name>{name}</Name><Properties>{properties}</Properties></Blob>")
        });
        (
            "200 OK".to_owned(),
            format!("<EnumerationResults><Blobs>{}</Blobs></EnumerationResults>", blobs.concat()),
        )
    });
    let listed = azure(&endpoint).list_from("edges", &|_| false).unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.path.as_str())), ["edges", "edges-2"]);
    assert_fails!(azure(&endpoint).list_from("edges", &|_| true), Corrupt, "edges//odd");
}

#[test]
fn an_odd_key_shows_in_its_folder_and_holds_up_no_listing_or_deletion() {
    let endpoint = serve(|request| {
        assert!(request.starts_with("get"), "{request}");
        let blob = "<Blob><Name>jobs/a//b</Name></Blob>";
        ("200 OK".to_owned(), format!("<EnumerationResults><Blobs>{blob}</Blobs></EnumerationResults>"))
    });
    let store = azure(&endpoint);
    assert_eq!(Vec::from_iter(store.list("jobs").unwrap().into_iter().map(|it| it.path)), ["jobs/a//b"]);
    assert_eq!(store.sample_names("jobs", 1).unwrap(), ["a"]);
    store.delete_folder("jobs/a").unwrap();
}

#[test]
fn a_key_in_the_wrong_variable_is_not_quoted() {
    let key = r#"{"type": "service_account", "private_key": "hunter2"}"#;
    let unseparated = "AccountName=a;BlobEndpoint=http://127.0.0.1:9\nSharedAccessSignature=sig=hunter2";
    for (url, name, value) in [
        ("gs://bucket", "GOOGLE_APPLICATION_CREDENTIALS", key),
        ("gs://bucket", "GOOGLE_SERVICE_ACCOUNT", key),
        ("gs://bucket", "GOOGLE_SERVICE_ACCOUNT_KEY", &format!("{key:?}")),
        ("az://box", "AZURE_STORAGE_CONNECTION_STRING", unseparated),
    ] {
        let Err(Error::Refused(why)) = open(url, &[(name, value)]) else { panic!("{name} is accepted") };
        assert!(!why.contains("hunter2"), "{why}");
    }
}

#[test]
fn a_bare_400_is_a_refusal_only_from_a_port_that_speaks_tls_whatever_its_words() {
    const HANDSHAKE: u8 = 22;
    const ALERT: &[u8] = &[21, 3, 3, 0, 2, 2, 40];
    let read = |speaks_tls: bool, words: &'static str| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let reply = format!("HTTP/1.1 400 Bad\r\nConnection: close\r\nContent-Length: 5\r\n\r\n{words}");
        thread::spawn(move || {
            for mut socket in listener.incoming().flatten() {
                let mut request = [0; 1 << 14];
                let is_handshake =
                    socket.read(&mut request).is_ok_and(|bytes| bytes > 0) && request[0] == HANDSHAKE;
                socket.write_all(if speaks_tls && is_handshake { ALERT } else { reply.as_bytes() }).ok();
            }
        });
        s3(&endpoint, &[])?.get("edges")
    };
    assert_fails!(read(true, "sorry"), Refused, "speaks HTTPS");
    assert_fails!(read(false, "HTTPS"), Unavailable, "400");
}
