//! The interface that folders and buckets share.

use std::any::Any;
use std::fmt;
use std::ops::{Deref, Range};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lockstep_protocol::FileRange;
use xxhash_rust::xxh3::Xxh3Default;

use crate::backend::{Backend, Existing};
use crate::bucket::Bucket;
use crate::calls::{self, Call};
use crate::claims::is_staging;
use crate::folder::{Anchor, Anchored, Folder};
use crate::object::{IncompleteUpload, Object};
use crate::unserved::UNSERVED_READS;
use crate::url::{Location, join};
use crate::{Error, Owned, Place, Result, Writer, own_files};

/// A folder, or a prefix in a bucket. Paths are `/`-separated and relative to it. Clones are cheap.
///
/// Calls block, so asynchronous code must make them on a thread of its own.
#[derive(Clone)]
pub struct Store {
    url: Arc<str>,
    backend: Arc<dyn Backend>,
    /// Whether its objects are [written once](own_files), and so are described without a version or a time.
    is_written_once: bool,
}

impl Store {
    /// Opens a folder, or an `s3://`, `gs://` or `az://` URL with the provider's usual environment
    /// variables. It creates nothing and sends nothing.
    pub fn open(url: &str) -> Result<Store> {
        Store::open_with(url, &[])
    }

    /// Like [`Store::open`], with settings that override the environment variables of the same names.
    pub fn open_with(url: &str, settings: &[(String, String)]) -> Result<Store> {
        let (location, is_written_once) = (Location::parse(url)?, own_files::is_written_once(url));
        let url = location.url().into();
        let backend: Arc<dyn Backend> = match location {
            Location::Folder(root) => Arc::new(Folder::new(root)),
            Location::Bucket { provider, root, prefix } => {
                Arc::new(Bucket::open(provider, root, prefix, settings)?)
            }
        };
        Ok(Store { url, backend, is_written_once })
    }

    /// Returns the same store for use once it exists. In a folder, no write then makes the root, and every call is
    /// [`Error::Unavailable`] while the root is missing, as it is when its mount has vanished.
    ///
    /// A mount may also leave an empty root behind. So if `marks` names some small objects that never change, at
    /// least one of them must be there, as it was when this store first read it. Nothing that such a store makes can be
    /// written to by all users.
    pub fn anchored(&self, marks: &[&str]) -> Store {
        self.with_anchor(Anchor::of_marks(marks))
    }

    /// Opens a place. In a folder, no write then makes the root, and every call checks the place's proof:
    ///
    /// - It needs one of the tokens, works in the very directory where it has found that file, and is otherwise [`Error::no_token`].
    /// - It is [`Error::no_disk`] unless that directory lies on the disk that `/etc/fstab` lists for it. That tells the disk from an
    ///   old copy under its mount point. Mounts below the root are not checked.
    /// - It needs the root itself, if that is a job's staging folder. Only the holder of the job's token makes that folder, so this
    ///   fences the job's zombies, and a machine that lacks the output's mount.
    pub fn at(place: &Place) -> Result<Store> {
        Ok(Store::open(&own_files::resolve(&place.url)?)?.proving(place))
    }

    /// Like [`Store::at`], for a caller who has opened the place's URL already, and keeps its connections.
    pub fn proving(&self, place: &Place) -> Store {
        let store = match &place.tokens[..] {
            [] if is_staging(&self.url) => self.anchored(&[]),
            [] => self.clone(),
            tokens => self.with_anchor(Anchor::Tokens(tokens.to_vec())),
        };
        if place.heeds_fstab { store.heeding_fstab() } else { store }
    }

    pub(crate) fn heeding_fstab(&self) -> Store {
        if !self.is_local() {
            return self.clone();
        }
        let anchored = (&*self.backend as &dyn Any).downcast_ref::<Anchored>().cloned();
        let anchored = anchored.unwrap_or_else(|| Anchored::new(self.url.clone(), Anchor::Disk));
        Store { backend: Arc::new(anchored.heeding_fstab()), ..self.clone() }
    }

