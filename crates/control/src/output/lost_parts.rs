//! Freeing the parts that a job's earlier attempts have staged, while the present one writes.
//!
//! Invariant: no commit can name a part that is freed. Only the newest attempt of a log is ever committed, so that stays true however late
//! a zombie deletes them. Another log may have committed an earlier attempt: one that was lost in a restore, or that of the store which this
//! one is a copy of. So nothing is freed of a copied or restored job, or beside the [staged copy](super::lost_commit) of any commit.

use lockstep_store::Error;
use lockstep_store::outputs::{MOST_NAMES, tries_prefix};

use super::retry::each;
use super::{Output, lost_commit};
use crate::io::{Io, Task};
use crate::ledger::JobRecord;

/// Nothing waits for it, since whatever it leaves goes with the staging at the job's end.
pub(crate) fn start_freeing(io: &Io, record: &JobRecord) -> Option<Task<Result<(), Error>>> {
    if record.earlier_attempts.is_empty() || record.is_copied || record.is_shared() {
        return None;
    }
    let (output, key) = (Output::of(record), record.key);
    let prefixes =
        Vec::from_iter(record.earlier_attempts.iter().map(|&(it, author)| tries_prefix(it, author)));
    Some(Task::start(io, |io| async move {
        let (store, staging) = (output.parent(&io), output.staging(key));
        let try_once = || async {
            let names = store.sample_names(&staging, MOST_NAMES).await?;
            if names.iter().any(|name| name.starts_with(lost_commit::PREFIX)) {
                return Ok(());
            }
            let lost = names.iter().filter(|name| prefixes.iter().any(|prefix| name.starts_with(prefix)));
            each(lost, |folder| store.delete_folder(&format!("{staging}/{folder}"))).await
        };
        io.persist(try_once).await
    }))
}
