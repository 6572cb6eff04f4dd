//! Requests about one key, and how long to wait for them.
//!
//! A dead server must be noticed soon, yet a slow one must work. So most requests may be silent for
//! [`SILENCE_LIMIT`]. An upload or a copy shows no progress until it ends, and may queue for a lock; it
//! gets more time, growing with its size, but only while the server answers something: a small question on
//! the side, if nothing else.

use std::borrow::Cow;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::path::Path;
use object_store::{Attribute, Attributes, GetOptions, GetResult, ObjectStore, PutMode, PutOptions};
use tokio::time::{sleep, timeout};

use super::client::{Client, SILENCE_LIMIT};
use super::errors::{self, WRITE};
use crate::backend::Existing;
use crate::{Error, Result};

const SMALL_WRITE_LIMIT: Duration = Duration::from_secs(45);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const SLOWEST_UPLOAD_BYTES_PER_SECOND: u64 = 32 << 10;
const SLOWEST_COPY_BYTES_PER_SECOND: u64 = 1 << 20;

/// The metadata that holds a random number for each write. A copy inherits it, whereas its ETag may differ
/// from its source's. Azure allows only names that are identifiers.
const WRITE_ID: Attribute = Attribute::Metadata(Cow::Borrowed("lockstepwrite"));

const LABEL: Attribute = Attribute::Metadata(Cow::Borrowed("locksteplabel"));

/// The start of all of this process's write ids.
static WRITER: LazyLock<String> = LazyLock::new(random_digits);

fn random_digits() -> String {
    format!("{:016x}", RandomState::new().hash_one((std::process::id(), SystemTime::now())))
}

pub(super) fn new_write_id() -> String {
    format!("{}{}", *WRITER, random_digits())
}

pub(crate) fn is_own_write_id(id: &str) -> bool {
    id.starts_with(&*WRITER)
}

/// The metadata for a new object.
pub(super) fn with_write_id(id: &str) -> Attributes {
    Attributes::from_iter([(WRITE_ID, id.to_owned())])
}

pub(super) fn write_id(reply: &GetResult) -> Option<&str> {
    reply.attributes.get(&WRITE_ID).map(AsRef::as_ref)
}

#[derive(Clone)]
pub(super) struct Remote {
    pub client: Arc<Client>,
    pub key: Path,
    pub url: String,
}

/// What a request must get through before its reply can start.
#[derive(Clone, Copy)]
pub(super) enum Work {
    Upload { bytes: u64 },
    OnServer { bytes: u64 },
}

impl Remote {
    /// The reply's body is not to be read.
    pub async fn head(&self) -> Result<GetResult> {
        let options = GetOptions { head: true, ..GetOptions::default() };
        match self.read(options).await {
            // The reply to a HEAD has no body to say why, and a wrong clock, which may pass, looks the same.
            Err(Error::Refused(_)) => self.read(GetOptions::default()).await,
            outcome => outcome,
        }
    }

    /// A proxy that has lost its server finds no object either. So a 404 that may be a proxy's counts only if the
    /// same comes again after a listing, which such a proxy fails.
    pub async fn read(&self, options: GetOptions) -> Result<GetResult> {
        let (api, middleware) = (&self.client.api, &self.client.middleware);
        let try_once = || self.ask(errors::READ, api.get_opts(&self.key, options.clone()));
        let doubts_before = middleware.doubtful_absences();
        match try_once().await {
            Err(Error::NotFound(_)) if middleware.doubtful_absences() != doubts_before => {
                match self.ask(errors::LIST, api.list(Some(&self.key)).try_next()).await {
                    Err(error) if matches!(error.clone().after_contact(), Error::Unavailable(_)) => {
                        Err(error)
                    }
                    _ => try_once().await,
                }
            }
            outcome => outcome,
        }
    }

    pub async fn get(&self) -> Result<Bytes> {
        let reply = self.read(GetOptions::default()).await?;
        let mut content = Vec::with_capacity(reply.meta.size as usize);
        self.append_body(reply, &mut content).await?;
        Ok(content.into())
    }

    /// The wait is bounded for each chunk, so a download may be as slow as it likes while it moves.
    pub async fn append_body(&self, reply: GetResult, into: &mut Vec<u8>) -> Result<()> {
        let mut chunks = reply.into_stream();
        while let Some(chunk) = self.ask(errors::READ, chunks.try_next()).await? {
            into.extend_from_slice(&chunk);
        }
        Ok(())
    }

    pub async fn put(&self, content: Bytes, existing: Existing) -> Result<()> {
        let work = Work::Upload { bytes: content.len() as u64 };
        let mode = match existing {
            Existing::Replace => PutMode::Overwrite,
            Existing::Keep => PutMode::Create,
        };
        let options =
            PutOptions { mode, attributes: with_write_id(&new_write_id()), ..PutOptions::default() };
        let put = self.client.api.put_opts(&self.key, content.into(), options);
        self.ask_for(work, WRITE, put).await.map(drop)
    }

    pub async fn put_labelled(&self, label: &str) -> Result<()> {
        let mut attributes = with_write_id(&new_write_id());
        if !label.is_empty() {
            attributes.insert(LABEL, label.to_owned().into());
        }
        let put = self.client.api.put_opts(&self.key, Bytes::new().into(), attributes.into());
        self.ask_for(Work::Upload { bytes: 0 }, WRITE, put).await.map(drop)
    }

    pub async fn label(&self) -> Result<Bytes> {
        Ok(self.head().await?.attributes.get(&LABEL).map_or_else(Bytes::new, |it| it.to_string().into()))
    }

    /// Waits for a reply that should come at once.
    pub async fn ask<T>(
        &self,
        action: &str,
        reply: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        self.wait(SILENCE_LIMIT, action, reply).await
    }

    /// Waits for a reply that comes after some work.
    pub async fn ask_for<T>(
        &self,
        work: Work,
        action: &str,
        reply: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let allowance = Duration::from_secs(match work {
            Work::Upload { bytes } => bytes / SLOWEST_UPLOAD_BYTES_PER_SECOND,
            Work::OnServer { bytes } => bytes / SLOWEST_COPY_BYTES_PER_SECOND,
        });
        tokio::select! {
            biased;
            outcome = self.wait(SMALL_WRITE_LIMIT + allowance, action, reply) => outcome,
            () = self.until_server_is_silent() => Err(self.no_answer(action, SILENCE_LIMIT)),
        }
    }

    async fn wait<T>(
        &self,
        limit: Duration,
        action: &str,
        reply: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let outcome = timeout(limit, reply).await.map_err(|_| self.no_answer(action, limit))?;
        outcome.map_err(|cause| errors::sort(action, &self.url, cause, self.client.has_fixed_token))
    }

    async fn until_server_is_silent(&self) {
        let began = Instant::now();
        let silence = || began.max(self.client.middleware.last_reply()).elapsed();
        while silence() < SILENCE_LIMIT {
            sleep(PROBE_INTERVAL).await;
            if silence() >= PROBE_INTERVAL {
                let _any_reply_will_do = self.head().await;
            }
        }
    }

    fn no_answer(&self, action: &str, waited: Duration) -> Error {
        Error::unavailable(format!("cannot {action} {}: no answer in {} s", self.url, waited.as_secs()))
    }
}
