//! A store in an S3, Google or Azure bucket, through `object_store`.
//!
//! Calls block on one small runtime, which starts with the first request: a process that uses only
//! folders never has its threads. Every wait is bounded, as [`waiting`] describes.

mod announcement;
mod azure;
mod causes;
mod client;
mod copy;
mod credential_source;
mod erasure;
mod errors;
mod google;
mod hedge;
mod lateness;
mod middleware;
mod multipart;
mod odd_keys;
mod pending;
mod prefix_listing;
mod region;
mod rejection;
mod remote;
mod rewrites;
mod runtime;
mod server;
mod twins;
mod unanswered;
mod upload;
mod upload_listing;
mod versions;
mod waiting;
mod witness;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta};
use tokio::runtime::Runtime;

use crate::backend::{Backend, Existing, Upload, have_same_bytes};
use crate::owned::is_stray_among_beacons;
use crate::staged_names::is_upload_record;
use crate::url::{Location, Provider, join};
use crate::{Error, IncompleteUpload, Object, Owned, Result};
use errors::ignore_absence;
use hedge::Work;
pub use lateness::LOCAL_CLUSTER_VARIABLE;
use pending::PendingUpload;
use prefix_listing::NO_OFFSET;
pub(crate) use remote::is_own_write_id;
use remote::{Remote, origin};
use runtime::{RUNTIME, runtime};
pub use upload::BUCKET_WRITER_BYTES;
use upload::BucketUpload;
use versions::version;

/// A server may delete a request's keys one by one. At SeaweedFS's 15 to 30 ms each, the 1,000 that S3 allows
/// would outlast the limit on silence. A job is done only once its staging is deleted, so many small batches go at once.
const DELETE_BATCH_KEYS: usize = 16;
const DELETE_BATCHES_AT_ONCE: usize = 64;
const ABORTS_AT_ONCE: usize = 128;

pub(crate) struct Bucket {
    /// The store's root, whose key is the prefix of every other.
    root: Remote,
}

impl Bucket {
    pub fn open(
        provider: Provider,
        url: String,
        prefix: String,
        settings: &[(String, String)],
    ) -> Result<Self> {
        let refuse = |error| {
            Error::refused(crate::mask_credentials(&format!("cannot open {}: {error}", join(&url, &prefix))))
        };
        let client = client::shared(provider, &url, settings).map_err(refuse)?;
        let key = Path::parse(&prefix).map_err(|error| refuse(error.into()))?;
        Ok(Bucket { root: Remote { client, key, url: join(&url, &prefix) } })
    }

    fn remote(&self, path: &str) -> Result<Remote> {
        let url = join(&self.root.url, path);
        // `parse` keeps a name as it is, where `from` would escape it.
        let key = Path::parse(join(self.root.key.as_ref(), path))
            .map_err(|error| Error::refused(format!("{url} cannot name an object: {error}")))?;
        Ok(Remote { client: self.root.client.clone(), key, url })
    }

    /// An object that is in the same bucket, though perhaps outside this store.
    fn beside(&self, location: &Location) -> Result<Remote> {
        let url = location.url();
        let key = match location {
            Location::Bucket { root, prefix, .. } if join(root, self.root.key.as_ref()) == self.root.url => {
                Path::parse(prefix).ok()
            }
            _ => None,
        };
        let refusal = || Error::refused(format!("{url} names no object in the bucket of {}", self.root.url));
        Ok(Remote { client: self.root.client.clone(), key: key.ok_or_else(refusal)?, url })
    }

    /// Returns `most` objects at most, and the paths of the keys on the way that name no object.
    fn list_at_most(&self, folder: &str, most: usize) -> Result<(Vec<Object>, Vec<String>)> {
        let remote = self.remote(folder)?;
        let key_prefix = key_prefix(&remote);
        let (objects, odd_keys) =
            runtime()?.block_on(prefix_listing::list(&remote, &key_prefix, NO_OFFSET, most))?;
        // Consoles mark a folder with an empty object of its name, which is not under it.
        let path_of = |key: &str| key.strip_prefix(&key_prefix).map(|rest| join(folder, rest));
        let objects = objects.iter().filter_map(|it| Some(describe(path_of(it.location.as_ref())?, it)));
        Ok((objects.take(most).collect(), odd_keys.iter().filter_map(|key| path_of(key)).collect()))
    }

