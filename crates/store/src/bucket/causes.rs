//! Finds the typed causes of an error, and the code of a reply.

use std::iter::successors;

type AnyError = dyn std::error::Error + 'static;

/// An I/O error's own `source` skips the error that it wraps.
pub(super) fn causes(cause: &AnyError) -> impl Iterator<Item = &AnyError> {
    successors(Some(cause), |error| match error.downcast_ref().and_then(std::io::Error::get_ref) {
        Some(wrapped) => Some(wrapped as &AnyError),
        None => error.source(),
    })
}

pub(super) fn find<T: std::error::Error + 'static>(cause: &AnyError) -> Option<&T> {
    causes(cause).find_map(|it| it.downcast_ref())
}

pub(super) fn tls_error(cause: &AnyError) -> Option<&rustls::Error> {
    find(cause)
}

/// Returns whether the server speaks plain HTTP, or has a certificate that is not trusted or is another host's. One that
/// has expired may be renewed, or be judged by a wrong clock.
pub(super) fn is_of_wrong_server(error: &rustls::Error) -> bool {
    use rustls::CertificateError::{NotValidForName, NotValidForNameContext, Other, UnknownIssuer};
    matches!(
        error,
        rustls::Error::InvalidMessage(rustls::InvalidMessage::InvalidContentType)
            | rustls::Error::InvalidCertificate(
                UnknownIssuer | Other(_) | NotValidForName | NotValidForNameContext { .. }
            )
    )
}

/// All three providers give it in XML, where a name that the reply quotes cannot hold a tag.
pub(super) fn code_in(body: &str) -> Option<&str> {
    Some(body.split_once("<Code>")?.1.split_once("</Code>")?.0.trim())
}
