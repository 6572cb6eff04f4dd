//! How a client treats a server that is busy, beneath every kind of request.
//!
//! A request that is turned away is sent again alone, so that a large transfer does not start over. It waits
//! by exponential backoff with jitter, so that a thousand clients neither keep the server down nor come
//! back together. Being turned away still shows that the server is alive.
//!
//! This is also where a wrong clock, and a machine that has no credentials, are told from other failures.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use async_trait::async_trait;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientOptions, HeaderValue};
use parking_lot::Mutex;

use super::odd_keys::OddKeys;
use super::rejection::{Rejection, lacks_tls};
use super::rewrites::{Deletion, PageRequest};
use crate::url::Provider;

/// No request is sent again after this long. With the last pause, that is within the limit on silence.
pub(super) const RETRY_LIMIT: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
/// "Too Many Requests", and "Service Unavailable", which is S3's "SlowDown".
const BUSY_STATUSES: [u16; 2] = [429, 503];

/// How Google, Azure and Amazon say the same of one deletion, inside a reply that succeeds.
const BUSY_PARTS: [&str; 3] = ["\nHTTP/1.1 429 ", "\nHTTP/1.1 503 ", "<Code>SlowDown</Code>"];

/// Amazon, Azure and Google number their replies with these headers, which a proxy's own replies lack.
const REPLY_IDS: [&str; 3] = ["x-amz-request-id", "x-ms-request-id", "x-guploader-uploadid"];

/// Amazon and Azure refuse a request whose date is 15 minutes off.
const WRONG_CLOCK: Duration = Duration::from_secs(14 * 60);

/// Where the library asks for the machine's own credentials, if the environment has none.
const METADATA_PATHS: [&str; 4] =
    ["/latest/api/token", "/latest/meta-data/", "/computeMetadata/v1/", "/metadata/identity/"];
/// Outside a cloud, the address of the metadata service may lead nowhere. All tries fit in the limit on silence.
const METADATA_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
#[error("the environment has no credentials, and the machine's metadata service has given none ({0})")]
pub(super) struct NoCredentials(String);

tokio::task_local! {
    static COMPLETES_ONLY_IF_ABSENT: ();
}

/// Makes the completion of an S3 upload in `request` create-only. The library has no option for that, so its
/// header is added here, beneath it.
pub(super) async fn completing_only_if_absent<T>(request: impl Future<Output = T>) -> T {
    COMPLETES_ONLY_IF_ABSENT.scope((), request).await
}

/// Clones share what they have heard.
#[derive(Clone, Debug)]
pub(super) struct Middleware {
    last_reply: Arc<Mutex<Instant>>,
    /// Whether any request has been signed. If so, a metadata service that fails has an outage.
    has_had_credentials: Arc<AtomicBool>,
    doubtful_absences: Arc<AtomicU64>,
    is_google: bool,
}

impl Middleware {
    pub fn new(provider: Provider) -> Middleware {
        let (last_reply, is_google) =
            (Arc::new(Mutex::new(Instant::now())), matches!(provider, Provider::Google));
        Middleware {
            last_reply,
            has_had_credentials: Arc::default(),
            doubtful_absences: Arc::default(),
            is_google,
        }
    }

    /// When the server last answered any request, in any way.
    pub fn last_reply(&self) -> Instant {
        *self.last_reply.lock()
    }

    /// How many replies have been a 404 with neither a provider's header nor an error code.
    pub fn doubtful_absences(&self) -> u64 {
        self.doubtful_absences.load(Ordering::Relaxed)
    }
}

impl HttpConnector for Middleware {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let http = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(RetryingService { http, middleware: self.clone() }))
    }
}

#[derive(Debug)]
struct RetryingService {
    http: HttpClient,
    middleware: Middleware,
}

