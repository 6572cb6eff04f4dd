//! Sorting `object_store`'s errors by remedy.
//!
//! An error is judged by its reply's status and code, and never by its text, which holds names that users chose.
//! Whatever is not known to be permanent counts as an outage.

use lockstep_protocol::StorageFault;
use object_store::client::{HttpError, HttpErrorKind};
use object_store::{Error as Cause, RetryError};

use super::causes::{causes, code_in, find, is_of_wrong_server, tls_error};
use super::credential_source::{NotIssued, Outlook};
use super::rejection::Rejection;
use crate::{Error, Result, mask_credentials};

pub(super) const LIST: &str = "list";
pub(super) const READ: &str = "read";
pub(super) const WRITE: &str = "write";

/// Codes whose status misleads: a 409 that wrote nothing, a 403 for a wrong clock, and a 400 for a request that
/// was cut short or damaged, or for an upload that must be begun again.
const PASSING: [&str; 11] = [
    "OperationAborted",
    "RequestTimeTooSkewed",
    "BadDigest",
    "Crc64Mismatch",
    "IncompleteBody",
    "InvalidBlockList",
    "InvalidDigest",
    "MalformedXML",
    "Md5Mismatch",
    "RequestTimeout",
    "XAmzContentSHA256Mismatch",
];
/// These come with a 400, or inside a reply that succeeds.
const THROTTLED: [&str; 4] = ["KMS.ThrottlingException", "SlowDown", "Throttling", "ThrottlingException"];
/// Ceph says with a 403 that a bucket is over its quota, and MinIO with a 400.
const FULL: [&str; 3] = ["QuotaExceeded", "XMinioAdminBucketQuotaExceeded", "XMinioStorageFull"];
const EXPIRED: [&str; 2] = ["ExpiredToken", "TokenRefreshRequired"];
/// Azure has no code for a signature that has expired, but gives one of these as the detail of its denial.
const EXPIRED_ON_AZURE: [&str; 2] = [
    "<AuthenticationErrorDetail>Signature not valid in the specified",
    "<AuthenticationErrorDetail>Signed expiry time",
];
const NO_BUCKET: [&str; 2] = ["NoSuchBucket", "ContainerNotFound"];
/// The codes of a 403 that credentials can fix. Any other, such as that of an archived object, speaks for itself.
const UNAUTHORISED: [&str; 11] = [
    "AccessDenied",
    "AuthenticationFailed",
    "AuthorizationFailure",
    "AuthorizationPermissionMismatch",
    "Forbidden",
    "InsufficientAccountPermissions",
    "InvalidAccessKeyId",
    "InvalidAuthenticationInfo",
    "InvalidSecurity",
    "SignatureDoesNotMatch",
    "403",
];
/// S3 says with a 403 that an object must be restored before it is read, and Azure with a 409.
const ARCHIVED: [&str; 3] = ["InvalidObjectState", "BlobArchived", "BlobBeingRehydrated"];
const REJECTED_STATUSES: [u16; 5] = [405, 411, 413, 414, 501];

/// After these replies, S3 requires the object to be uploaded again.
const SPOILT: [&str; 3] = ["InvalidPart", "InvalidPartOrder", "ConditionalRequestConflict"];

