//! The vertices that are an end of very many edges, found from a sample of the edges by hash.
//!
//! A *popular* vertex joins communities that have nothing else in common, and its edges would swamp any one home. So no label
//! travels along them, and its out-edges go to the homes of their targets.

use lockstep_engine::Error;

use super::fingerprints::Fingerprints;
use crate::all_to_all::{AllToAll, Stop, hash};
use crate::load::Share;
use crate::load::renumber::filter::Filter;

/// A vertex is popular if it is an end of more than this fraction of a partition's share of the edges.
const POPULAR_FRACTION: u64 = 64;
/// In that share, fewer partitions count as this many.
const LEAST_PARTITIONS: u64 = 256;
const LEAST_POPULAR_DEGREE: u64 = 256;
/// Edges are sampled so that a vertex that is just popular is an end of about this many.
const POPULAR_SAMPLES: u64 = 16;
/// So many of the sampled edges stand for each section, whose sizes then differ by about a tenth.
const SAMPLES_A_SECTION: u64 = 96;
const SAMPLE_SALT: u64 = 6;
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

/// There are at most about twice [`POPULAR_FRACTION`] for each partition, and every member knows them all.
pub struct Popular {
    filter: Filter,
    /// These ascend.
    names: Vec<u64>,
}

impl Popular {
    /// Also returns, by home, the fingerprints of the sources of a thinner sample of the edges.
    pub fn find(
        all_to_all: &AllToAll,
        fingerprints: Fingerprints,
        share: Share,
        edges: u64,
    ) -> Result<(Popular, Vec<Vec<u64>>), Stop> {
        let homes = all_to_all.homes() as u64;
        let degree = edges / homes.max(LEAST_PARTITIONS) / POPULAR_FRACTION;
        let threshold = u64::MAX / (degree.max(LEAST_POPULAR_DEGREE) / POPULAR_SAMPLES);
        let thinner = u64::MAX / (edges / homes / SAMPLES_A_SECTION).max(1);
        let ends = all_to_all.step(share.splits, |&split, outbox| {
            let mut send = |name, is_thinner: bool| {
                outbox.send_to(fingerprints.home_of(fingerprints.of(name)), [name, is_thinner.into()])
            };
            Ok((share.replay)(split, &mut |chunk| {
                all_to_all.note_edges(chunk.len());
                for (&source, &target) in chunk.sources.iter().zip(&chunk.targets) {
                    let lot = hash(source.wrapping_mul(ODD) ^ target, SAMPLE_SALT);
                    if lot <= threshold {
                        send(source, lot <= thinner)?;
                        send(target, false)?;
                    }
                }
                Ok::<_, Error>(())
            })?)
        })?;
        let homes = all_to_all.map(ends.delivered, |ends| {
            all_to_all.admit(ends.records() * 24)?;
            let (mut popular, mut sampled) = (Vec::new(), Vec::new());
            for same in ends.sorted()?.chunk_by(|a, b| a[0] == b[0]) {
                match same.len() as u64 >= POPULAR_SAMPLES {
                    true => popular.push(same[0][0]),
                    false => {
                        sampled.extend(same.iter().filter(|it| it[1] == 1).map(|it| fingerprints.of(it[0])))
                    }
                }
            }
            Ok((popular, sampled))
        })?;
        let (own, sampled): (Vec<_>, Vec<_>) = homes.into_iter().unzip();
        let mut names = all_to_all.mesh.all_gather(own.concat())?.concat();
        names.sort_unstable();
        Ok((Popular { filter: Filter::new(names.iter().copied()), names }, sampled))
    }

    /// See [`Filter::strike_out`]. The values of a few other `names` are struck out too.
    pub fn strike_out(&self, names: &[u64], values: &mut [u64]) {
        self.filter.strike_out(names, values);
    }

    #[inline]
    pub fn includes(&self, name: u64) -> bool {
        self.filter.may_hold(name) && self.names.binary_search(&name).is_ok()
    }
}
