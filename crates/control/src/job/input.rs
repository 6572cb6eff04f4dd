//! A job's input is listed once, so that all members and attempts read the same versions of its files.

use lockstep_protocol::{JobKey, JobSpec, MOST_PARTITIONS, PreparedGraph, Reading};
use lockstep_store::Error;

use crate::fingerprint;
use crate::io::{Answer, Io, Operation};
use crate::ledger::Fingerprint;
use crate::output::commit::PATIENCE;

const EDGES_PER_PARTITION: u64 = 1 << 20;

/// Every member keeps tables of all partitions, so a small graph on a wide cluster is not cut much finer.
const AMPLE_PARTITIONS: u32 = 4096;

#[derive(Clone)]
pub(super) struct Listed {
    /// In the store.
    pub path: String,
    pub fingerprint: Fingerprint,
    pub prepared: Option<PreparedGraph>,
    pub reading: Box<Reading>,
    pub estimated_edges: u64,
}

impl Listed {
    /// Enough that a lost worker's share can be spread evenly, and few enough to keep plans small.
    /// A prepared graph keeps its own, unless some worker would then have none.
    pub fn partitions(&self, workers: u32) -> u32 {
        if let Some(graph) = self.prepared.filter(|graph| graph.partitions >= workers) {
            return graph.partitions;
        }
        let fewest_each = (AMPLE_PARTITIONS / workers).clamp(4, 16);
        let each = (self.estimated_edges / u64::from(workers)).div_ceil(EDGES_PER_PARTITION);
        workers.saturating_mul(each.clamp(fewest_each.into(), 256) as u32).min(MOST_PARTITIONS)
    }
}

/// The listing gets a name of its own, so that a deposed coordinator cannot overwrite the one in the log.
pub(super) async fn list(
    io: Io,
    store_url: String,
    job_folder: String,
    key: JobKey,
    spec: JobSpec,
) -> Result<Listed, Error> {
    let input = spec.input;
    let answer = match spec.checkup {
        Some(_) => Answer::Input {
            listing: Default::default(),
            files: Vec::new(),
            estimated_edges: 0,
            prepared: None,
            reading: Box::default(),
        },
        None => io.persist(|| io.start(Operation::ListInput(input.clone()))).await?,
    };
    let Answer::Input { listing, files, estimated_edges, prepared, reading } = answer else {
        panic!("the driver answered a listing with {answer:?}")
    };
    if let Some(graph) = prepared.filter(|graph| graph.partitions > MOST_PARTITIONS) {
        return Err(Error::Refused(format!(
            "the prepared graph {} claims {} partitions, which is more than any graph has; prepare it again",
            input.edges, graph.partitions
        )));
    }
    let (store, path) = (io.store(&store_url), key.mark(&format!("{job_folder}/input-{:016x}", io.nonce())));
    io.persist(|| store.put(&path, listing.clone())).await?;
    let is_undirected = input.undirected || prepared.is_some_and(|graph| graph.is_undirected);
    Ok(Listed {
        path,
        fingerprint: fingerprint::of(&files),
        prepared,
        reading,
        estimated_edges: estimated_edges.saturating_mul(1 + u64::from(is_undirected)),
    })
}

pub(super) async fn check_unchanged(io: Io, store_url: String, listing_path: String) -> Result<(), Error> {
    let store = io.store(&store_url);
    let listing = io.persist(|| store.get(&listing_path)).await?;
    let (mut retries, mut deadline) = (io.retries(), None);
    // The right may be restored, and a standby may have it.
    while let Answer::Denied(why) = io.persist(|| io.start(Operation::CheckInput(listing.clone()))).await? {
        let refusal =
            Error::Refused(format!("{why}; the coordinator must see that the input has not changed"));
        if io.now() > *deadline.get_or_insert(io.now() + PATIENCE) {
            return Err(refusal);
        }
        retries.after(&refusal).await;
    }
    Ok(())
}

/// Whether this coordinator finds the file or folder missing, or may not read it.
pub(super) async fn is_unreadable(io: Io, url: String) -> bool {
    let Some((folder, name)) = url.rsplit_once('/') else { return false };
    let store = io.store(if folder.is_empty() { "/" } else { folder });
    io.persist(|| store.peek(name, 1)).await.is_err()
        && !io.persist(|| store.sample_names(name, 1)).await.is_ok_and(|names| !names.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wide_cluster_cuts_finely_only_what_is_large() {
        let each = |estimated_edges, workers| {
            Listed {
                path: String::new(),
                fingerprint: Fingerprint::default(),
                prepared: None,
                reading: Box::default(),
                estimated_edges,
            }
            .partitions(workers)
                / workers
        };
        assert_eq!([16, 256, 512, 1000, 2000].map(|workers| each(268_000_000, workers)), [16, 16, 8, 4, 4]);
        assert_eq!(each(60_000_000_000, 800), 72);
    }
}
