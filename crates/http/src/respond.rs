//! Responses, and the headers that every one of them carries.

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{self, HeaderValue};
use hyper::{Method, StatusCode};
use lockstep_store::mask_credentials;
use serde::Serialize;
use serde_json::json;

pub(crate) type Response = hyper::Response<Full<Bytes>>;

pub(crate) const JSON: &str = "application/json";

/// Nothing inline runs, nothing is fetched from elsewhere or sent there, and no other page may frame ours.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self' data:; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub(crate) fn is_reading(head: &Head) -> bool {
    matches!(head.method, Method::GET | Method::HEAD)
}

pub(crate) fn with(code: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    *response.status_mut() = code;
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

pub(crate) fn to_json(value: &impl Serialize) -> Bytes {
    serde_json::to_string(value).expect("what is served is plain data").into()
}

pub(crate) fn json(code: StatusCode, value: &impl Serialize) -> Response {
    with(code, JSON, to_json(value))
}

pub(crate) fn error(code: StatusCode, message: &str) -> Response {
    json(code, &json!({"error": mask_credentials(message)}))
}

pub(crate) fn redirect(there: HeaderValue) -> Response {
    let mut response = with(StatusCode::TEMPORARY_REDIRECT, "text/plain", "");
    response.headers_mut().insert(header::LOCATION, there);
    response
}

pub(crate) fn only(methods: &'static str) -> Response {
    let mut response = error(StatusCode::METHOD_NOT_ALLOWED, &format!("this route takes only {methods}"));
    response.headers_mut().insert(header::ALLOW, HeaderValue::from_static(methods));
    response
}

pub(crate) fn no_answer() -> Response {
    error(StatusCode::SERVICE_UNAVAILABLE, "no answer came in time; it is safe to ask again")
}

pub(crate) fn harden(mut response: Response) -> Response {
    for (name, value) in [
        ("content-security-policy", CONTENT_SECURITY_POLICY),
        ("x-content-type-options", "nosniff"),
        ("cross-origin-resource-policy", "same-origin"),
        ("referrer-policy", "same-origin"),
        ("cache-control", "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

/// No route reads a body.
pub(crate) type Head = hyper::http::request::Parts;
