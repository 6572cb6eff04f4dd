//! A job's input is listed once, at its submission, so that all members and attempts read the files that its user saw.

use lockstep_protocol::{InputSpec, MOST_PARTITIONS, PinnedInput, SubmittedInput};
use lockstep_store::{Bytes, Error};

use super::lister::{Lister, check_same, read_listing};
use crate::config::Config;
use crate::fingerprint;
use crate::io::{Answer, Io, Operation, Streak, Task};
use crate::ledger::{Fingerprint, JobRecord};
use crate::output::claim::ReadOnlySpell;
use crate::output::patience::Patience;

const EDGES_PER_PARTITION: u64 = 1 << 20;

/// A member sends a batch to every partition in a superstep. So rather than pass [`USUAL_MOST_PARTITIONS`], partitions grow up to
/// four times as large, if the workers have this much memory for each time.
const MEMORY_BYTES_A_GROWTH: u64 = 512 << 20;

/// Every member keeps tables of all partitions, so a small graph on a wide cluster is not cut much finer.
const AMPLE_PARTITIONS: u32 = 4096;

/// Few workers may have more than this many partitions each, up to [`USUAL_MOST_PARTITIONS`] in all. The memory for building one
/// then does not grow with a worker's share.
const USUAL_MOST_PARTITIONS_EACH: u32 = 256;
const USUAL_MOST_PARTITIONS: u32 = 16_384;

/// Returns a guess at the edges that the job will hold.
pub(super) fn estimated_edges(pinned: &PinnedInput, input: &InputSpec) -> u64 {
    let is_undirected = input.undirected || pinned.prepared.is_some_and(|graph| graph.is_undirected);
    pinned.estimated_edges.saturating_mul(1 + u64::from(is_undirected))
}

/// Returns enough partitions that a lost worker's share can be spread evenly, and few enough to keep plans small.
/// A prepared graph keeps its own, unless some worker would then have none.
pub(super) fn partitions(pinned: &PinnedInput, input: &InputSpec, workers: u32, memory_bytes: u64) -> u32 {
    if let Some(graph) = pinned.prepared.filter(|graph| graph.partitions >= workers) {
        return graph.partitions;
    }
    let fewest_each = (AMPLE_PARTITIONS / workers).clamp(4, 16);
    let each = (estimated_edges(pinned, input) / u64::from(workers)).div_ceil(EDGES_PER_PARTITION);
    let (usual_each, growth) = (USUAL_MOST_PARTITIONS / workers, memory_bytes / MEMORY_BYTES_A_GROWTH);
    let each = u64::from(usual_each).clamp(each.div_ceil(growth.clamp(1, 4)), each);
    let most_each = USUAL_MOST_PARTITIONS_EACH.max(usual_each);
    workers.saturating_mul(each.clamp(fewest_each.into(), most_each.into()) as u32).min(MOST_PARTITIONS)
}

/// Returns a queued job's input, with a listing in the store that this build can read. Usually the submitter has put it there.
pub(super) fn pin(io: &Io, config: &Config, record: &JobRecord) -> Task<Result<PinnedInput, Error>> {
    let (store_url, build, submitted) = (config.store_url.clone(), config.build, record.input.clone());
    let (folder, input, is_checkup) =
        (record.folder(), record.spec.input.clone(), record.spec.checkup.is_some());
    let (ignore_fstab, gives_up) = (record.ignore_fstab, config.ephemeral.is_some());
    Task::start(io, |io| async move {
        let (listing, pinned) = match submitted {
            _ if is_checkup => Default::default(),
            SubmittedInput::Bad(why) => return Err(Error::refused(why)),
            SubmittedInput::Unseen { ignore_fstab } => {
                Lister { io: &io, store_url: &store_url, input: &input, ignore_fstab, may_hold: !gives_up }
                    .list()
                    .await?
            }
            SubmittedInput::Pinned(it) if it.listing.is_some() && it.build.source == build.source => {
                return check_partitions(*it, &input);
            }
            SubmittedInput::Pinned(it) => {
                let cause = "the job's list of input files is missing, or is another build's";
                let lister = Lister {
                    io: &io,
                    store_url: &store_url,
                    input: &input,
                    ignore_fstab,
                    may_hold: !gives_up,
                };
                lister.list_again(it.files, it.listing.as_deref(), cause, gives_up).await?
            }
        };
        let (store, path) = (io.store(&store_url), PinnedInput::listing_path(&folder, io.nonce()));
        let spell = ReadOnlySpell::default();
        for path in PinnedInput::copies_of(&path).iter().take(if is_checkup { 1 } else { 2 }) {
            let put = || async { store.put(path, listing.clone()).await.map_err(|it| spell.excuse(&io, it)) };
            io.persist(put).await?;
        }
        check_partitions(PinnedInput { listing: Some(path), build, ..pinned }, &input)
    })
}

fn check_partitions(pinned: PinnedInput, input: &InputSpec) -> Result<PinnedInput, Error> {
    match pinned.prepared.filter(|graph| graph.partitions > MOST_PARTITIONS) {
        None => Ok(pinned),
        Some(graph) => Err(Error::refused(format!(
            "the prepared graph {} claims {} partitions, which is more than any graph has; prepare it again",
            input.edges, graph.partitions
        ))),
    }
}

