//! The names of the files in a job's staging folder.
//!
//! All workers share one folder for each try of an attempt, and nothing lies deeper. A server that keeps real folders, as
//! SeaweedFS does, walks them one by one for a listing.
//!
//! ```text
//! staging/ATTEMPT-AUTHOR-TRY/part-00000.parquet                        a part
//! staging/ATTEMPT-AUTHOR-TRY/begun.lockstep-upload-TAG                 the record of an upload whose data is on its way
//! staging/ATTEMPT-AUTHOR-TRY/part-00007.parquet.lockstep-upload-TAG    the record of a part that waits as an upload
//! ```

use lockstep_protocol::{Attempt, CoordinatorId};

/// The empty file that is published last.
pub const SUCCESS: &str = "_SUCCESS";

/// A record is known by this, not by metadata, because a record that was taken for data would be copied.
const RECORD_MARK: &str = ".lockstep-upload-";

/// The commits of earlier releases have each record in a folder of this name.
const OLD_RECORDS_FOLDER: &str = "lockstep-uploads";

/// Returns how the folders of an attempt's tries begin. A log that has lost its tail gives out an attempt's number again, but never under
/// the same author.
pub fn tries_prefix(attempt: Attempt, author: CoordinatorId) -> String {
    format!("{attempt}-{}-", author.0 as u32)
}

/// Returns the name of a record of the upload with this [tag](crate::IncompleteUpload::tag).
pub(crate) fn record_name(tag: &str, name: &str) -> String {
    format!("{name}{RECORD_MARK}{tag}")
}

/// Whether what lies at a path that [`Store::stage`](crate::Store::stage) gave is only the record of an upload, with a size of
/// its own.
pub fn is_upload_record(path: &str) -> bool {
    let mut names = path.rsplit('/');
    names.next().is_some_and(|name| name.contains(RECORD_MARK)) || names.next() == Some(OLD_RECORDS_FOLDER)
}

/// Returns the name that a staged file has once it is published.
pub fn published_name(staged: &str) -> &str {
    let name = staged.rsplit_once('/').map_or(staged, |(_, name)| name);
    name.split_once(RECORD_MARK).map_or(name, |(name, _tag)| name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_of_any_release_are_told_from_parts_and_have_their_parts_names() {
        let record = format!("1-7-1/{}", record_name("0123456789abcdef", "part-00007.tsv"));
        for path in
            [&record, "1-7-1/0123456789abcdef/lockstep-uploads/part-00007.tsv", "1-7-1/part-00007.tsv"]
        {
            assert_eq!(
                (published_name(path), is_upload_record(path)),
                ("part-00007.tsv", path.contains("upload"))
            );
        }
    }
}
