//! Sorting `object_store`'s errors by remedy.
//!
//! The library keeps a reply's status and error code only in its message, so that is where we look.
//! Whatever is not known to be permanent counts as an outage.

use object_store::Error as Cause;

use crate::{Error, mask_credentials};

/// Replies whose status misleads: a 409 that wrote nothing, and a 403 for a wrong clock.
const PASSING: [&str; 2] = ["ConditionalRequestConflict", "RequestTimeTooSkewed"];
const NO_BUCKET: [&str; 2] = ["NoSuchBucket", "ContainerNotFound"];
/// A deletion of several keys reports a denied one inside a reply that succeeds.
const DENIED: [&str; 4] = ["401 Unauthorized", "403 Forbidden", "AccessDenied", "(code: 403)"];
const REJECTED: [&str; 7] = [
    "501 Not Implemented",
    "AuthorizationHeaderMalformed",
    "EntityTooLarge",
    "InvalidArgument",
    "InvalidBucketName",
    "InvalidRequest",
    "incorrectly configured region",
];

pub(super) fn sort(action: &str, url: &str, cause: Cause) -> Error {
    let detail = cause.to_string();
    let says = |codes: &[&str]| codes.iter().any(|code| detail.contains(code));
    let message = format!("cannot {action} {url}: {}", mask_credentials(&detail));
    match cause {
        _ if says(&PASSING) => Error::Unavailable(message),
        _ if says(&NO_BUCKET) => {
            Error::Refused(format!("cannot {action} {url}: its bucket does not exist; create it first"))
        }
        Cause::NotFound { .. } => Error::not_found(url),
        Cause::AlreadyExists { .. } | Cause::Precondition { .. } => Error::already_exists(url),
        // Only ranges within the listed size are asked for, so the object has shrunk.
        _ if says(&["416 Range Not Satisfiable"]) => Error::changed(url),
        _ if says(&DENIED) => Error::Refused(format!("{message}; check the credentials in the environment")),
        Cause::Generic { .. } if !says(&REJECTED) => Error::Unavailable(message),
        _ => Error::Refused(message),
    }
}