/// The input as a job first listed it. The log's fingerprint stands in if the store has lost or damaged both copies of the listing.
pub(super) struct Original {
    store_url: String,
    path: String,
    input: InputSpec,
    ignore_fstab: bool,
    fingerprint: Fingerprint,
    /// Whether this coordinator would write a listing that the job's members can read.
    is_of_this_build: bool,
    may_hold: bool,
    pub patience: Patience,
}

impl Original {
    pub fn of(config: &Config, record: &JobRecord) -> Original {
        let start = record.started();
        Original {
            store_url: config.store_url.clone(),
            path: start.listing.clone(),
            input: record.spec.input.clone(),
            ignore_fstab: record.ignore_fstab,
            fingerprint: start.input,
            is_of_this_build: start.build == config.build,
            may_hold: config.ephemeral.is_none(),
            patience: Patience::new(config.ephemeral.is_none()),
        }
    }

    pub async fn check_unchanged(self, io: Io) -> Result<(), Error> {
        let Err(loss) = self.check_by_listing(&io, &self.path).await? else { return Ok(()) };
        if self.check_by_listing(&io, &PinnedInput::copies_of(&self.path)[1]).await?.is_ok() {
            return Ok(());
        }
        let find =
            Operation::FindInput { input: Box::new(self.input.clone()), ignore_fstab: self.ignore_fstab };
        match self.outlast_refusals(&io, || io.start(find.clone())).await? {
            Answer::Objects(files) if files.is_empty() => Ok(()),
            Answer::Objects(files) => check_same(fingerprint::of(&files), self.fingerprint, &loss),
            other => panic!("the driver answered a listing with {other:?}"),
        }
    }

    /// The same files give the same listing, so it does no harm if a deposed coordinator writes it too. Returns whether
    /// the store had lost it.
    pub async fn restore_listing(self, io: Io) -> Result<bool, Error> {
        let Err(loss) = self.check_by_listing(&io, &self.path).await? else { return Ok(false) };
        let listing = match self.check_by_listing(&io, &PinnedInput::copies_of(&self.path)[1]).await? {
            Ok(copy) => copy,
            Err(_) => self.list_again(&io, &loss).await?,
        };
        let store = io.store(&self.store_url);
        self.outlast_refusals(&io, || store.put(&self.path, listing.clone())).await.map(|_| true)
    }

    async fn list_again(&self, io: &Io, loss: &str) -> Result<Bytes, Error> {
        if !self.is_of_this_build {
            return Err(Error::refused(format!(
                "{loss}, and the coordinator has another build than the job"
            )));
        }
        let lister = Lister {
            io,
            store_url: &self.store_url,
            input: &self.input,
            ignore_fstab: self.ignore_fstab,
            may_hold: self.may_hold,
        };
        // The job holds its workers meanwhile, so it must not wait without end.
        Ok(lister.list_again(self.fingerprint, None, loss, true).await?.0)
    }

    /// Returns the listing at this path, or what has happened to it if it is of no use.
    async fn check_by_listing(&self, io: &Io, path: &str) -> Result<Result<Bytes, String>, Error> {
        let listing = match self.outlast_refusals(io, || read_listing(io, &self.store_url, path)).await {
            Err(Error::NotFound(why)) => {
                return Ok(Err(format!("the job's list of input files is gone: {why}")));
            }
            listing => listing?,
        };
        let check = || async {
            match io
                .start(Operation::CheckInput { listing: listing.clone(), ignore_fstab: self.ignore_fstab })
                .await
            {
                Ok(Answer::Denied(why)) => Err(Error::refused(format!(
                    "{why}; the coordinator must see that the input has not changed"
                ))),
                Err(outage @ Error::Unavailable(_)) => Err(outage),
                outcome => Ok(outcome),
            }
        };
        match self.outlast_refusals(io, check).await? {
            Err(Error::Corrupt(why)) => Ok(Err(why)),
            outcome => outcome.map(|_| Ok(listing)),
        }
    }

    /// A job that has done work is not given up at the first refusal. The right may be restored, and a standby may have it.
    async fn outlast_refusals<T, F: Future<Output = Result<T, Error>>>(
        &self,
        io: &Io,
        try_once: impl Fn() -> F,
    ) -> Result<T, Error> {
        let mut refusals = Streak::default();
        let is_final = |error: &Error| {
            !matches!(error, Error::Refused(_)) || self.patience.runs_out(io, &mut refusals, true)
        };
        io.retry_unless(is_final, || io.persist(&try_once)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wide_cluster_cuts_finely_only_what_is_large() {
        let within = |memory_bytes, estimated_edges, workers| {
            let pinned = PinnedInput { estimated_edges, ..PinnedInput::default() };
            partitions(&pinned, &InputSpec::default(), workers, memory_bytes) / workers
        };
        let each = |edges, workers| within(512 << 20, edges, workers);
        assert_eq!([16, 256, 512, 1000, 2000].map(|workers| each(268_000_000, workers)), [16, 16, 8, 4, 4]);
        assert_eq!(each(60_000_000_000, 800), 72);
        assert_eq!(
            [(11, 128), (69, 800), (69, 64)].map(|(it, of)| within(3 << 30, it * 1_000_000_000, of)),
            [82, 21, 256]
        );
    }
}
