//! A snapshot that is kept in memory.

use std::collections::BTreeMap;

use lockstep_net::Mesh;
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;

use crate::snapshot::chain_for;
use crate::{Computation, Plan, Result};

#[derive(Clone)]
pub struct Snapshot {
    pub header: Vec<u8>,
    pub pieces: BTreeMap<PartitionId, Vec<Vec<u8>>>,
}

impl Snapshot {
    pub fn of(computation: &mut dyn Computation, mesh: &Mesh) -> Result<Snapshot> {
        let all = Mutex::new(BTreeMap::<_, Vec<_>>::new());
        let header = computation.save(mesh, &|partition, pieces| {
            all.lock().entry(partition).or_default().extend(pieces.iter().map(|piece| piece.to_vec()));
            Ok(())
        })?;
        Ok(Snapshot { header, pieces: all.into_inner() })
    }

    pub fn read(&self, partition: PartitionId, take: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        self.pieces[&partition].iter().try_for_each(|piece| take(piece))
    }

    /// Returns the same snapshot with the last block of each partition altered, and with checksums that fit.
    pub fn with_last_blocks(&self, plan: &Plan, alter: impl Fn(&mut Vec<u8>)) -> Snapshot {
        let mut forged = self.clone();
        for shard in &plan.shards {
            let ([mut reading, mut writing], pieces) =
                ([chain_for(shard); 2], forged.pieces.get_mut(&shard.id).unwrap());
            let last = pieces.len() - 2;
            for (nth, piece) in pieces.iter_mut().enumerate() {
                let mut plain = Vec::new();
                reading.take(&std::mem::take(piece), &mut plain).unwrap();
                if nth == last {
                    alter(&mut plain);
                }
                writing.put(&plain, piece);
            }
        }
        forged
    }
}
