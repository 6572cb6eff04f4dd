//! How a client treats a server that is busy, beneath every kind of request.
//!
//! A request that is turned away is sent again alone, so that a large transfer does not start over. The
//! pauses grow and are drawn at random, so that a thousand clients neither keep the server down nor come
//! back together. Being turned away still shows that the server is alive.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::{Attribute, ClientOptions, GetResult, HeaderValue};
use parking_lot::Mutex;

use super::upload_listing::PageRequest;

/// No request is sent again after this long. With the last pause, that is within the limit on silence.
pub(super) const RETRY_LIMIT: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
/// "Too Many Requests", and "Service Unavailable", which is S3's "SlowDown".
const BUSY_STATUSES: [u16; 2] = [429, 503];

tokio::task_local! {
    static COMPLETES_ONLY_IF_ABSENT: ();
}

/// Makes the completion of an S3 upload in `request` create-only. The library has no option for that, so its
/// header is added here, beneath it.
pub(super) async fn completing_only_if_absent<T>(request: impl Future<Output = T>) -> T {
    COMPLETES_ONLY_IF_ABSENT.scope((), request).await
}

/// On Azure, how far the copy that makes this object has come. The library drops that header, so it is passed
/// up as metadata.
pub(super) fn copy_status(reply: &GetResult) -> Option<&str> {
    reply.attributes.get(&Attribute::Metadata("lockstepcopy".into())).map(AsRef::as_ref)
}

/// Clones share what they have heard.
#[derive(Clone, Debug)]
pub(super) struct Manners {
    last_reply: Arc<Mutex<Instant>>,
}

impl Manners {
    pub fn new() -> Manners {
        Manners { last_reply: Arc::new(Mutex::new(Instant::now())) }
    }

    /// When the server last answered any request, in any way.
    pub fn last_reply(&self) -> Instant {
        *self.last_reply.lock()
    }
}

impl HttpConnector for Manners {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let http = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Polite { http, manners: self.clone() }))
    }
}

#[derive(Debug)]
struct Polite {
    http: HttpClient,
    manners: Manners,
}

#[async_trait]
impl HttpService for Polite {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // The same task may also ask for fresh credentials.
        let names_upload = request.uri().query().is_some_and(|query| query.contains("uploadId="));
        if names_upload && COMPLETES_ONLY_IF_ABSENT.try_get().is_ok() {
            request.headers_mut().insert("if-none-match", HeaderValue::from_static("*"));
        }
        let Some(page) = request.extensions_mut().remove::<PageRequest>() else {
            let mut reply = self.send(request).await?;
            if let Some(status) = reply.headers().get("x-ms-copy-status").cloned() {
                reply.headers_mut().insert("x-ms-meta-lockstepcopy", status);
            }
            return Ok(reply);
        };
        page.rewrite(&mut request).await?;
        page.take_reply(self.send(request).await?).await
    }
}

impl Polite {
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (began, mut pause) = (Instant::now(), FIRST_PAUSE);
        loop {
            let reply = self.http.execute(request.clone()).await?;
            *self.manners.last_reply.lock() = Instant::now();
            if !BUSY_STATUSES.contains(&reply.status().as_u16()) || began.elapsed() > RETRY_LIMIT {
                return Ok(reply);
            }
            // Reading the reply to its end frees its connection for the next try.
            let _says_only_slow_down = reply.into_body().bytes().await;
            tokio::time::sleep(pause.mul_f64(0.5 + fastrand::f64())).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }
}
