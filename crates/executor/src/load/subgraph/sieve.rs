//! Tells the reader of each split which vertices `--within` and `--without` leave.
//!
//! The tables are partitioned by a hash of their ids. Each reader goes through its splits beforehand, and asks the homes of
//! their ids. Only a table that takes less memory and traffic than those questions goes to every member instead.
//!
//! Invariant: both ways leave the same chunks. So they may differ from one attempt to the next, and the spools stay valid.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_engine::{Error, PageBuffer, Result};
use lockstep_formats::IdType;
use lockstep_protocol::{Rank, VertexTable};
use parking_lot::Mutex;

use super::key_set::{Key, KeySet, Outline, key_of};
use super::questions::{Answers, ask_homes, in_steps};
use crate::all_to_all::{AllToAll, Kept, Outbox, RecordBatches, Stop, hash};
use crate::load::tables::{Rows, TableFiles};
use crate::storage::failure;
use crate::strings::Table;

/// A table's copy takes at most one part in this many of any member's free memory, and never more than this.
const COPY_SHARE_OF_FREE: u64 = 8;
const MOST_COPIED_BYTES: u64 = 128 << 20;
/// So many ids are copied even if a member has fewer edges.
const ALWAYS_COPIED_IDS: u64 = 1 << 16;
/// The lists are held so many times over while they are gathered.
const GATHERING_COPIES: u64 = 3;
/// A reader remembers this many of the ids that it has asked for lately, in a direct-mapped cache.
const RECENT_IDS: usize = 1 << 16;

/// Which vertices stay, among those of some splits.
pub struct Verdict {
    listed: KeySet,
    keeps_listed: bool,
}

impl Verdict {
    #[inline(always)]
    pub fn keeps(&self, id: u64) -> bool {
        self.listed.contains([id, 0]) == self.keeps_listed
    }

    pub fn keeps_string(&self, id: &[u8]) -> bool {
        self.listed.contains(key_of(id)) == self.keeps_listed
    }
}

/// Is handed all ids of a split, in any order and with any repeats.
pub struct Ask<'a, 'b> {
    outbox: &'a mut Outbox<'b, 2>,
    recent: Vec<u64>,
}

impl Ask<'_, '_> {
    pub fn numbers(&mut self, ids: &[u64]) -> Result<()> {
        for &id in ids {
            if std::mem::replace(&mut self.recent[id as usize % RECENT_IDS], id) != id {
                self.outbox.send([id, 0])?;
            }
        }
        Ok(())
    }

    pub fn strings(&mut self, table: Table) -> Result<()> {
        send_strings(table, self.outbox)
    }
}

fn send_strings(table: Table, outbox: &mut Outbox<2>) -> Result<()> {
    let strings = table.into_sorted().strings;
    let mut cursor = strings.cursor();
    (0..strings.len()).try_for_each(|place| outbox.send(key_of(cursor.get(place))))
}

#[derive(Default)]
pub struct Sieve {
    for_all: Option<Arc<Verdict>>,
    /// The ids that are left out of each split. They last as long as the spools, so that a recovery asks only for new splits.
    by_split: Mutex<BTreeMap<usize, Option<Arc<Answers>>>>,
    /// This is a hash of the tables' ids, once they have been read.
    digest: Option<u64>,
    /// These are the tables' ids that are negative, or 2^63 or more: one of each kind, with its table's URL.
    extremes: Vec<(String, i128)>,
}

impl Sieve {
    /// Finds the verdicts on some `splits`, whose ids `read` gives. The graph has about so many `edges`. All members call this
    /// together.
    pub fn prepare_for(
        &mut self,
        files: TableFiles,
        (splits, edges): (&[usize], u64),
        read: impl Fn(usize, &mut Ask) -> Result<()> + Sync,
    ) -> Result<()> {
        self.for_all = None;
        let (mesh, budget) = (&files.assignment.mesh, files.budget);
        let keeps_listed = files.job.spec.input.within.is_some();
        in_steps(files.assignment, budget, |all_to_all| {
            let shares = self.read_tables(all_to_all, files)?;
            let own = shares.iter().fold((Outline::EMPTY, 0, 0, budget.free_bytes()), |all, share| {
                (
                    all.0.merge(share.outline),
                    all.1 + share.list_bytes,
                    share.digest.wrapping_add(all.2),
                    all.3,
                )
            });
            let (outline, list_bytes, digest, free_bytes) = mesh
                .all_reduce(own, |a, b| (a.0.merge(b.0), a.1 + b.1, a.2.wrapping_add(b.2), a.3.min(b.3)))?;
            if *self.digest.get_or_insert(digest) != digest {
                return Err(Error::input_changed().into());
            }
            let copy_bytes = outline.set_bytes() + GATHERING_COPIES * list_bytes;
            let is_small = outline.count <= ALWAYS_COPIED_IDS.max(edges / mesh.members() as u64)
                && copy_bytes <= MOST_COPIED_BYTES.min(free_bytes / COPY_SHARE_OF_FREE);
            if mesh.rank() == Rank(0) {
                tracing::debug!(ids = outline.count, is_copied = is_small, "the subgraph's ids are known");
            }
            if is_small {
                let mut list = Vec::new();
                for share in shares {
                    KeySet::encode(&share.keys.into_vec()?, &mut list);
                }
                let lists = mesh.all_gather(list)?;
                let listed = KeySet::decode(outline, lists.iter().map(Vec::as_slice));
                let listed = listed.ok_or_else(Error::malformed_frame)?;
                self.for_all = Some(Arc::new(Verdict { listed, keeps_listed }));
                return Ok(());
            }
            let by_split = self.by_split.get_mut();
            let unknown = Vec::from_iter(splits.iter().copied().filter(|it| !by_split.contains_key(it)));
            let ask = |split, outbox: &mut Outbox<2>| {
                // No id is in its own place to begin with.
                read(split, &mut Ask { outbox, recent: (1..=RECENT_IDS as u64).collect() })
            };
            let answers = ask_homes(all_to_all, budget, &unknown, ask, |nth, questions, reply| {
                let Share { keys, outline, .. } = &shares[nth];
                all_to_all.admit(keys.reading_bytes() + outline.set_bytes())?;
                let listed = KeySet::of(keys.read(&mut PageBuffer::default())?);
                Ok(questions.for_each(|label, key| match listed.contains(key) == keeps_listed {
                    true => Ok(()),
                    false => reply(label, key),
                })?)
            })?;
            by_split.extend(answers.into_iter().map(|(split, answers)| (split, answers.map(Arc::new))));
            Ok(())
        })
    }