#[async_trait]
impl HttpService for RetryingService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_signed = request.headers().contains_key("authorization");
        if !self.middleware.has_had_credentials.fetch_or(is_signed, Ordering::Relaxed)
            && !is_signed
            && METADATA_PATHS.iter().any(|path| request.uri().path().starts_with(path))
        {
            return self.ask_for_first_credentials(request).await;
        }
        // Google would otherwise unpack an object that is stored with this encoding, and ignore the range.
        if self.middleware.is_google && request.headers().contains_key("range") {
            request.headers_mut().insert("accept-encoding", HeaderValue::from_static("gzip"));
        }
        // The same task may also ask for fresh credentials.
        let names_upload = request.uri().query().is_some_and(|query| query.contains("uploadId="));
        if names_upload && COMPLETES_ONLY_IF_ABSENT.try_get().is_ok() {
            request.headers_mut().insert("if-none-match", HeaderValue::from_static("*"));
        }
        if let Some(deletion) = request.extensions_mut().remove::<Deletion>() {
            deletion.rewrite(&mut request).await?;
            return Ok(Deletion::take_reply(self.send(request).await?));
        }
        if let Some(odd_keys) = request.extensions_mut().remove::<OddKeys>() {
            return odd_keys.take_from(self.send(request).await?).await;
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

impl RetryingService {
    async fn ask_for_first_credentials(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let why = match tokio::time::timeout(METADATA_TIMEOUT, self.http.execute(request)).await {
            // The machine has no role.
            Ok(Ok(reply)) if matches!(reply.status().as_u16(), 400 | 404) => reply.status().to_string(),
            Ok(Ok(reply)) => return Ok(reply),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "no answer".to_owned(),
        };
        Err(HttpError::new(HttpErrorKind::Connect, NoCredentials(why)))
    }

    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (began, mut pause) = (Instant::now(), FIRST_PAUSE);
        loop {
            let mut reply = self.http.execute(request.clone()).await?;
            *self.middleware.last_reply.lock() = Instant::now();
            // A HEAD that is denied is repeated as a GET, whose reply has the provider's own words.
            if let Some(skew) = clock_skew(&reply).filter(|_| request.method() != "HEAD") {
                let said = reply.into_body().bytes().await?;
                let (minutes, said) = (skew.as_secs() / 60, String::from_utf8_lossy(&said));
                let why =
                    format!("this machine's clock is {minutes} minutes off, and the server says {said}");
                return Err(HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(why)));
            }
            if let Some(rejection) = Rejection::by_status(&request, &reply) {
                return Err(rejection.into());
            }
            let is_bare = !REPLY_IDS.iter().any(|id| reply.headers().contains_key(*id));
            let mut is_busy = BUSY_STATUSES.contains(&reply.status().as_u16());
            let [is_bare_400, is_bare_404] = [400, 404].map(|status| is_bare && reply.status() == status);
            let is_batch = is_batch_of_deletions(&request);
            if is_bare_400 || is_bare_404 || is_batch {
                let (head, body) = reply.into_parts();
                let body = body.bytes().await?;
                let says = |part: &&str| String::from_utf8_lossy(&body).contains(part);
                is_busy |= BUSY_PARTS.iter().any(says);
                if is_bare_404 && !says(&"<Code>") {
                    self.middleware.doubtful_absences.fetch_add(1, Ordering::Relaxed);
                }
                if is_bare_400 && !says(&"<Code>") && lacks_tls(&self.http, &request).await {
                    return Err(Rejection::PlainHttp.into());
                }
                if is_batch
                    && !is_busy
                    && head.status.is_success()
                    && let Some(rejection) = Rejection::in_batch(&String::from_utf8_lossy(&body))
                {
                    return Err(rejection.into());
                }
                reply = HttpResponse::from_parts(head, body.into());
            }
            if !is_busy || began.elapsed() > RETRY_LIMIT {
                return Ok(reply);
            }
            // Reading the reply to its end frees its connection for the next try.
            let _says_only_slow_down = reply.into_body().bytes().await;
            tokio::time::sleep(pause.mul_f64(0.5 + fastrand::f64())).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }
}

/// The library sends even one deletion as a batch. A batch can be sent again whole, since a missing object is no error.
fn is_batch_of_deletions(request: &HttpRequest) -> bool {
    let mut parameters = request.uri().query().unwrap_or_default().split('&');
    request.method() == "POST"
        && (request.uri().path().ends_with("/batch/storage/v1")
            || parameters.any(|it| matches!(it, "comp=batch" | "delete" | "delete=")))
}

/// Returns how far our clock is off, if the reply is a denial and its date shows that to be the reason. That is an
/// outage, whatever words the provider has for it.
fn clock_skew(reply: &HttpResponse) -> Option<Duration> {
    let dates =
        reply.headers().get_all("date").iter().filter(|_| matches!(reply.status().as_u16(), 401 | 403));
    let times = dates.filter_map(|date| httpdate::parse_http_date(date.to_str().ok()?).ok());
    let mut skews =
        times.map(|time| time.duration_since(SystemTime::now()).unwrap_or_else(|behind| behind.duration()));
    skews.find(|skew| *skew > WRONG_CLOCK)
}
