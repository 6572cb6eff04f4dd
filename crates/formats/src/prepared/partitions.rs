//! Reads a prepared graph's partitions as they are.

use lockstep_graph::Partition;
use lockstep_protocol::{InputWeights, PartitionId};
use lockstep_store::Store;

use super::manifest::Holds;
use super::{BODY_KEY, Bundles, Folder, StringReader, earlier};
use crate::Result;
use crate::listing::find;

/// Reads some partitions, from any number of threads. Each `buffer` is working memory.
pub struct PartitionReader<'a> {
    folder: &'a Folder,
    store: Store,
    bundles: Bundles,
    strings: StringReader<'a>,
}

/// The keys of a partition, and of its weights.
pub(super) fn keys(PartitionId(id): PartitionId) -> [u64; 2] {
    [2 * u64::from(id), 2 * u64::from(id) + 1]
}

impl<'a> PartitionReader<'a> {
    /// Opens only the files that hold any of the `wanted`, which ascend.
    pub fn open(folder: &'a Folder, wanted: &[PartitionId]) -> Result<Self> {
        let held = |holds: &'a Holds| if let Holds::Partitions(held) = holds { &held[..] } else { &[] };
        let (store, bundles) = (find::open(&folder.set.root)?, folder.open_each(wanted, held)?);
        if !wanted.iter().all(|id| bundles.contains_key(id)) {
            return Err(folder.malformed("the list of partitions"));
        }
        Ok(PartitionReader { folder, store, bundles, strings: StringReader::open(folder, wanted)? })
    }

    pub fn is_remote(&self) -> bool {
        !self.store.is_local()
    }

    pub fn survey<T>(&self, decode: impl FnOnce(&[u8]) -> Option<T>) -> Result<T> {
        let (folder, mut bytes) = (self.folder, Vec::new());
        let malformed = || folder.malformed("the survey");
        let file = folder.manifest.files.iter().find(|it| it.holds == Holds::Survey).ok_or_else(malformed)?;
        let bundle = folder.open(&self.store, file)?;
        bundle.read_piece(BODY_KEY, &mut bytes).map_err(|error| folder.failure(error))?;
        earlier::survey(folder.format, bytes).and_then(|bytes| decode(&bytes)).ok_or_else(malformed)
    }

    /// What [`Self::read`] reads. Without weights, that is about what the partition takes in memory.
    pub fn bytes(&self, id: PartitionId, with_weights: bool) -> u64 {
        let [unweighted, weights] = keys(id).map(|key| self.bundles[&id].bytes(key));
        unweighted + weights * u64::from(with_weights) + self.string_bytes(id)
    }

    /// This much of [`Self::bytes`] is string ids.
    pub fn string_bytes(&self, id: PartitionId) -> u64 {
        self.strings.bytes(id)
    }

    pub fn read(&self, id: PartitionId, with_weights: bool, buffer: &mut Vec<u8>) -> Result<Partition> {
        let (folder, [unweighted, weights]) = (self.folder, keys(id));
        let read =
            |key, into: &mut _| self.bundles[&id].read_piece(key, into).map_err(|it| folder.failure(it));
        let malformed = || folder.malformed(&format!("partition {id}"));
        read(unweighted, buffer)?;
        let mut partition = Partition::take_unweighted(&mut &buffer[..]).ok_or_else(malformed)?;
        partition.strings = self.strings.read(id, buffer)?;
        match (with_weights, folder.graph().weights) {
            (false, _) => Ok(partition),
            (true, InputWeights::Absent) => Ok(partition.with_unit_weights()),
            (true, _) => {
                read(weights, buffer)?;
                partition.take_weights(&mut &buffer[..]).ok_or_else(malformed)
            }
        }
    }
}
