//! The incomplete uploads in an output on S3. Those that a zombie could complete are told from other programs' by their
//! [witnesses](WITNESS_PREFIX).

use std::collections::BTreeSet;

use lockstep_protocol::OutputFormat;
use lockstep_store::outputs::{SUCCESS, WITNESS_PREFIX};
use lockstep_store::{Error, IncompleteUpload};

use super::Output;
use super::retry::each;
use crate::io::Io;

/// The uploads that would put a visible file in the output.
pub(super) struct OpenUploads {
    uploads: Vec<IncompleteUpload>,
    /// The tags of those that have a witness.
    witnessed: BTreeSet<String>,
}

impl OpenUploads {
    /// Returns `None` if there are none.
    pub async fn list(io: &Io, output: &Output) -> Result<Option<OpenUploads>, Error> {
        let store = output.parent(io);
        let mut uploads = io.persist(|| store.list_uploads(&output.name)).await.map_err(|error| {
            Error::refused(format!("{error}; an output on S3 needs s3:ListBucketMultipartUploads"))
        })?;
        let witnessed = uploads.iter().filter_map(|it| subject(output, it)).map(str::to_owned).collect();
        // Readers skip hidden names, such as the staging of an earlier job inside this folder, and the folder's own marker.
        uploads.retain(|it| it.path != output.name && !it.path[output.name.len()..].contains("/."));
        Ok((!uploads.is_empty()).then_some(OpenUploads { uploads, witnessed }))
    }

    /// Returns the uploads that some job has begun to complete. Any other that is named like a part may be an earlier job's or
    /// another program's, and stays. One of another name means that the folder is in use.
    pub fn of_jobs(self, output: &Output) -> Result<Vec<IncompleteUpload>, Error> {
        if let Some(upload) = self.uploads.iter().find(|it| !is_a_jobs(&it.path[output.name.len() + 1..])) {
            return Err(Error::refused(format!(
                "the output {} is in use: {} is being uploaded; choose another folder, or abort the multipart upload \
                 {} if nothing needs it",
                output.url,
                output.url_of(&upload.path),
                upload.id
            )));
        }
        let (uploads, others): (Vec<_>, Vec<_>) =
            self.uploads.into_iter().partition(|it| self.witnessed.contains(&it.tag));
        if let Some(upload) = others.first() {
            let (count, url) = (others.len(), output.url_of(&upload.path));
            tracing::warn!(
                "leaving {count} incomplete uploads alone that may be another program's, such as {url}"
            );
        }
        Ok(uploads)
    }
}

/// Whether a job gives a part, a file of a prepared graph or its marker this name.
fn is_a_jobs(name: &str) -> bool {
    let Some((number, extension)) = name.strip_prefix("part-").and_then(|it| it.split_once('.')) else {
        return name == SUCCESS || name.ends_with(".prepared");
    };
    let formats = [OutputFormat::Parquet, OutputFormat::Tsv, OutputFormat::Csv];
    number.parse::<u32>().is_ok_and(|it| format!("{it:05}") == number)
        && formats.iter().any(|it| it.extension() == extension)
}

/// Returns the tag of the upload that this one is a witness of.
fn subject<'a>(output: &Output, upload: &'a IncompleteUpload) -> Option<&'a str> {
    upload.path[output.name.len()..].strip_prefix('/')?.strip_prefix(WITNESS_PREFIX)
}

/// Aborts the witnesses whose uploads have been completed or aborted. That is for ever, so a zombie may do it too.
pub(super) async fn dismiss_witnesses(io: &Io, output: &Output) {
    let store = output.parent(io);
    let try_once = || async {
        let uploads = store.list_uploads(&output.name).await?;
        let open = BTreeSet::from_iter(uploads.iter().map(|upload| upload.tag.as_str()));
        let idle = uploads.iter().filter(|it| subject(output, it).is_some_and(|tag| !open.contains(tag)));
        each(idle, |witness| store.abort_upload(witness)).await
    };
    // One that may not be aborted holds no data.
    io.persist(try_once).await.ok();
}
