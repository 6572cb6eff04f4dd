//! Building a provider's client from the environment.
//!
//! All the stores that a process has open in one bucket share a client, and so its connections, its
//! credentials and its copy of the system's certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, S3CopyIfNotExists};
use object_store::azure::{AzureConfigKey, AzureCredentialProvider, MicrosoftAzureBuilder};
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::list::PaginatedListStore;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use parking_lot::Mutex;

use super::credential_source::CredentialSource;
use super::middleware::{Middleware, RETRY_LIMIT};
use super::region::Region;
use super::server::Server;
use super::{azure, google};
use crate::url::Provider;

/// A bucket's URL, and the settings that override the environment.
type Identity = (String, Vec<(String, String)>);

/// This takes the place of the library's complaints, which quote what they could not use, and so perhaps a key.
const AZURE_ADVICE: &str = "Azure's settings cannot be used; check the account's name, the endpoint, and that the key is in \
    Base64 or the SAS token is a whole query";

static OPEN: Mutex<BTreeMap<Identity, Weak<Client>>> = Mutex::new(BTreeMap::new());

pub(super) struct Client {
    pub bucket: String,
    pub api: Box<dyn ObjectStore>,
    /// The same client, for listings by any prefix.
    pub pages: Box<dyn PaginatedListStore>,
    /// The same client, for the single steps of an upload.
    pub uploads: Box<dyn MultipartStore>,
    /// The same client, if the provider is S3. Only its uploads can be left [pending](super::pending).
    pub s3: Option<AmazonS3>,
    /// These are set if the provider is Azure.
    pub azure_credentials: Option<AzureCredentialProvider>,
    pub server: Arc<Server>,
    /// The keys of the records whose uploads it has seen completed, which need no abort.
    pub spent_records: Mutex<BTreeSet<Path>>,
    /// Whether its session token is from the environment.
    pub has_fixed_token: bool,
}

pub(super) fn shared(
    provider: Provider,
    bucket_url: &str,
    overrides: &[(String, String)],
) -> object_store::Result<Arc<Client>> {
    let (identity, mut open) = ((bucket_url.to_owned(), overrides.to_vec()), OPEN.lock());
    if let Some(client) = open.get(&identity).and_then(Weak::upgrade) {
        return Ok(client);
    }
    let client = Arc::new(build(provider, bucket_url, overrides)?);
    open.retain(|_, client| client.strong_count() > 0);
    open.insert(identity, Arc::downgrade(&client));
    Ok(client)
}