    fn with_anchor(&self, anchor: Anchor) -> Store {
        if !self.is_local() {
            return self.clone();
        }
        Store { backend: Arc::new(Anchored::new(self.url.clone(), anchor)), ..self.clone() }
    }

    /// Refuses an output on a disk that is a file, a link or a mount point, holds a directory, cannot be written, or
    /// that a stranger has prepared.
    pub fn check_output(&self, name: &str) -> Result<()> {
        self.call().check_output(self.checked(name)?)
    }

    /// Makes a job's staging folder beside its claim, unless it is there. On a disk it is no more open than the output.
    pub fn make_staging(&self, staging: &str, output: &str) -> Result<()> {
        self.call().make_staging(self.checked(staging)?, self.checked(output)?)
    }

    /// Gives an outage if this store is [anchored](Store::anchored), and its folder is gone or has been replaced.
    pub fn check_in_place(&self) -> Result<()> {
        self.call().check_in_place()
    }

    /// Makes a directory that only its owner can enter, and their group if the umask is 007. One that exists keeps
    /// its permissions, unless it is empty and open to all, and must pass [`Store::check_trusted`].
    /// The folder `""` is the root. Buckets have no directories.
    pub fn make_private(&self, folder: &str) -> Result<()> {
        self.call().make_private(self.checked(folder)?)
    }

    /// Refuses a directory or file that a stranger owns or can write to, and a file that a stranger can read. Root
    /// is no stranger, and nor are the members of its group, if that is one of ours. What does not exist passes.
    pub fn check_trusted(&self, path: &str) -> Result<()> {
        self.call().check_trusted(self.checked(path)?)
    }

    /// The store's absolute URL.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Whether this is a folder rather than a bucket.
    pub fn is_local(&self) -> bool {
        self.url.starts_with('/')
    }

    /// How long other threads than the callers' have worked for stores of this kind, in the whole process.
    /// They sign and send what goes to a bucket; a folder has none.
    pub fn background_time(&self) -> Duration {
        self.backend.background_time()
    }

    /// Whether the bucket's provider has just asked this process for fewer requests.
    pub fn is_throttling(&self) -> bool {
        self.backend.is_throttling()
    }

    /// Writes a small object and reads it back, so many times. Returns how long each write and read took.
    pub fn time_small_requests(&self, path: &str, count: usize) -> Result<Vec<(Duration, Duration)>> {
        let write_and_read = |nth: usize| {
            let (content, began) = (Bytes::from(format!("{nth} of {count}")), Instant::now());
            self.put(path, content.clone())?;
            let writing = began.elapsed();
            if self.get(path)? != content {
                return Err(Error::refused(format!(
                    "{} does not hold what was just written",
                    self.url_of(path)
                )));
            }
            Ok((writing, began.elapsed() - writing))
        };
        (0..count).map(write_and_read).collect()
    }

    /// Reads a whole object.
    pub fn get(&self, path: &str) -> Result<Bytes> {
        self.call().get(self.checked(path)?)
    }

    /// Reads no more than the start of an object. It suits names that a stranger may have made: a pipe or a
    /// device is [`Error::NotFound`], and is never waited for.
    pub fn peek(&self, path: &str, most_bytes: u64) -> Result<Bytes> {
        self.call().peek(self.checked(path)?, most_bytes)
    }

    /// Returns an object's size and version. A folder is not an object.
    pub fn head(&self, path: &str) -> Result<Object> {
        self.call().head(self.checked(path)?).map(|object| self.described(object))
    }

