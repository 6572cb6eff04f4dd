//! Requests about one key.

use std::borrow::Cow;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Instant, SystemTime};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{
    Attribute, Attributes, GetOptions, GetResult, ObjectStore, ObjectStoreExt, PutMode, PutOptions,
};

use super::client::Client;
use super::errors::{LIST, READ, WRITE, ignore_absence};
use super::hedge::Work;
use super::lateness::{self, Remedy};
use crate::backend::Existing;
use crate::{Error, Result};

/// The metadata that holds a random number for each write. A copy inherits it, whereas its ETag may differ
/// from its source's. Azure allows only names that are identifiers.
pub(super) const WRITE_ID: Attribute = Attribute::Metadata(Cow::Borrowed("lockstepwrite"));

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

/// Returns the write id for one try at making an object in the image of the one that has `source_id`.
pub(super) fn derived_write_id(source_id: &str) -> String {
    format!("{source_id}-{}", random_digits())
}

/// Returns the write id of the object, or of the one in whose image it was made.
pub(super) fn origin(reply: &GetResult) -> Option<&str> {
    write_id(reply)?.split('-').next()
}

/// The metadata that gives an object the label of this one.
pub(super) fn label_of(reply: &GetResult) -> Attributes {
    Attributes::from_iter(reply.attributes.get(&LABEL).map(|label| (LABEL, label.clone())))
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

impl Remote {
    /// Returns the object of this name in the same folder. Errors still name this one.
    pub fn sibling(&self, name: String) -> Remote {
        let mut key = Vec::from_iter(self.key.parts());
        key.pop();
        key.push(name.into());
        Remote { key: Path::from_iter(key), ..self.clone() }
    }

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
        let (api, server) = (&self.client.api, &self.client.server);
        let try_once = || self.ask(READ, Work::Look, || api.get_opts(&self.key, options.clone()));
        let doubts = || server.heard().doubtful_absences;
        let doubts_before = doubts();
        match try_once().await {
            Err(Error::NotFound(_)) if doubts() != doubts_before => {
                let list = || async { api.list(Some(&self.key)).next().await.transpose() };
                match self.ask(LIST, Work::List, list).await {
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

    /// The wait is bounded for each chunk, so a download may be as slow as it likes while it moves. If it is late, the rest
    /// is asked for again. That reply then takes the place of the first, so the two never share the link.
    pub async fn append_body(&self, mut reply: GetResult, into: &mut Vec<u8>) -> Result<()> {
        let (server, meta, mut duplicates) = (&self.client.server, reply.meta.clone(), 0);
        loop {
            let (range, began, length_before) = (reply.range.clone(), Instant::now(), into.len());
            let (work, position) =
                (Work::Download { bytes: range.end - range.start }, AtomicU64::new(range.start));
            let download = async {
                let mut chunks = reply.into_stream();
                while let Some(chunk) =
                    self.within_silence_limit(READ, self.sorted(READ, chunks.try_next())).await?
                {
                    into.extend_from_slice(&chunk);
                    position.fetch_add(chunk.len() as u64, Ordering::Relaxed);
                }
                Ok(())
            };
            let ask_for_rest = async {
                server.until_late(work, began).await;
                let rest = position.load(Ordering::Relaxed)..range.end;
                let other = self.read(GetOptions { range: Some(rest.into()), ..GetOptions::default() }).await;
                other.ok().filter(|it| meta.e_tag.is_some() && it.meta == meta)
            };
            reply = tokio::select! {
                biased;
                outcome = download => return outcome.inspect(|()| server.record_time(work, began)),
                Some(other) = ask_for_rest, if duplicates < work.most_duplicates() => other,
            };
            into.truncate(length_before + (reply.range.start - range.start) as usize);
            duplicates += 1;
        }
    }

    pub async fn put(&self, content: Bytes, existing: Existing) -> Result<()> {
        let (mode, remedy) = match existing {
            Existing::Replace => (PutMode::Overwrite, lateness::for_put(self.key.as_ref())),
            Existing::Keep => (PutMode::Create, lateness::for_create(self.key.as_ref())),
        };
        self.put_with(content, mode, Attributes::new(), remedy).await
    }

    pub async fn put_labelled(&self, label: &str) -> Result<()> {
        let metadata = Attributes::from_iter((!label.is_empty()).then(|| (LABEL, label.to_owned())));
        self.put_with(Bytes::new(), PutMode::Overwrite, metadata, lateness::for_put(self.key.as_ref())).await
    }

    pub async fn put_with(
        &self,
        content: Bytes,
        mode: PutMode,
        mut attributes: Attributes,
        remedy: Remedy,
    ) -> Result<()> {
        attributes.insert(WRITE_ID, new_write_id().into());
        let options = PutOptions { mode, attributes, ..PutOptions::default() };
        let put = || self.client.api.put_opts(&self.key, content.clone().into(), options.clone());
        self.change(WRITE, Work::Upload { bytes: content.len() as u64 }, remedy, put).await.map(drop)
    }

    pub async fn label(&self) -> Result<Bytes> {
        Ok(self.head().await?.attributes.get(&LABEL).map_or_else(Bytes::new, |it| it.to_string().into()))
    }

    /// A missing object is no error.
    pub async fn delete(&self) -> Result<()> {
        let (remedy, delete) =
            (lateness::for_delete(self.key.as_ref()), || self.client.api.delete(&self.key));
        ignore_absence(self.change("delete", Work::Delete { keys: 1 }, remedy, delete).await)
    }
}