fn build(
    provider: Provider,
    bucket_url: &str,
    overrides: &[(String, String)],
) -> object_store::Result<Client> {
    // A limit on a whole request would cut off slow transfers, so `waiting` does the timing instead.
    // Plain HTTP is only ever used for an endpoint that the user has spelled that way.
    let options = ClientOptions::new()
        .with_timeout_disabled()
        .with_connect_timeout(SILENCE_LIMIT)
        .with_allow_http(true);
    // Enough to step over a stale connection or a stray 500. Outages are the caller's to ride out.
    let retry = RetryConfig { max_retries: 2, retry_timeout: RETRY_LIMIT, ..Default::default() };

    // Each client is built twice, since only a client tells which provider of credentials the library has chosen.
    let (source, middleware) = (CredentialSource::default(), Middleware::default());
    let (server, mut s3, mut azure_credentials) = (middleware.server.clone(), None, None);
    let (api, pages, uploads) = match provider {
        Provider::Amazon => {
            let builder = AmazonS3Builder::new().with_client_options(options).with_retry(retry);
            let builder = configure(builder, "AWS_", overrides, AmazonS3Builder::with_config)?;
            // One request. The library's other way, a multipart copy, reads the source in one request and
            // commits in another, so a process that slept between them could publish a deleted source.
            let one_request = S3CopyIfNotExists::Header("if-none-match".to_owned(), "*".to_owned());
            let builder = builder.with_copy_if_not_exists(one_request).with_url(bucket_url);
            let credentials =
                source.watch(builder.clone().with_http_connector(source.clone()).build()?.credentials());
            let region = Some(Arc::new(Region::new(credentials.clone())));
            let builder = builder
                .with_credentials(credentials)
                .with_http_connector(Middleware { region, ..middleware });
            in_all_roles(s3.insert(builder.build()?).clone())
        }
        Provider::Google => {
            let builder =
                GoogleCloudStorageBuilder::from_env().with_client_options(options).with_retry(retry);
            let builder = configure(builder, "GOOGLE_", overrides, GoogleCloudStorageBuilder::with_config)?;
            let (builder, middleware) =
                (builder.with_url(bucket_url), Middleware { is_google: true, ..middleware });
            let client = builder.clone().with_http_connector(source.clone()).build().and_then(|first| {
                builder
                    .clone()
                    .with_credentials(source.watch(first.credentials()))
                    .with_http_connector(middleware)
                    .build()
            });
            in_all_roles(client.map_err(|_| bad_settings(google::advice(&builder)))?)
        }
        Provider::Azure => {
            let builder = MicrosoftAzureBuilder::from_env().with_client_options(options).with_retry(retry);
            let builder =
                azure::with_usual_variables(builder, &settings(overrides).collect()).map_err(bad_settings)?;
            let builder = configure(builder, "AZURE_", overrides, MicrosoftAzureBuilder::with_config)?;
            if builder.get_config_value(&AzureConfigKey::AccountName).is_none()
                && builder.get_config_value(&AzureConfigKey::UseEmulator).is_none_or(|it| it == "false")
            {
                return Err(bad_settings(
                    "no account is named; set AZURE_STORAGE_ACCOUNT or AZURE_STORAGE_CONNECTION_STRING"
                        .to_owned(),
                ));
            }
            let builder = builder.with_url(bucket_url);
            let client = builder.clone().with_http_connector(source.clone()).build().and_then(|first| {
                builder
                    .with_credentials(source.watch(first.credentials()))
                    .with_http_connector(middleware)
                    .build()
            });
            let client = client.map_err(|_| bad_settings(AZURE_ADVICE.to_owned()))?;
            azure_credentials = Some(client.credentials().clone());
            in_all_roles(client)
        }
    };
    let has_fixed_token =
        settings(overrides).any(|(name, _)| name == "AWS_SESSION_TOKEN" || name == "AWS_TOKEN");
    let spent_records = Mutex::default();
    let bucket = bucket_url.rsplit('/').next().unwrap_or_default().to_owned();
    Ok(Client { bucket, api, pages, uploads, s3, azure_credentials, server, spent_records, has_fixed_token })
}

fn in_all_roles(
    client: impl ObjectStore + PaginatedListStore + MultipartStore + Clone,
) -> (Box<dyn ObjectStore>, Box<dyn PaginatedListStore>, Box<dyn MultipartStore>) {
    (Box::new(client.clone()), Box::new(client.clone()), Box::new(client))
}

/// Applies the provider's environment variables, then the overrides, on top of our defaults.
fn configure<Builder, Key: FromStr>(
    mut builder: Builder,
    name_prefix: &str,
    overrides: &[(String, String)],
    set: impl Fn(Builder, Key, String) -> Builder,
) -> object_store::Result<Builder> {
    for (name, value) in settings(overrides) {
        if name.starts_with(name_prefix)
            && let Ok(key) = name.to_ascii_lowercase().parse()
        {
            if let Some(fault) = fault_in(&name, &value) {
                return Err(bad_settings(format!("{name} {fault}")));
            }
            builder = set(builder, key, value);
        }
    }
    Ok(builder)
}

fn bad_settings(reason: String) -> object_store::Error {
    object_store::Error::Generic { store: "settings", source: reason.into() }
}

/// The environment's variables, and then the overrides.
fn settings(overrides: &[(String, String)]) -> impl Iterator<Item = (String, String)> {
    let environment = std::env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)));
    environment.chain(overrides.iter().cloned())
}

/// Finds a value with which no request could be made. It does not quote the value, which may be a secret.
fn fault_in(name: &str, value: &str) -> Option<&'static str> {
    let is_endpoint = name.contains("_ENDPOINT") && !name.contains("_USE_");
    let is_url = ["http://", "https://"].iter().any(|scheme| value.to_ascii_lowercase().starts_with(scheme));
    // Google's key is a JSON document, which may have many lines.
    if value.contains(char::is_control) && !value.trim_start().starts_with('{') {
        Some("has a line break or another control character in it; remove that")
    } else if is_endpoint && !is_url {
        Some("does not begin with https:// or http://; add that, or unset it")
    } else {
        None
    }
}

pub(super) const SILENCE_LIMIT: Duration = Duration::from_secs(20);
