//! Servers that say that they have copied an object when they have not, and that deny a deletion in a reply of 200.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use lockstep_store::Store;

use crate::fixtures::assert_fails;

/// A status, further headers, and a body.
type Reply = (u16, String, String);

/// Opens a store on a server that answers each request by its first line.
fn scripted(url: &str, answer: impl Fn(&str) -> Reply + Send + 'static) -> Store {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for stream in listener.incoming() {
            let mut stream = BufReader::new(stream.unwrap());
            let head =
                Vec::from_iter(stream.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
            let Some(request) = head.first() else { continue };
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: "));
            stream.read_exact(&mut vec![0; length.map_or(0, |it| it.parse().unwrap())]).unwrap();
            let (status, headers, body) = answer(request);
            let reply = format!(
                "HTTP/1.1 {status} \r\nconnection: close\r\netag: \"1\"\r\n{headers}\
                 last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\ncontent-length: {}\r\n\r\n{}",
                body.len(),
                if request.starts_with("HEAD") { "" } else { &body }
            );
            stream.get_mut().write_all(reply.as_bytes()).unwrap();
        }
    });
    let settings = [
        ("AWS_ENDPOINT", &*endpoint),
        ("AWS_SKIP_SIGNATURE", "true"),
        ("AZURE_STORAGE_ENDPOINT", &endpoint),
        ("AZURE_STORAGE_ACCOUNT_NAME", "account"),
        ("AZURE_SKIP_SIGNATURE", "true"),
    ];
    Store::open_with(url, &settings.map(|(name, value)| (name.to_owned(), value.to_owned()))).unwrap()
}

/// Takes the copy of a source of four bytes, and from then on gives this reply for its target.
fn copying(url: &str, target: Reply) -> Store {
    let has_begun = AtomicBool::new(false);
    scripted(url, move |request| match request {
        _ if request.contains("/source") => blob("", "part"),
        _ if request.starts_with("PUT") => {
            has_begun.store(true, Ordering::SeqCst);
            (200, String::new(), " ".to_owned())
        }
        _ if has_begun.load(Ordering::SeqCst) => target.clone(),
        _ => absent(),
    })
}

fn blob(headers: &str, content: &str) -> Reply {
    (200, format!("x-ms-meta-lockstepwrite: 7\r\n{headers}"), content.to_owned())
}

fn absent() -> Reply {
    (404, "x-ms-request-id: 1\r\n".to_owned(), String::new())
}

#[test]
fn a_copy_counts_only_once_the_server_has_made_all_of_it() {
    let azure = |status, content| {
        copying("az://container", blob(&format!("x-ms-copy-status: {status}\r\n"), content))
    };
    let (pending, failed, short) = (azure("pending", ""), azure("failed", ""), azure("success", "pa"));
    // The second try finds the target in place.
    for _ in 0..2 {
        assert_fails!(pending.publish("source", "target"), Unavailable, "not finished copying");
        assert_fails!(short.publish("source", "target"), Unavailable, "not finished copying");
        assert_fails!(failed.publish("source", "target"), Corrupt, "failed to copy");
    }
    azure("success", "part").publish("source", "target").unwrap();
    assert_fails!(
        copying("s3://bucket", absent()).publish("source", "target"),
        Unavailable,
        "not finished copying"
    );
    let error = copying("s3://bucket", absent()).publish("source", "target").unwrap_err();
    assert_eq!(error.fault(), lockstep_protocol::StorageFault::MissingCopy);
}

#[test]
fn nothing_is_erased_on_a_server_that_ignores_the_condition_on_a_deletion() {
    for url in ["s3://bucket", "az://container"] {
        let store = scripted(url, |request| {
            assert!(request.contains("/eraser"), "{request}");
            blob("", "unique")
        });
        assert_fails!(store.unpublish("eraser", "part"), Corrupt, "ignores the condition");
    }
}

#[test]
fn a_deletion_that_is_denied_inside_a_reply_that_succeeds_is_a_refusal() {
    let denial = "<Error><Key>staged</Key><Code>AccessDenied</Code><Message>Access Denied</Message></Error>";
    let store = scripted("s3://bucket", move |_| {
        (200, String::new(), format!("<DeleteResult>{denial}</DeleteResult>"))
    });
    assert_fails!(store.delete("staged"), Refused, "AccessDenied");
}