    /// Aborts the pending uploads whose records are among `objects`.
    fn abort_recorded_uploads(&self, objects: &[Object]) -> Result<()> {
        if self.root.client.s3.is_none() {
            return Ok(());
        }
        let records = objects.iter().filter(|it| is_upload_record(&it.path));
        let records = stream::iter(records.map(|record| self.remote(&record.path)));
        let abort = async |record: Remote| pending::abort(&record).await;
        runtime()?.block_on(records.try_for_each_concurrent(ABORTS_AT_ONCE, abort))
    }

    /// `is_doomed` is given paths that are relative to the folder.
    fn delete_under(&self, folder: &str, is_doomed: impl Fn(&str) -> bool) -> Result<()> {
        let (remote, mut objects) = (self.remote(folder)?, self.list_at_most(folder, usize::MAX)?.0);
        objects.retain(|object| is_doomed(object.path[folder.len()..].trim_start_matches('/')));
        self.abort_recorded_uploads(&objects)?;
        let keys = objects.iter().map(|object| Ok(self.remote(&object.path)?.key));
        let keys = keys.collect::<Result<Vec<Path>>>()?;
        let try_once = async |batch: &[Path]| {
            let mut deletions = remote.client.api.delete_stream(stream::iter(batch.to_vec()).map(Ok).boxed());
            loop {
                match remote.sorted("delete", deletions.try_next()).await {
                    Ok(None) => return Ok(()),
                    outcome => ignore_absence(outcome.map(drop))?,
                }
            }
        };
        let delete = async |batch: &[Path]| {
            remote.race("delete", Work::Delete { keys: batch.len() }, || try_once(batch)).await
        };
        let batches = stream::iter(keys.chunks(DELETE_BATCH_KEYS)).map(Ok);
        runtime()?.block_on(batches.try_for_each_concurrent(DELETE_BATCHES_AT_ONCE, delete))
    }
}

impl Backend for Bucket {
    fn background_time(&self) -> Duration {
        let Some(metrics) = RUNTIME.lock().map(Runtime::metrics) else { return Duration::ZERO };
        (0..metrics.num_workers()).map(|worker| metrics.worker_total_busy_duration(worker)).sum()
    }

    fn is_throttling(&self) -> bool {
        self.root.client.server.is_throttling()
    }

    fn get(&self, path: &str) -> Result<Bytes> {
        runtime()?.block_on(self.remote(path)?.get())
    }

    fn head(&self, path: &str) -> Result<Object> {
        Ok(describe(path.to_owned(), &runtime()?.block_on(self.remote(path)?.head())?.meta))
    }

    fn read_range(&self, object: &Object, range: Range<u64>, into: &mut Vec<u8>) -> Result<()> {
        let remote = self.remote(&object.path)?;
        let options = GetOptions { range: Some(range.into()), ..GetOptions::default() };
        runtime()?.block_on(async {
            let reply = remote.read(options).await?;
            if version(&reply.meta) != object.version {
                return Err(Error::changed(&remote.url));
            }
            remote.append_body(reply, into).await
        })
    }

    fn list(&self, folder: &str) -> Result<Vec<Object>> {
        // An odd key cannot be read, but a folder that has one is not empty.
        let unreadable = |path| Object { path, bytes: 0, version: String::new(), modified_unix_seconds: 0 };
        let (objects, odd_paths) = self.list_at_most(folder, usize::MAX)?;
        Ok(objects
            .into_iter()
            .chain(odd_paths.into_iter().filter(|it| !is_stray_among_beacons(it)).map(unreadable))
            .collect())
    }

