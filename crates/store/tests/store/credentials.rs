//! Credentials that expire, and services that issue them. Every such service here is a server of the test's own.

use std::sync::Arc;

use lockstep_protocol::StorageFault;
use lockstep_store::{Error, Result, Store};
use parking_lot::Mutex;
use tempfile::NamedTempFile;

use crate::fixtures::assert_fails;
use crate::replies::{always, azure, open, s3, serve};

/// They have expired already, so each request asks for new ones.
const ISSUED: &str = r#"{"AccessKeyId": "id", "SecretAccessKey": "key", "Token": "a-temporary-token-of-a-role", "Expiration": "2001-01-01T00:00:00Z"}"#;

/// An empty bucket whose credentials come from a service that first gives the `failures`.
struct Issued {
    store: Store,
    failures: Arc<Mutex<Vec<(&'static str, &'static str)>>>,
    _token: NamedTempFile,
}

impl Issued {
    fn new() -> Issued {
        Issued::at(&always("404 Not Found", "NoSuchKey"))
    }

    fn at(endpoint: &str) -> Issued {
        let (failures, token) = (Arc::new(Mutex::new(Vec::new())), NamedTempFile::new().unwrap());
        let left = failures.clone();
        let service = serve(move |_| {
            let (head, body): (&str, &str) = left.lock().pop().unwrap_or(("200 OK", ISSUED));
            (head.to_owned(), body.to_owned())
        });
        let settings = [
            ("AWS_ENDPOINT_URL", endpoint),
            ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &service),
            ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token.path().to_str().unwrap()),
            ("AWS_METADATA_ENDPOINT", &service),
        ];
        Issued { store: open("s3://bucket", &settings).unwrap(), failures, _token: token }
    }

    fn get_after(&self, count: usize, head: &'static str, body: &'static str) -> Result<()> {
        *self.failures.lock() = vec![(head, body); count];
        self.store.get("a").map(drop)
    }
}

fn assert_expired(outcome: Result<()>) {
    let error = outcome.unwrap_err();
    assert!(matches!(&error, Error::Unavailable(why) if why.fault == StorageFault::Expired), "{error}");
    assert!(error.to_string().contains("credentials have expired, so renew them"), "{error}");
}

#[test]
fn credentials_that_cannot_be_renewed_expire_without_failing_anything() {
    let on_s3 = s3(&always("400 Bad Request", "ExpiredToken"), &[("AWS_SESSION_TOKEN", "old")]).unwrap();
    let denial = "<Error><Code>AuthenticationFailed</Code><AuthenticationErrorDetail>Signed expiry time [a] must be \
        after signed start time [b]</AuthenticationErrorDetail></Error>";
    let on_azure = azure(&serve(move |_| ("403 Forbidden".to_owned(), denial.to_owned())));
    for store in [on_s3, on_azure] {
        assert_expired(store.head("a").map(drop));
        assert_expired(store.put("a", "b".into()));
        assert_expired(store.list("").map(drop));
    }
    assert_expired(Issued::new().get_after(100, "400 Bad Request", r#"{"error": "invalid_grant"}"#));
}

#[test]
fn a_passing_denial_of_credentials_is_tried_again() {
    for (head, body) in [
        ("400 Bad Request", "<Error><Code>InvalidIdentityToken</Code></Error>"),
        ("401 Unauthorized", ""),
        ("500 Oops", ""),
    ] {
        assert_fails!(Issued::new().get_after(2, head, body), NotFound);
    }
}

#[test]
fn a_denial_of_credentials_is_believed_only_from_a_service_that_has_never_issued_any() {
    let issued = Issued::new();
    assert_fails!(issued.get_after(100, "403 Forbidden", ""), Refused, "check the credentials");
    assert_fails!(issued.get_after(100, "400 Bad", "<Code>RequestLimitExceeded</Code>"), Unavailable);
    assert_fails!(issued.get_after(0, "", ""), NotFound);
    assert_fails!(issued.get_after(100, "403 Forbidden", ""), Unavailable, "no credentials have been issued");
    assert_fails!(issued.get_after(0, "", ""), NotFound);
}

#[test]
fn a_complaint_that_quotes_the_request_does_not_show_an_issued_token() {
    let quoting = serve(|request| ("403 Forbidden".to_owned(), format!("<Error>{request}</Error>")));
    let complaint = Issued::at(&quoting).store.get("a").unwrap_err().to_string();
    assert!(
        complaint.contains("x-amz-security-token: ***") && !complaint.contains("of-a-role"),
        "{complaint}"
    );
}

/// Opening sends nothing.
#[test]
fn googles_federated_credentials_are_refused_by_their_name() {
    for name in ["external_account", "impersonated_service_account"] {
        let file = NamedTempFile::new().unwrap();
        std::fs::write(&file, format!(r#"{{"type": "{name}", "client_secret": "hunter2"}}"#)).unwrap();
        let opened =
            open("gs://bucket", &[("GOOGLE_APPLICATION_CREDENTIALS", file.path().to_str().unwrap())]);
        let Err(Error::Refused(why)) = opened else { panic!("{name} is accepted") };
        assert!(why.contains(&format!("of the type {name},")) && !why.contains("hunter2"), "{why}");
    }
}