    /// Appends a range of that very version of the object to `into`, or fails and appends nothing.
    pub fn read_range(&self, object: &Object, range: Range<u64>, into: &mut Vec<u8>) -> Result<()> {
        let path = self.checked(&object.path)?;
        if range.end > object.bytes {
            let url = self.url_of(path);
            return Err(Error::refused(format!("{url} has {} bytes, so no range {range:?}", object.bytes)));
        }
        if range.is_empty() {
            let unchanged = self.head(path)?.version == object.version;
            return if unchanged { Ok(()) } else { Err(Error::changed(&self.url_of(path))) };
        }
        let present = self.is_written_once.then(|| self.call().head(path)).transpose()?;
        let object = present.as_ref().filter(|it| it.bytes == object.bytes).unwrap_or(object);
        let length_before = into.len();
        into.reserve((range.end - range.start) as usize);
        let wanted =
            FileRange { store_url: self.url.to_string(), path: path.to_owned(), bytes: range.clone() };
        UNSERVED_READS
            .watch(wanted, || self.call().read_range(object, range, into))
            .inspect_err(|_| into.truncate(length_before))
    }

    /// Reads that very version of the object, in little memory, and gives the XXH3 of its content.
    pub fn checksum(&self, object: &Object) -> Result<u64> {
        self.checksum_in_pieces(object, 0..object.bytes, &|| ())
    }

    /// Does the same for a range, and calls `on_piece` whenever some of that has come.
    pub fn checksum_in_pieces(&self, object: &Object, range: Range<u64>, on_piece: &dyn Fn()) -> Result<u64> {
        let piece_bytes = if self.is_local() { 256 << 10 } else { 8 << 20 };
        let (mut hasher, mut piece) = (Xxh3Default::new(), Vec::new());
        for start in range.clone().step_by(piece_bytes) {
            piece.clear();
            self.read_range(object, start..range.end.min(start + piece_bytes as u64), &mut piece)?;
            hasher.update(&piece);
            on_piece();
        }
        Ok(hasher.digest())
    }

    /// Lists the objects under a folder at any depth, sorted by path. A missing folder has none.
    pub fn list(&self, folder: &str) -> Result<Vec<Object>> {
        self.call().list(self.checked(folder)?).map(|objects| self.sorted(objects))
    }

    /// Lists the objects whose paths begin with `prefix`, which may end within a name, sorted by path. A key in a bucket
    /// that is no valid path, such as `a//b`, is [`Error::Corrupt`], but only if it `is_wanted`. Likewise, a broken
    /// link or a closed folder on a disk is [`Error::Refused`] only then.
    pub fn list_from(&self, prefix: &str, is_wanted: &dyn Fn(&str) -> bool) -> Result<Vec<Object>> {
        self.call().list_from(prefix, is_wanted).map(|objects| self.sorted(objects))
    }

    /// Lists the objects in a folder without subfolders whose names do not sort before `least_name`. It needs no memory for the
    /// others, and most buckets take no time for them.
    pub fn list_since(&self, folder: &str, least_name: &str) -> Result<Vec<Object>> {
        self.call().list_since(self.checked(folder)?, least_name).map(|objects| self.sorted(objects))
    }

    /// Lists as many objects as one request gives, from about this `path` on. It gives none in a store that cannot begin a listing
    /// there, and may leave some out on a server whose order is its own. So it proves no object's absence.
    pub fn list_page_from(&self, path: &str) -> Result<Vec<Object>> {
        self.call().list_page_from(self.checked(path)?).map(|objects| self.sorted(objects))
    }

    fn sorted(&self, mut objects: Vec<Object>) -> Vec<Object> {
        objects.sort_unstable_by(|a, b| a.path.cmp(&b.path));
        objects.into_iter().map(|object| self.described(object)).collect()
    }

    fn described(&self, object: Object) -> Object {
        match self.is_written_once {
            true => Object { version: object.bytes.to_string(), modified_unix_seconds: 0, ..object },
            false => object,
        }
    }