    fn list_from(&self, prefix: &str, is_wanted: &dyn Fn(&str) -> bool) -> Result<Vec<Object>> {
        let folder = key_prefix(&self.root);
        let (objects, odd_keys) = runtime()?.block_on(prefix_listing::list(
            &self.root,
            &format!("{folder}{prefix}"),
            NO_OFFSET,
            usize::MAX,
        ))?;
        if let Some(path) =
            odd_keys.iter().filter_map(|key| key.strip_prefix(&folder)).find(|path| is_wanted(path))
        {
            let url = self.root.url.trim_end_matches('/');
            return Err(Error::Corrupt(format!(
                "{url}/{path} has an empty or odd name in its key; rename it"
            )));
        }
        let under_root =
            |meta: &ObjectMeta| Some(describe(meta.location.as_ref().strip_prefix(&folder)?.into(), meta));
        let mut objects = Vec::from_iter(objects.iter().filter_map(under_root));
        // For Azure, the library leaves out the blob whose name is the prefix itself.
        if self.root.client.azure_credentials.is_some() && !prefix.is_empty() {
            match self.head(prefix) {
                Err(Error::NotFound(_)) => {}
                found => objects.push(found?),
            }
        }
        Ok(objects)
    }

    fn list_since(&self, folder: &str, least_name: &str) -> Result<Vec<Object>> {
        let remote = self.remote(folder)?;
        let (prefix, mut shorter) = (key_prefix(&remote), least_name.to_owned());
        shorter.pop();
        let offset = format!("{prefix}{shorter}");
        let list = |can_skip| {
            runtime()?.block_on(prefix_listing::list(&remote, &prefix, (&offset, can_skip), usize::MAX))
        };
        // Azure and S3's directory buckets cannot begin a listing at a key.
        let can_skip = self.root.client.azure_credentials.is_none();
        let (objects, _) = match list(can_skip) {
            Err(Error::Refused(_)) if can_skip => list(false),
            outcome => outcome,
        }?;
        let name_of = |it: &ObjectMeta| Some(it.location.as_ref().strip_prefix(&prefix)?.to_owned());
        let named =
            objects.iter().filter_map(|it| Some((name_of(it).filter(|name| **name >= *least_name)?, it)));
        Ok(named.map(|(name, it)| describe(join(folder, &name), it)).collect())
    }

    fn list_page_from(&self, path: &str) -> Result<Vec<Object>> {
        if self.root.client.azure_credentials.is_some() {
            return Ok(Vec::new());
        }
        let prefix = key_prefix(&self.root);
        let mut offset = format!("{prefix}{path}");
        offset.pop();
        let (objects, _) =
            runtime()?.block_on(prefix_listing::list(&self.root, &prefix, (&offset, true), 0))?;
        let under_root =
            |it: &ObjectMeta| Some(describe(it.location.as_ref().strip_prefix(&prefix)?.into(), it));
        Ok(objects.iter().filter_map(under_root).collect())
    }

    fn sample_names(&self, folder: &str, most: usize) -> Result<Vec<String>> {
        let (objects, odd_paths) = self.list_at_most(folder, most)?;
        let paths = objects.iter().map(|it| &it.path).chain(&odd_paths).take(most);
        let names = paths.filter_map(|path| path[folder.len()..].split('/').find(|name| !name.is_empty()));
        Ok(names.map(str::to_owned).collect())
    }

    fn put(&self, path: &str, content: Bytes, existing: Existing) -> Result<()> {
        let remote = self.remote(path)?;
        match existing {
            Existing::Replace if is_claim_on_s3(&remote) => runtime()?.block_on(remote.put_once(content)),
            _ => runtime()?.block_on(remote.put(content, existing)),
        }
    }

    fn upload(&self, path: &str) -> Result<Box<dyn Upload>> {
        Ok(Box::new(BucketUpload::new(self.remote(path)?, None)))
    }

    fn stage(&self, folder: &str, name: &str, destination: &Location) -> Result<(String, Box<dyn Upload>)> {
        let target = self.beside(destination)?;
        match runtime()?.block_on(PendingUpload::begin(|path| self.remote(path), folder, name, &target))? {
            Some((path, upload)) => Ok((path, Box::new(BucketUpload::new(target, Some(upload))))),
            None => Ok((join(folder, name), self.upload(&join(folder, name))?)),
        }
    }

