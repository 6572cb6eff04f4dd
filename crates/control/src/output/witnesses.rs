//! Telling the uploads that a sleeper could complete from those of other programs, by their [witnesses](WITNESS_PREFIX).

use std::collections::BTreeSet;

use lockstep_store::IncompleteUpload;
use lockstep_store::outputs::WITNESS_PREFIX;

use super::Output;
use super::retraction::each;
use crate::io::Io;

/// Gives the tag of the upload that this one is a witness of.
pub(super) fn subject<'a>(output: &Output, upload: &'a IncompleteUpload) -> Option<&'a str> {
    upload.path[output.name.len()..].strip_prefix('/')?.strip_prefix(WITNESS_PREFIX)
}

/// Aborts the witnesses whose uploads have been completed or aborted. That is for ever, so a sleeper may do it too.
pub(super) async fn dismiss(io: &Io, output: &Output) {
    let store = io.store(&output.parent_url);
    let try_once = || async {
        let uploads = store.list_uploads(&output.name).await?;
        let open = BTreeSet::from_iter(uploads.iter().map(|upload| upload.tag.as_str()));
        let idle = uploads.iter().filter(|it| subject(output, it).is_some_and(|tag| !open.contains(tag)));
        each(idle, |witness| store.abort_upload(witness)).await
    };
    // One that may not be aborted holds no data.
    io.persist(try_once).await.ok();
}
