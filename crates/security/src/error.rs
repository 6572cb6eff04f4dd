//! Why a handshake failed, sorted by remedy.

use std::io;

use lockstep_protocol::VERSION;
use rustls::{AlertDescription, CertificateError};

use crate::Introduction;

/// Each message speaks of the other end, and reads as well at the one that called as at the one that answered.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("it has another secret than this cluster's; check that both use the same store")]
    OtherSecret,
    #[error(
        "it speaks protocol {}, and this process {VERSION}; run the same build of Lockstep everywhere", .0.version
    )]
    OtherVersion(Introduction),
    #[error("it does not speak Lockstep's TLS ({0})")]
    Garbage(String),
    #[error(transparent)]
    Broken(#[from] io::Error),
}

impl Error {
    /// If not, the connection merely ended, as it does when a process goes away or a port is probed.
    pub fn is_refusal(&self) -> bool {
        !matches!(self, Error::Broken(_))
    }

    /// What [`crate::Identity`] answers to a key that is not its own. The peer gets it as `AccessDenied`.
    pub(crate) const OTHER_KEY: CertificateError = CertificateError::ApplicationVerificationFailure;
}

impl From<rustls::Error> for Error {
    fn from(error: rustls::Error) -> Error {
        match error {
            rustls::Error::InvalidCertificate(why) if why == Error::OTHER_KEY => Error::OtherSecret,
            rustls::Error::AlertReceived(AlertDescription::AccessDenied) => Error::OtherSecret,
            error => Error::Garbage(error.to_string()),
        }
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> io::Error {
        match error {
            Error::Broken(error) => error,
            refusal => io::Error::new(io::ErrorKind::PermissionDenied, refusal),
        }
    }
}