    fn publish(&self, from: &str, to: &str) -> Result<Option<String>> {
        let (source, target) = (self.remote(from)?, self.remote(to)?);
        if source.client.s3.is_some() && is_upload_record(from) {
            return runtime()?.block_on(pending::publish(&source, &target));
        }
        match runtime()?.block_on(copy::publish(&source, &target))? {
            (Some(true), version) => Ok(Some(version)),
            (None, _) if have_same_bytes(self, [from, to])? => Ok(None),
            _ => Err(Error::already_exists(&target.url)),
        }
    }

    fn unpublish(&self, eraser: &str, path: &str) -> Result<()> {
        runtime()?.block_on(erasure::erase(&self.remote(eraser)?, &self.remote(path)?))
    }

    fn put_labelled(&self, path: &str, label: &str) -> Result<()> {
        runtime()?.block_on(self.remote(path)?.put_labelled(label))
    }

    fn label(&self, path: &str) -> Result<Bytes> {
        runtime()?.block_on(self.remote(path)?.label())
    }

    fn origin(&self, path: &str) -> Result<Option<String>> {
        let remote = self.remote(path)?;
        if is_upload_record(path) {
            return runtime()?.block_on(pending::origin(&remote)).map(Some);
        }
        Ok(origin(&runtime()?.block_on(remote.head())?).map(str::to_owned))
    }

    fn list_uploads(&self, folder: &str) -> Result<Vec<IncompleteUpload>> {
        let Some(s3) = &self.root.client.s3 else { return Ok(Vec::new()) };
        let remote = self.remote(folder)?;
        let key_prefix = key_prefix(&remote);
        let listed = runtime()?.block_on(upload_listing::list(s3, &remote, &key_prefix))?;
        let uploads = listed.into_iter().filter_map(|upload| {
            let path = join(folder, upload.key.strip_prefix(&key_prefix)?);
            Some(IncompleteUpload { path, tag: multipart::tag(&upload.upload_id), id: upload.upload_id })
        });
        Ok(uploads.collect())
    }

    fn abort_upload(&self, path: &str, id: &str) -> Result<()> {
        if self.root.client.s3.is_none() {
            return Ok(());
        }
        runtime()?.block_on(self.remote(path)?.abort_upload(id))
    }

    fn delete(&self, path: &str) -> Result<()> {
        let remote = self.remote(path)?;
        // A job may be failing for want of these very rights, and must still give its claim up.
        if is_claim_on_s3(&remote)
            && let outage @ Err(Error::Unavailable(_)) = runtime()?.block_on(twins::abort_all_at(&remote))
        {
            return outage;
        }
        runtime()?.block_on(remote.delete())
    }

    fn delete_folder(&self, folder: &str) -> Result<()> {
        self.delete_under(folder, |_| true)?;
        let remote = self.remote(folder)?;
        if !crate::claims::is_staging(&remote.url) {
            return Ok(());
        }
        // These can publish nothing, so a job that lacks the rights leaves them to the lifecycle rule.
        match runtime()?.block_on(twins::abort_all_under(&remote)) {
            Err(Error::Refused(_)) => Ok(()),
            outcome => outcome,
        }
    }

    fn delete_own(&self, folder: &str, owned: Owned) -> Result<()> {
        self.delete_under(folder, |path| owned.has_file(path))
    }

    fn remove_folder_if_empty(&self, _folder: &str) -> Result<()> {
        Ok(())
    }
}

/// Such a claim is written as an upload, so that deleting it recalls every write of it that is still on its way.
fn is_claim_on_s3(remote: &Remote) -> bool {
    remote.client.s3.is_some() && lateness::is_claim(remote.key.as_ref())
}

fn key_prefix(folder: &Remote) -> String {
    if folder.key.is_root() { String::new() } else { format!("{}/", folder.key) }
}

fn describe(path: String, meta: &ObjectMeta) -> Object {
    let modified_unix_seconds = meta.last_modified.timestamp().max(0) as u64;
    Object { path, bytes: meta.size, version: version(meta), modified_unix_seconds }
}