    /// Returns the ids of each of this member's homes: those that stay if the job has `--within`, and else those that go.
    fn read_tables(&mut self, all_to_all: &AllToAll, files: TableFiles) -> Result<Vec<Share>, Stop> {
        let mut extremes = Vec::new();
        let mut read = |table| -> Result<Option<Vec<RecordBatches<2>>>, Stop> {
            let Some(rows) = Rows::open(files, table, None)? else { return Ok(None) };
            let homed = all_to_all.step(rows.own_splits(), |split, outbox| {
                Ok(match files.job.spec.input.ids.are_strings() {
                    true => send_strings(rows.read_strings(split)?.0, outbox),
                    false => rows.read(split, &mut |[id, ..]| outbox.send([id, 0])).map(drop),
                }?)
            })?;
            all_to_all.map(rows.own_splits(), |split| Ok(rows.check_unchanged(split)?))?;
            extremes.extend(rows.extreme_ids().map(|id| (rows.rules.url.clone(), id)));
            Ok(Some(homed.delivered))
        };
        let (listed, excepted) = match (read(VertexTable::Within)?, read(VertexTable::Without)?) {
            (Some(within), without) => (within, without),
            (None, without) => (without.expect("a job with a sieve has one of the tables"), None),
        };
        self.extremes = extremes;
        let mut excepted = excepted.into_iter().flatten();
        let homes = Vec::from_iter(listed.into_iter().map(|it| (it, excepted.next().unwrap_or_default())));
        all_to_all.map(homes, |(listed, excepted)| {
            all_to_all.admit((3 * listed.records() + excepted.records()) * size_of::<Key>() as u64)?;
            let (mut keys, excepted, mut list) = (listed.sorted()?, excepted.sorted()?, Vec::new());
            keys.dedup();
            keys.retain(|key| excepted.binary_search(key).is_err());
            KeySet::encode(&keys, &mut list);
            Ok(Share {
                outline: Outline::of(&keys),
                list_bytes: list.len() as u64,
                digest: keys.iter().fold(0, |sum, &[head, tail]| hash(head, tail | 1).wrapping_add(sum)),
                keys: all_to_all.keep(keys),
            })
        })
    }

    /// Whether a member can read any split, and not only those that it has prepared for.
    pub fn serves_any_split(&self) -> bool {
        self.for_all.is_some()
    }

    pub fn verdict_on(&self, split: usize) -> Result<Arc<Verdict>> {
        if let Some(verdict) = &self.for_all {
            return Ok(verdict.clone());
        }
        let answers = self.by_split.lock().get(&split).cloned();
        let listed = match answers.ok_or_else(|| Error::broken(format!("split {split} has no verdict")))? {
            None => KeySet::of(&[]),
            Some(answers) => {
                let mut buffer = PageBuffer::default();
                // If scratch has spoilt the page, the next attempt asks again.
                let list = answers
                    .page
                    .read(&mut buffer)
                    .inspect_err(|_| _ = self.by_split.lock().remove(&split))?;
                KeySet::decode(answers.outline, [list]).expect("it was encoded here")
            }
        };
        Ok(Arc::new(Verdict { listed, keeps_listed: false }))
    }

    pub fn digest(&self) -> u64 {
        self.digest.expect("the tables are read before any split is")
    }

    /// Fails if an id of the tables could have been taken for another of a graph with such `ids`.
    pub fn check_against(&self, ids: IdType) -> Result<()> {
        self.extremes
            .iter()
            .try_for_each(|(url, id)| ids.id_in(url, *id).map(drop).map_err(failure::of_input))
    }

    /// Frees the copy of the tables, until the next [preparation](Self::prepare_for).
    pub fn drop_copy(&mut self) {
        self.for_all = None;
    }

    pub fn forget_splits(&mut self) {
        self.by_split.get_mut().clear();
    }
}

/// The ids of one home.
struct Share {
    keys: Kept<Key>,
    outline: Outline,
    list_bytes: u64,
    digest: u64,
}