/// `has_fixed_token` says that the session token is from the environment, and so is never renewed.
pub(super) fn sort(action: &str, url: &str, cause: Cause, has_fixed_token: bool) -> Error {
    let detail = cause.to_string();
    // The library's words for a request that has got no reply leave out why.
    let origin = causes(&cause).last().map(ToString::to_string).unwrap_or_default();
    let whole = if detail.contains(&origin) { detail.clone() } else { format!("{detail}: {origin}") };
    let message = format!("cannot {action} {url}: {}", mask_credentials(&whole));
    let denied = || Error::refused(format!("{message}; check the credentials in the environment"));
    let throttled = || Error::Unavailable(StorageFault::Throttled.told_as(&message));
    let expired = || {
        let advice = "the credentials have expired, so renew them and start this process again";
        Error::Unavailable(StorageFault::Expired.told_as(format!("{advice}: {message}")))
    };
    match find::<NotIssued>(&cause).map(|it| it.outlook) {
        Some(Outlook::MayPass) => return Error::unavailable(message),
        Some(Outlook::Denied) => return denied(),
        Some(Outlook::Expired) => return expired(),
        None => {}
    }
    let reply = find::<RetryError>(&cause);
    let (status, body) =
        (reply.and_then(RetryError::status).map(u16::from), reply.and_then(RetryError::body));
    let code = match find(&cause) {
        Some(Rejection::Deletion { code, .. }) => Some(code.as_str()),
        Some(Rejection::Throttled(_)) => return throttled(),
        Some(Rejection::Outage(_)) => return Error::unavailable(message),
        Some(_) => return Error::refused(message),
        None => body.and_then(code_in),
    };
    let is_one_of = |codes: &[&str]| code.is_some_and(|code| codes.contains(&code));
    let failure = causes(&cause).filter_map(|it| it.downcast_ref()).last().map(HttpError::kind);
    let is_unsendable = failure == Some(HttpErrorKind::InvalidRequest);
    let is_wrong_server =
        failure == Some(HttpErrorKind::Connect) && tls_error(&cause).is_some_and(is_of_wrong_server);
    // S3 redirects without a location if the region is wrong. The library gives every other reply's status.
    let is_bare_redirect = reply.is_some() && status.is_none() && failure.is_none();
    match cause {
        _ if is_unsendable => Error::refused(format!("{message}; check the endpoint in the environment")),
        _ if is_wrong_server => Error::wrong_server(
            &message,
            "check the endpoint's host and whether it takes https://, and that this machine trusts its certificate",
        ),
        _ if matches!(status, Some(402 | 407 | 451)) => {
            Error::wrong_server(&message, "check the proxy in the environment")
        }
        _ if is_one_of(&FULL) => Error::Unavailable(
            StorageFault::NoSpace.told_as(format!("{message}; the bucket has no space left")),
        ),
        _ if is_one_of(&SPOILT) => Error::Unavailable(StorageFault::SpoiltUpload.told_as(message)),
        _ if is_one_of(&PASSING) => Error::unavailable(message),
        _ if is_one_of(&THROTTLED) => throttled(),
        _ if is_one_of(&EXPIRED) && has_fixed_token => expired(),
        _ if body.is_some_and(|body| EXPIRED_ON_AZURE.iter().any(|it| body.contains(it))) => expired(),
        _ if is_one_of(&EXPIRED) => Error::unavailable(message),
        _ if is_one_of(&NO_BUCKET) => Error::Refused(
            StorageFault::NoBucket
                .told_as(format!("cannot {action} {url}: its bucket does not exist; create it first")),
        ),
        // A missing folder has an empty listing and takes writes, so this reply is a proxy's or another service's.
        _ if status == Some(404) && code.is_none() && [LIST, WRITE].contains(&action) => {
            Error::wrong_server(&message, "check the endpoint in the environment, and that the bucket exists")
        }
        _ if is_one_of(&ARCHIVED) => {
            Error::refused(format!("{message}; it is archived, so restore it first"))
        }
        Cause::NotFound { .. } => Error::not_found(url),
        // Only a write can collide with an object.
        Cause::AlreadyExists { .. } if [LIST, READ].contains(&action) => Error::refused(message),
        Cause::AlreadyExists { .. } | Cause::Precondition { .. } => Error::already_exists(url),
        // Only ranges within the listed size are asked for, so the object has shrunk.
        _ if status == Some(416) => Error::changed(url),
        _ if status == Some(401) || (status == Some(403) && code.is_none()) || is_one_of(&UNAUTHORISED) => {
            denied()
        }
        _ if status == Some(403) => Error::refused(message),
        // A proxy may answer a request that was cut short with a 400 of its own, which has no code.
        _ if status == Some(400) && code.is_some() => Error::refused(message),
        _ if status.is_some_and(|status| REJECTED_STATUSES.contains(&status)) => Error::refused(message),
        Cause::Generic { .. } if !is_bare_redirect => Error::unavailable(message),
        _ => Error::refused(message),
    }
}

pub(super) fn ignore_absence(outcome: Result<()>) -> Result<()> {
    match outcome {
        Err(Error::NotFound(_)) => Ok(()),
        outcome => outcome,
    }
}
