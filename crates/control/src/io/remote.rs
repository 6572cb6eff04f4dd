//! A store as a task sees it. Each call starts one operation at once.

use std::ops::Range;

use lockstep_store::{Bytes, IncompleteUpload, Object, Owned, Place, Result};

use super::{Answer, Io, Operation, Pending, StoreCall};

/// Awaits an operation that has been started, and takes the value out of the one kind of answer that it can have.
macro_rules! expect {
    ($operation:expr, $answer:pat => $value:expr) => {{
        let pending = $operation;
        async {
            match pending.await? {
                $answer => Ok($value),
                other => panic!("the driver answered with {other:?}"),
            }
        }
    }};
}

pub(crate) struct Remote {
    io: Io,
    place: Place,
}

impl Remote {
    pub fn get(&self, path: &str) -> impl Future<Output = Result<Bytes>> + use<> {
        self.read(path, StoreCall::Get)
    }

    pub fn peek(&self, path: &str, most_bytes: u64) -> impl Future<Output = Result<Bytes>> + use<> {
        self.read(path, StoreCall::Peek { most_bytes })
    }

    fn read(&self, path: &str, call: StoreCall) -> impl Future<Output = Result<Bytes>> + use<> {
        expect!(self.start(path, call), Answer::Bytes(bytes) => bytes)
    }

    pub fn head(&self, path: &str) -> impl Future<Output = Result<Object>> + use<> {
        expect!(self.start(path, StoreCall::Head), Answer::Objects(mut objects) => objects.remove(0))
    }

    pub fn checksum(&self, path: &str) -> impl Future<Output = Result<u64>> + use<> {
        expect!(self.start(path, StoreCall::Checksum), Answer::Checksum(checksum) => checksum)
    }

    pub fn try_range(&self, path: &str, bytes: Range<u64>) -> impl Future<Output = Result<()>> + use<> {
        expect!(self.start(path, StoreCall::TryRange(bytes)), Answer::Done => ())
    }

    pub fn list(&self, folder: &str) -> impl Future<Output = Result<Vec<Object>>> + use<> {
        expect!(self.start(folder, StoreCall::List), Answer::Objects(objects) => objects)
    }

    pub fn list_since(
        &self,
        folder: &str,
        least_name: Option<String>,
    ) -> impl Future<Output = Result<Vec<Object>>> + use<> {
        let call = least_name.map_or(StoreCall::List, |least_name| StoreCall::ListSince { least_name });
        expect!(self.start(folder, call), Answer::Objects(objects) => objects)
    }

    pub fn sample_names(
        &self,
        folder: &str,
        most: usize,
    ) -> impl Future<Output = Result<Vec<String>>> + use<> {
        expect!(self.start(folder, StoreCall::SampleNames { most }), Answer::Names(names) => names)
    }

    pub fn put(&self, path: &str, content: impl Into<Bytes>) -> Pending {
        self.start(path, StoreCall::Put(content.into()))
    }

    pub fn create(&self, path: &str, content: Bytes) -> Pending {
        self.start(path, StoreCall::Create(content))
    }

    pub fn create_private(&self, path: &str, content: Bytes) -> Pending {
        self.start(path, StoreCall::CreatePrivate(content))
    }

    pub fn publish(&self, from: &str, to: String) -> Pending {
        self.start(from, StoreCall::Publish { to })
    }

    pub fn unpublish(&self, eraser: &str, path: &str) -> Pending {
        self.start(path, StoreCall::Unpublish { eraser: eraser.to_owned() })
    }

    pub fn put_labelled(&self, path: &str, label: String) -> Pending {
        self.start(path, StoreCall::PutLabelled(label))
    }

    pub fn label(&self, path: &str) -> impl Future<Output = Result<Bytes>> + use<> {
        self.read(path, StoreCall::Label)
    }

    pub fn origin(&self, path: &str) -> impl Future<Output = Result<Option<String>>> + use<> {
        expect!(self.start(path, StoreCall::Origin), Answer::Origin(origin) => origin)
    }

    pub fn list_uploads(&self, folder: &str) -> impl Future<Output = Result<Vec<IncompleteUpload>>> + use<> {
        expect!(self.start(folder, StoreCall::ListUploads), Answer::Uploads(uploads) => uploads)
    }

    pub fn abort_upload(&self, upload: &IncompleteUpload) -> Pending {
        self.start(&upload.path, StoreCall::AbortUpload { id: upload.id.clone() })
    }

    pub fn delete(&self, path: &str) -> Pending {
        self.start(path, StoreCall::Delete)
    }

    pub fn delete_folder(&self, folder: &str) -> Pending {
        self.start(folder, StoreCall::DeleteFolder)
    }

    pub fn delete_own(&self, folder: &str, owned: Owned) -> Pending {
        self.start(folder, StoreCall::DeleteOwn(owned))
    }

    pub fn remove_folder_if_empty(&self, folder: &str) -> Pending {
        self.start(folder, StoreCall::RemoveFolderIfEmpty)
    }

    pub fn check_output(&self, name: &str) -> Pending {
        self.start(name, StoreCall::CheckOutput)
    }

    pub fn make_staging(&self, staging: &str, output: &str) -> Pending {
        self.start(staging, StoreCall::MakeStaging { output: output.to_owned() })
    }

    /// Reads a whole bundle that should have this label.
    pub fn verify_bundle(&self, path: &str, label: String) -> Pending {
        self.start(path, StoreCall::VerifyBundle(label))
    }

    fn start(&self, path: &str, call: StoreCall) -> Pending {
        self.io.start(Operation::Store { place: self.place.clone(), path: path.to_owned(), call })
    }
}

impl Io {
    pub fn store(&self, place: impl Into<Place>) -> Remote {
        Remote { io: self.clone(), place: place.into() }
    }
}
