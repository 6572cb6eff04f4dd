//! Who may ask what.
//!
//! Probes are open to all. Anything else needs the token, except for reading from a loopback port under a
//! loopback name. And since a browser lends its place and its credentials to any page that it shows, what
//! it asks on behalf of another site is refused, token or not.

use std::net::IpAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::StatusCode;
use hyper::header::{HeaderValue, WWW_AUTHENTICATE};
use hyper::http::uri::Authority;
use subtle::ConstantTimeEq;

use crate::respond::{self, Head, Response};

/// Lets its holder look and cancel. It is not `Debug` or `Display`, so it cannot slip into a log.
pub struct Token(String);

impl Token {
    pub fn from_key(key: [u8; 32]) -> Token {
        Token(key.iter().map(|byte| format!("{byte:02x}")).collect())
    }

    pub fn reveal(&self) -> &str {
        &self.0
    }

    /// As a bearer token, or as the password of any user.
    fn is_in(&self, authorization: &str) -> bool {
        let is_token = |offered: &[u8]| bool::from(offered.ct_eq(self.0.as_bytes()));
        match authorization.split_once(' ') {
            Some((scheme, offered)) if scheme.eq_ignore_ascii_case("bearer") => {
                is_token(offered.trim().as_bytes())
            }
            Some((scheme, encoded)) if scheme.eq_ignore_ascii_case("basic") => {
                let login = BASE64_STANDARD.decode(encoded.trim()).unwrap_or_default();
                login.splitn(2, |&byte| byte == b':').nth(1).is_some_and(is_token)
            }
            _ => false,
        }
    }
}

pub(crate) struct Guard {
    token: Token,
    is_on_loopback: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    NoToken,
    CrossSite,
}

impl Guard {
    pub fn new(token: Token, bound: IpAddr) -> Guard {
        Guard { token, is_on_loopback: bound.to_canonical().is_loopback() }
    }

    pub fn has_token(&self, head: &Head) -> bool {
        header(head, "authorization").is_some_and(|offered| self.token.is_in(offered))
    }

    pub fn admit(&self, head: &Head) -> Result<(), Refusal> {
        let is_reading = respond::is_reading(head);
        if is_probe(head) {
            Ok(())
        } else if is_cross_site(head) && !(is_reading && header(head, "sec-fetch-dest") == Some("document")) {
            // All that another site may do is to link here.
            Err(Refusal::CrossSite)
        } else if (is_reading && self.is_on_loopback && is_from_this_machine(head)) || self.has_token(head) {
            Ok(())
        } else {
            Err(Refusal::NoToken)
        }
    }
}

pub(crate) fn is_probe(head: &Head) -> bool {
    respond::is_reading(head) && matches!(head.uri.path(), "/healthz" | "/healthz/ready" | "/healthz/leader")
}

/// A value that is not text is taken to be empty, which no rule accepts.
fn header<'a>(head: &'a Head, name: &str) -> Option<&'a str> {
    head.headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

/// Browsers send `Sec-Fetch-Site` only to loopback and over HTTPS, but `Origin` with every POST.
fn is_cross_site(head: &Head) -> bool {
    match (header(head, "sec-fetch-site"), header(head, "origin")) {
        (Some(site), _) => !matches!(site, "same-origin" | "none"),
        (None, Some(origin)) => {
            origin.split_once("://").is_none_or(|(_, authority)| Some(authority) != header(head, "host"))
        }
        (None, None) => false,
    }
}

/// Loopback is also reached by a proxy for its callers, and by a site that has rebound its own name to it.
fn is_from_this_machine(head: &Head) -> bool {
    header(head, "host").is_none_or(names_loopback)
        && !["forwarded", "x-forwarded-for"].iter().any(|name| head.headers.contains_key(*name))
}

/// The port does not matter, since a tunnel may have another.
fn names_loopback(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

impl From<Refusal> for Response {
    fn from(refusal: Refusal) -> Response {
        match refusal {
            Refusal::NoToken => {
                let mut response = respond::error(
                    StatusCode::UNAUTHORIZED,
                    "this needs the token that `lockstep token --store URL` prints; send it as \
                     `Authorization: Bearer TOKEN`, or give it as the password of any user",
                );
                let challenge = HeaderValue::from_static("Basic realm=\"Lockstep\"");
                response.headers_mut().insert(WWW_AUTHENTICATE, challenge);
                response
            }
            Refusal::CrossSite => {
                respond::error(StatusCode::FORBIDDEN, "requests from another site's pages are refused")
            }
        }
    }
}

#[cfg(test)]
mod tests;
