//! Getting credentials from a service that issues them, such as the machine's metadata service, and judging its failures.
//!
//! A service that has never issued any to this process is believed when it denies them. One that has is given time, since
//! such services deny a request now and then, as when a token is being rotated.

use std::fmt::Debug;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use object_store::aws::AwsCredential;
use object_store::azure::AzureCredential;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::gcp::GcpCredential;
use object_store::{ClientOptions, CredentialProvider, RetryError};
use parking_lot::Mutex;

use super::causes::{code_in, find, is_of_wrong_server, tls_error};
use crate::credentials::note_secret;

/// Where the library asks for the machine's own credentials, if the environment has none.
const METADATA_PATHS: [&str; 4] =
    ["/latest/api/token", "/latest/meta-data/", "/computeMetadata/v1/", "/metadata/identity/"];
/// Outside a cloud, the address of the metadata service may lead nowhere. All tries fit in the limit on silence.
const METADATA_TIMEOUT: Duration = Duration::from_secs(3);

/// The library itself tries again after an outage. A denial is tried again after each of these.
const PAUSES_AFTER_DENIAL: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_millis(400), Duration::from_millis(1000)];
const LONGEST_PASSING_DENIAL: Duration = Duration::from_secs(5 * 60);

/// Azure's metadata service says 410 while it is updated.
const PASSING_STATUSES: [u16; 3] = [408, 410, 429];
/// Amazon's token service gives these with a 400.
const PASSING_CODES: [&str; 4] =
    ["IDPCommunicationError", "RequestLimitExceeded", "Throttling", "ThrottlingException"];
/// OAuth's word for a login that has expired or been revoked.
const EXPIRED_LOGIN: &str = "\"invalid_grant\"";

type Provider<C> = Arc<dyn CredentialProvider<Credential = C>>;

pub(super) trait Credential: Debug + Send + Sync + 'static {
    /// Returns the parts that no message may show.
    fn secrets(&self) -> Vec<&str>;
}

impl Credential for AwsCredential {
    fn secrets(&self) -> Vec<&str> {
        self.token.as_deref().into_iter().chain([&*self.secret_key]).collect()
    }
}

impl Credential for GcpCredential {
    fn secrets(&self) -> Vec<&str> {
        vec![&self.bearer]
    }
}

impl Credential for AzureCredential {
    fn secrets(&self) -> Vec<&str> {
        match self {
            // It only signs, and is in no request.
            AzureCredential::AccessKey(_) => Vec::new(),
            AzureCredential::SASToken(query) => {
                query.iter().filter(|(name, _)| name == "sig").map(|(_, value)| value.as_str()).collect()
            }
            AzureCredential::BearerToken(token) => vec![token],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Outlook {
    MayPass,
    Denied,
    Expired,
}

#[derive(Debug, thiserror::Error)]
#[error("no credentials have been issued: {cause}")]
pub(super) struct NotIssued {
    pub outlook: Outlook,
    #[source]
    cause: object_store::Error,
}

#[derive(Debug, thiserror::Error)]
#[error("the environment has no credentials, and the machine's metadata service has given none ({0})")]
struct NoCredentials(String);

/// This is the connector of a client that is built only for the provider of credentials that the library chooses.
#[derive(Clone, Debug, Default)]
pub(super) struct CredentialSource {
    has_issued: Arc<AtomicBool>,
}

impl CredentialSource {
    pub fn watch<C: Credential>(&self, provider: &Provider<C>) -> Provider<C> {
        Arc::new(Watched { provider: provider.clone(), source: self.clone(), denied_since: Mutex::new(None) })
    }
}

#[derive(Debug)]
struct Watched<C> {
    provider: Provider<C>,
    source: CredentialSource,
    denied_since: Mutex<Option<Instant>>,
}

#[async_trait]
impl<C: Credential> CredentialProvider for Watched<C> {
    type Credential = C;

    async fn get_credential(&self) -> object_store::Result<Arc<C>> {
        let mut pauses = PAUSES_AFTER_DENIAL.into_iter();
        let (outlook, cause) = loop {
            let cause = match self.provider.get_credential().await {
                Ok(credential) => {
                    credential.secrets().into_iter().for_each(note_secret);
                    self.source.has_issued.store(true, Ordering::Relaxed);
                    *self.denied_since.lock() = None;
                    return Ok(credential);
                }
                Err(cause) => cause,
            };
            if find::<NoCredentials>(&cause).is_some() {
                break (Outlook::Denied, cause);
            }
            match (outlook_of(&cause), pauses.next()) {
                (Outlook::Denied, Some(pause)) => {
                    tokio::time::sleep(pause.mul_f64(0.5 + fastrand::f64())).await
                }
                (Outlook::Denied, None) if self.source.has_issued.load(Ordering::Relaxed) => {
                    let lasted = self.denied_since.lock().get_or_insert_with(Instant::now).elapsed();
                    break (
                        if lasted < LONGEST_PASSING_DENIAL { Outlook::MayPass } else { Outlook::Expired },
                        cause,
                    );
                }
                (outlook, _) => break (outlook, cause),
            }
        };
        Err(object_store::Error::Generic {
            store: "credentials",
            source: Box::new(NotIssued { outlook, cause }),
        })
    }
}

fn outlook_of(cause: &object_store::Error) -> Outlook {
    let reply = find::<RetryError>(cause);
    let body = reply.and_then(RetryError::body).unwrap_or_default();
    match (reply.and_then(RetryError::status).map(u16::from), find::<HttpError>(cause)) {
        _ if body.contains(EXPIRED_LOGIN) => Outlook::Expired,
        _ if code_in(body).is_some_and(|code| PASSING_CODES.contains(&code)) => Outlook::MayPass,
        (Some(status), _) if status >= 500 || PASSING_STATUSES.contains(&status) => Outlook::MayPass,
        (_, Some(failure))
            if failure.kind() != HttpErrorKind::InvalidRequest
                && !tls_error(cause).is_some_and(is_of_wrong_server) =>
        {
            Outlook::MayPass
        }
        _ => Outlook::Denied,
    }
}

impl HttpConnector for CredentialSource {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Service { options: options.clone(), http: OnceLock::new(), source: self.clone() }))
    }
}

#[derive(Debug)]
struct Service {
    options: ClientOptions,
    /// Most are never used, and making one reads the system's certificates.
    http: OnceLock<object_store::Result<HttpClient>>,
    source: CredentialSource,
}

#[async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let http = self.http.get_or_init(|| ReqwestConnector::default().connect(&self.options)).as_ref();
        let http = http.map_err(|why| {
            HttpError::new(HttpErrorKind::InvalidRequest, std::io::Error::other(why.to_string()))
        })?;
        let is_for_metadata = METADATA_PATHS.iter().any(|path| request.uri().path().starts_with(path));
        if !is_for_metadata || self.source.has_issued.load(Ordering::Relaxed) {
            return http.execute(request).await;
        }
        let why = match tokio::time::timeout(METADATA_TIMEOUT, http.execute(request)).await {
            // The machine has no role.
            Ok(Ok(reply)) if matches!(reply.status().as_u16(), 400 | 404) => reply.status().to_string(),
            Ok(Ok(reply)) => return Ok(reply),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "no answer".to_owned(),
        };
        Err(HttpError::new(HttpErrorKind::Connect, NoCredentials(why)))
    }
}
