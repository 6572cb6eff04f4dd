//! Failures that `object_store` tells only in words. They are recognised in the reply, before the library sees it.

use std::time::Duration;

use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
};

use super::causes::{code_in, tls_error};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub(super) enum Rejection {
    /// The reply to a HEAD has no code, so its caller must ask again with a GET.
    #[error("the server says 400 Bad Request")]
    Head,
    #[error("the server gave a non-partial response to a request for a range")]
    Range,
    #[error("the server speaks HTTPS, and says 400 Bad Request to plain HTTP")]
    PlainHttp,
    /// The provider has gone on asking for a pause.
    #[error("the server asks for fewer requests: {0}")]
    Throttled(String),
    /// The library would try this again, which would only add to an outage that has lasted.
    #[error("the server says {0}")]
    Outage(String),
    /// A batch of deletions reports each failure inside a reply that succeeds.
    #[error("the server says {reply}")]
    Deletion { code: String, reply: String },
}

impl From<Rejection> for HttpError {
    fn from(rejection: Rejection) -> HttpError {
        HttpError::new(HttpErrorKind::Unknown, rejection)
    }
}

impl Rejection {
    pub fn by_status(request: &HttpRequest, reply: &HttpResponse) -> Option<Rejection> {
        match reply.status().as_u16() {
            200 if request.headers().contains_key("range") => Some(Rejection::Range),
            400 if request.method() == "HEAD" => Some(Rejection::Head),
            _ => None,
        }
    }

    /// Amazon gives a code for each failure. The others give a whole reply for each key. A missing object is no failure.
    pub fn in_batch(body: &str) -> Option<Rejection> {
        let mut parts = body.split("\nHTTP/1.1 ").skip(1).peekable();
        let (code, reply) = match parts.peek() {
            Some(_) => parts
                .filter_map(|part| Some((part.get(..3)?, part.split("\n--").next()?)))
                .find(|(status, _)| !status.starts_with('2') && *status != "404"),
            None => (body.split("<Error>").skip(1))
                .filter_map(|part| Some((code_in(part)?, part.split("</Error>").next()?)))
                .find(|(code, _)| *code != "NoSuchKey"),
        }?;
        let reply = Vec::from_iter(reply.split_whitespace()).join(" ");
        Some(Rejection::Deletion { code: code.to_owned(), reply })
    }
}

/// Returns whether a `request` went in plain HTTP to a port that answers only in TLS.
pub(super) async fn lacks_tls(http: &HttpClient, request: &HttpRequest) -> bool {
    let uri = request.uri();
    let (Some("http"), Some(host)) = (uri.scheme_str(), uri.host()) else { return false };
    let try_in = |scheme: &'static str| async move {
        let mut trial = HttpRequest::new(HttpRequestBody::empty());
        *trial.uri_mut() = format!("{scheme}://{host}:{}/", uri.port_u16().unwrap_or(80)).parse().ok()?;
        tokio::time::timeout(HANDSHAKE_TIMEOUT, http.execute(trial)).await.ok()
    };
    let speaks_tls = match try_in("https").await {
        Some(Ok(_)) => true,
        Some(Err(error)) => {
            tls_error(&error).is_some_and(|it| !matches!(it, rustls::Error::InvalidMessage(_)))
        }
        None => false,
    };
    speaks_tls && try_in("http").await.and_then(Result::ok).is_some_and(|reply| reply.status() == 400)
}