    /// Returns the names of some files or folders that lie directly in a folder, and of all if it holds at most
    /// `most` objects and folders. Unlike [`Store::list`], this takes no longer for a huge folder.
    pub fn sample_names(&self, folder: &str, most: usize) -> Result<Vec<String>> {
        let mut names = self.call().sample_names(self.checked(folder)?, most)?;
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    /// Writes an object, in place of any other at its path.
    pub fn put(&self, path: &str, content: Bytes) -> Result<()> {
        self.call().put(self.checked(path)?, content, Existing::Replace)
    }

    /// Writes an object only if there is none at its path.
    ///
    /// A request that is sent again can collide with itself, so a caller that must know whether it
    /// won puts a nonce in the content, and reads the object back after any error.
    pub fn create(&self, path: &str, content: Bytes) -> Result<()> {
        self.call().put(self.checked(path)?, content, Existing::Keep)
    }

    /// Like [`Store::create`], but in a folder only the file's owner can read it, from its first byte.
    /// If the file's directory has to be made, that is private too.
    pub fn create_private(&self, path: &str, content: Bytes) -> Result<()> {
        self.call().create_private(self.checked(path)?, content)
    }

    /// Starts an object that is too large to hold in memory.
    pub fn writer(&self, path: &str) -> Result<Writer> {
        self.call().upload(self.checked(path)?).map(|upload| Writer::new(upload, self.url.clone()))
    }

    /// Starts an object that will be published at the URL `destination`, and nowhere else. Returns the path to
    /// publish it from, which lies under `folder` and ends in the destination's name.
    ///
    /// On S3 the data is uploaded to the destination, where it stays invisible, and only a record lies at that path.
    /// So the object cannot be read until it is published, and must be deleted with its folder, not by [`Store::delete`].
    ///
    /// Publishing it replaces no object that was there before, but it cannot decide a race: SeaweedFS lets two uploads
    /// to one key both succeed if they are completed at the same moment. Use [`Store::writer`] for a contested name.
    pub fn stage(&self, folder: &str, destination: &str) -> Result<(String, Writer)> {
        let name = destination.rsplit_once('/').map_or(destination, |(_, name)| name);
        let (path, upload) =
            self.call().stage(self.checked(folder)?, self.checked(name)?, &Location::parse(destination)?)?;
        Ok((path, Writer::new(upload, self.url.clone())))
    }

    /// Makes `to` a copy of `from` in one create-only step: a hard link, the completion of an upload that
    /// [`Store::stage`] began, or one server-side copy (of at most 5 GiB on S3). No other name ever appears beside `to`.
    ///
    /// It succeeds too if `to` already is a copy of this very object, so it is safe to repeat. Any other
    /// object at `to` gives [`Error::AlreadyExists`], whatever its size. Telling them apart reads neither,
    /// except on a store that hides inodes or drops metadata, where their bytes are compared.
    ///
    /// Once `from` is deleted, the answer is [`Error::NotFound`] and nothing is created, however long
    /// the caller slept within this call. Only a request that a server has already begun may still complete. For an upload, which
    /// every copy from a job's staging is on S3, deleting the folder of `from` stops that too. Any other such copy stays
    /// [announced](crate::outputs::ANNOUNCEMENT_PREFIX) until it has been answered.
    ///
    /// An upload can be completed only once. If it was aborted, or `to` has been deleted since, the answer is
    /// [`Error::Corrupt`]. So it is if a copy has failed. While a server denies knowing an upload that it still lists, as
    /// it does during an earlier completion, the answer is [`Error::Changed`].
    ///
    /// A bucket gives the copy's version if its replies have shown that. An object that is listed with it needs no further proof.
    pub fn publish(&self, from: &str, to: &str) -> Result<Option<String>> {
        self.call().publish(self.checked(from)?, self.checked(to)?)
    }

    /// Deletes the object at `path`, but only while `eraser` exists. That is a small object in a folder of its own,
    /// whose content no other object has. Once that folder is deleted, this call deletes nothing that is written
    /// later, however long the caller slept within it.
    ///
    /// On a disk the file is moved into that folder. In a bucket the eraser is copied over the object, and then that very
    /// copy is deleted, so a call that fails may leave it there. A server that would delete any version gives
    /// [`Error::Corrupt`].
    pub fn unpublish(&self, eraser: &str, path: &str) -> Result<()> {
        self.call().unpublish(self.checked(eraser)?, self.checked(path)?)
    }

    /// Writes an empty object with a short line of ASCII, which [`Store::publish`] passes on. It is metadata in a bucket
    /// and an extended attribute on a disk, or else a file that ends up beside the folder in which the object is published.
    /// A bucket that keeps no metadata leaves it out.
    pub fn put_labelled(&self, path: &str, label: &str) -> Result<()> {
        self.call().put_labelled(self.checked(path)?, label)
    }

    /// Returns the label of an object, which is empty if it has none.
    pub fn label(&self, path: &str) -> Result<Bytes> {
        self.call().label(self.checked(path)?)
    }

    /// Returns what a staged object shares with its published copy, but not with an equal object that another write has made.
    /// In a bucket that is a random id in the metadata, unless the server drops it. On a disk it is the version, which has the
    /// time of the write.
    pub fn origin(&self, path: &str) -> Result<Option<String>> {
        self.call().origin(self.checked(path)?)
    }

    /// Lists the uploads whose completion would put an object under a folder, whoever began them and whether or not
    /// their records still exist. Only S3 has any.
    pub fn list_uploads(&self, folder: &str) -> Result<Vec<IncompleteUpload>> {
        self.call().list_uploads(self.checked(folder)?)
    }

    /// Makes sure that a listed upload cannot be completed from now on. It may have been completed already.
    pub fn abort_upload(&self, path: &str, id: &str) -> Result<()> {
        self.call().abort_upload(self.checked(path)?, id)
    }

    /// Deletes an object, if it exists.
    pub fn delete(&self, path: &str) -> Result<()> {
        self.call().delete(self.checked(path)?)
    }

    /// Deletes everything under a folder. That includes the data of staged objects, and on a disk
    /// unfinished files and the folder itself.
    pub fn delete_folder(&self, folder: &str) -> Result<()> {
        self.call().delete_folder(self.checked(folder)?)
    }

    /// Deletes the files under a folder that the cluster wrote there, and leaves all others. On a disk it
    /// follows no link, and also removes unfinished files and the cluster's directories that become empty.
    pub fn delete_own(&self, folder: &str, owned: Owned) -> Result<()> {
        self.call().delete_own(self.checked(folder)?, owned)
    }

    /// Removes a directory that has nothing in it. Buckets have no directories.
    pub fn remove_folder_if_empty(&self, folder: &str) -> Result<()> {
        self.call().remove_folder_if_empty(self.checked(folder)?)
    }

    /// Returns the backend, for a call that counts as under way until the end of the statement.
    fn call(&self) -> Calling<'_> {
        Calling { backend: &*self.backend, _call: calls::begin_if_folder(&self.url) }
    }

    pub(crate) fn url_of(&self, path: &str) -> String {
        join(&self.url, path)
    }

    /// Keeps paths, which may hold a name that a user chose, from leading out of the store.
    fn checked<'a>(&self, path: &'a str) -> Result<&'a str> {
        if path.starts_with('/') || path.split('/').any(|name| name == "..") {
            return Err(Error::refused(format!("{path:?} is not a path within {}", self.url)));
        }
        Ok(path.trim_end_matches('/'))
    }
}

struct Calling<'a> {
    backend: &'a (dyn Backend + 'static),
    _call: Option<Call<'static>>,
}

impl Deref for Calling<'_> {
    type Target = dyn Backend;

    fn deref(&self) -> &Self::Target {
        self.backend
    }
}

impl fmt::Debug for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Store").field(&self.url).finish()
    }
}
