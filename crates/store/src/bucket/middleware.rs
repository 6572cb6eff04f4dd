//! How a client treats a server that is busy, beneath every kind of request.
//!
//! A request that is turned away is sent again alone, so that a large transfer does not start over. It waits
//! by exponential backoff with jitter, so that a thousand clients neither keep the server down nor come
//! back together. Being turned away still shows that the server is alive.
//!
//! While a server fails every request, the pauses start long and the library's quick retries are switched off. So an outage
//! brings fewer requests, not more. This is also where a wrong clock is told from other failures.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use async_trait::async_trait;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientOptions, HeaderValue};

use super::odd_keys::OddKeys;
use super::region::Region;
use super::rejection::{Rejection, lacks_tls};
use super::rewrites::{Completion, Deletion, PageRequest, PieceCopy};
use super::server::Server;
use super::unanswered;

/// No request is sent again after this long. With the last pause, that is within the limit on silence.
pub(super) const RETRY_LIMIT: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
/// "Too Many Requests", and "Service Unavailable", which is S3's "SlowDown".
const BUSY_STATUSES: [u16; 2] = [429, 503];

/// The library tries a request again after these.
const FAILURE_STATUSES: [u16; 3] = [500, 502, 504];
/// Failures that have lasted this long are no stray ones.
const SHORTEST_OUTAGE: Duration = Duration::from_secs(2);

/// How Google, Azure and Amazon say the same of one deletion, inside a reply that succeeds.
const BUSY_PARTS: [&str; 3] = ["\nHTTP/1.1 429 ", "\nHTTP/1.1 503 ", "<Code>SlowDown</Code>"];

/// Amazon, Azure and Google number their replies with these headers, which a proxy's own replies lack.
const REPLY_IDS: [&str; 3] = ["x-amz-request-id", "x-ms-request-id", "x-guploader-uploadid"];

/// Amazon and Azure refuse a request whose date is 15 minutes off.
const WRONG_CLOCK: Duration = Duration::from_secs(14 * 60);

#[derive(Clone, Debug, Default)]
pub(super) struct Middleware {
    pub server: Arc<Server>,
    pub is_google: bool,
    /// This is set if the provider is S3.
    pub region: Option<Arc<Region>>,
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
        // Google would otherwise unpack an object that is stored with this encoding, and ignore the range.
        if self.middleware.is_google && request.headers().contains_key("range") {
            request.headers_mut().insert("accept-encoding", HeaderValue::from_static("gzip"));
        }
        Completion::rewrite(&mut request).await?;
        if PieceCopy::rewrite(&mut request).await? {
            return PieceCopy::take_reply(self.send(request).await?).await;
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
    /// Sends the request once, or twice if the first reply names the bucket's region.
    async fn send_to_region(&self, request: &HttpRequest) -> Result<HttpResponse, HttpError> {
        let mut request = request.clone();
        let Some(region) = &self.middleware.region else { return self.execute(request).await };
        region.direct(&mut request).await?;
        let reply = self.execute(request.clone()).await?;
        if !region.learn(&request, &reply) {
            return Ok(reply);
        }
        region.direct(&mut request).await?;
        self.execute(request).await
    }

    async fn execute(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (server, method, began) = (&self.middleware.server, request.method().clone(), Instant::now());
        unanswered::note_request();
        let reply = self.http.execute(request).await;
        if has_ended(&reply) {
            unanswered::note_answer();
        }
        let reply = reply.map_err(|error| match server.handle_failure() {
            lasted if lasted >= SHORTEST_OUTAGE => HttpError::new(HttpErrorKind::Unknown, error),
            _ => error,
        })?;
        server.heard().replied_at = Instant::now();
        tracing::trace!(target: "lockstep_timing", %method, micros = began.elapsed().as_micros() as u64, "request");
        if FAILURE_STATUSES.contains(&reply.status().as_u16()) && server.handle_failure() >= SHORTEST_OUTAGE {
            return Err(Rejection::Outage(words_of(reply).await).into());
        }
        Ok(reply)
    }

    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (server, began, mut pause) = (&self.middleware.server, Instant::now(), FIRST_PAUSE);
        let (mut _holds_duplicates_back, mut has_ignored_range) = (None, false);
        loop {
            let mut reply = self.send_to_region(&request).await?;
            // A HEAD that is denied is repeated as a GET, whose reply has the provider's own words.
            if let Some(skew) = clock_skew(&reply).filter(|_| request.method() != "HEAD") {
                let said = reply.into_body().bytes().await?;
                let (minutes, said) = (skew.as_secs() / 60, String::from_utf8_lossy(&said));
                let why =
                    format!("this machine's clock is {minutes} minutes off, and the server says {said}");
                return Err(HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(why)));
            }
            match Rejection::by_status(&request, &reply) {
                // A server that cannot serve a range of this object says so again.
                Some(Rejection::Range) if !std::mem::replace(&mut has_ignored_range, true) => continue,
                Some(rejection) => return Err(rejection.into()),
                None => {}
            }
            let is_bare = is_bare(&reply);
            let mut is_busy = BUSY_STATUSES.contains(&reply.status().as_u16());
            let [is_bare_400, is_bare_404] = [400, 404].map(|status| is_bare && reply.status() == status);
            let is_batch = is_batch_of_deletions(&request);
            if is_bare_400 || is_bare_404 || is_batch {
                let (head, body) = reply.into_parts();
                let body = body.bytes().await?;
                let says = |part: &&str| String::from_utf8_lossy(&body).contains(part);
                is_busy |= BUSY_PARTS.iter().any(says);
                if is_bare_404 && !says(&"<Code>") {
                    server.heard().doubtful_absences += 1;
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
            if !is_busy {
                if !FAILURE_STATUSES.contains(&reply.status().as_u16()) {
                    server.heard().failing_since = None;
                }
                return Ok(reply);
            }
            _holds_duplicates_back = Some(server.begin_pause());
            // A proxy that has lost its server says 503 too, which may be the trouble of this machine alone.
            let (status, words) = (reply.status(), words_of(reply).await);
            let is_throttled = status != 503 || !is_bare || words.contains("<Code>");
            if is_throttled {
                server.heard().throttled_at = Some(Instant::now());
            }
            if began.elapsed() > RETRY_LIMIT {
                return Err(if is_throttled {
                    Rejection::Throttled(words)
                } else {
                    Rejection::Outage(words)
                }
                .into());
            }
            pause = pause.max(server.handle_failure() / 4).min(LONGEST_PAUSE);
            tokio::time::sleep(pause.mul_f64(0.5 + fastrand::f64())).await;
            pause *= 2;
        }
    }
}

fn is_bare(reply: &HttpResponse) -> bool {
    !REPLY_IDS.iter().any(|id| reply.headers().contains_key(*id))
}

/// Whether nothing more can come of the request. A gateway that has given up on its server says nothing of that.
fn has_ended(outcome: &Result<HttpResponse, HttpError>) -> bool {
    match outcome {
        Ok(reply) if reply.status().is_server_error() => {
            !is_bare(reply) && !matches!(reply.status().as_u16(), 502 | 504)
        }
        Ok(_) => true,
        Err(error) => error.kind() == HttpErrorKind::Connect,
    }
}

/// Reading a reply to its end also frees its connection for the next try.
async fn words_of(reply: HttpResponse) -> String {
    let status = reply.status();
    let body = reply.into_body().bytes().await.unwrap_or_default();
    format!("{status} {}", String::from_utf8_lossy(&body)).trim_end().to_owned()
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
