//! Tells the reader of each split which vertices `--within` and `--without` leave.
//!
//! The tables are partitioned by a hash of their ids. Each reader goes through its splits beforehand, and asks the homes of
//! their ids. Only a table that takes less memory and traffic than those questions goes to every member instead.
//!
//! Invariant: both ways leave the same chunks. So they may differ from one attempt to the next, and the spools stay valid.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lockstep_engine::{Error, PageBuffer, Result};
use lockstep_formats::IdType;
use lockstep_net::Mesh;
use lockstep_protocol::{ListedIds, Rank, SubgraphCounts, VertexTable};
use parking_lot::Mutex;

use super::key_set::{Key, KeySet, Outline, key_of};
use super::marks::Marks;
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
    listed: Arc<KeySet>,
    keeps_listed: bool,
    /// If every member has a copy of the tables, these are the ids of any `--without`, and those of them that it has met.
    without: Option<(Arc<KeySet>, Arc<Marks>)>,
}

impl Verdict {
    #[inline(always)]
    pub fn keeps(&self, id: u64) -> bool {
        self.keeps_key([id, 0])
    }

    pub fn keeps_string(&self, id: &[u8]) -> bool {
        self.keeps_key(key_of(id))
    }

    #[inline(always)]
    fn keeps_key(&self, key: Key) -> bool {
        let keeps = self.listed.contains(key) == self.keeps_listed;
        if !keeps && let Some((without, met)) = &self.without {
            met.note(without, key);
        }
        keeps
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
    /// This has the sizes of the tables.
    counts: SubgraphCounts,
    /// The marks last as long as the spools, and so cover every split that was read with a copy.
    met: Option<Arc<Marks>>,
    /// The homes have found so many vertices in `--without`, when they were asked about all splits.
    met_by_homes: Option<u64>,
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
        let input = &files.job.spec.input;
        let (keeps_listed, has_without) = (input.within.is_some(), input.without.is_some());
        in_steps(files.assignment, budget, |all_to_all| {
            let shares = self.read_tables(all_to_all, files)?;
            let own = shares.iter().fold(Totals::NONE, |all, share| all.merge(share.totals));
            let (all, free_bytes, met_by_homes) = mesh
                .all_reduce((own, budget.free_bytes(), self.met_by_homes), |a, b| {
                    (a.0.merge(b.0), a.1.min(b.1), a.2.or(b.2))
                })?;
            if *self.digest.get_or_insert(all.digest) != all.digest {
                return Err(Error::input_changed().into());
            }
            let (outline, has_both) = (all.listed, keeps_listed && has_without);
            let with_ids = |ids| ListedIds { ids, vertices: 0 };
            self.met_by_homes = met_by_homes;
            self.counts = SubgraphCounts {
                within: keeps_listed.then(|| with_ids(all.first_table_ids)),
                without: has_without
                    .then(|| with_ids(if has_both { all.excepted.count } else { outline.count })),
            };
            let excepted_bytes = if has_both { all.excepted.set_bytes() } else { 0 };
            let copy_bytes = outline.set_bytes() + excepted_bytes + GATHERING_COPIES * all.list_bytes;
            let is_small = outline.count + all.excepted.count
                <= ALWAYS_COPIED_IDS.max(edges / mesh.members() as u64)
                && copy_bytes <= MOST_COPIED_BYTES.min(free_bytes / COPY_SHARE_OF_FREE);
            if mesh.rank() == Rank(0) {
                tracing::debug!(ids = outline.count, is_copied = is_small, "the subgraph's ids are known");
            }
            if is_small {
                let (keys, excepted): (Vec<_>, Vec<_>) =
                    shares.into_iter().map(|it| (it.keys, it.excepted)).unzip();
                let listed = copy_for_all(mesh, outline, keys)?;
                let without = match has_both {
                    true => Some(copy_for_all(mesh, all.excepted, excepted)?),
                    false => has_without.then(|| listed.clone()),
                };
                let without = without.map(|set| {
                    (set.clone(), self.met.get_or_insert_with(|| Marks::for_set(&set).into()).clone())
                });
                self.for_all = Some(Arc::new(Verdict { listed, keeps_listed, without }));
                return Ok(());
            }
            let by_split = self.by_split.get_mut();
            let unknown = Vec::from_iter(splits.iter().copied().filter(|it| !by_split.contains_key(it)));
            let ask = |split, outbox: &mut Outbox<2>| {
                // No id is in its own place to begin with.
                read(split, &mut Ask { outbox, recent: (1..=RECENT_IDS as u64).collect() })
            };
            let met_here = AtomicU64::new(0);
            let answers = ask_homes(all_to_all, budget, &unknown, ask, |nth, questions, reply| {
                let Share { keys, excepted, totals } = &shares[nth];
                let set_bytes = totals.listed.set_bytes() + totals.excepted.set_bytes();
                all_to_all.admit(keys.reading_bytes() + excepted.reading_bytes() + set_bytes)?;
                let listed = KeySet::of(keys.read(&mut PageBuffer::default())?);
                let excepted = KeySet::of(excepted.read(&mut PageBuffer::default())?);
                let without = if keeps_listed { &excepted } else { &listed };
                let met = Marks::for_set(without);
                questions.for_each(|label, key| {
                    if listed.contains(key) == keeps_listed {
                        return Ok(());
                    }
                    met.note(without, key);
                    reply(label, key)
                })?;
                met_here.fetch_add(met.count(), Relaxed);
                Ok(())
            })?;
            // A member keeps answers only once it knows this count, so without it all splits have just been asked about.
            if self.met_by_homes.is_none() {
                self.met_by_homes = Some(mesh.all_reduce(met_here.into_inner(), |a, b| a + b)?);
            }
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
            all_to_all.admit(3 * (listed.records() + excepted.records()) * size_of::<Key>() as u64)?;
            let (mut keys, mut excepted, mut list) = (listed.sorted()?, excepted.sorted()?, Vec::new());
            keys.dedup();
            excepted.dedup();
            let first_table_ids = keys.len() as u64;
            keys.retain(|key| excepted.binary_search(key).is_err());
            [&keys, &excepted].into_iter().for_each(|keys| KeySet::encode(keys, &mut list));
            let digest_of = |keys: &[Key]| {
                keys.iter().fold(0, |sum, &[head, tail]| hash(head, tail | 1).wrapping_add(sum))
            };
            let totals = Totals {
                listed: Outline::of(&keys),
                excepted: Outline::of(&excepted),
                first_table_ids,
                list_bytes: list.len() as u64,
                digest: digest_of(&keys).wrapping_sub(digest_of(&excepted)),
            };
            Ok(Share { totals, keys: all_to_all.keep(keys), excepted: all_to_all.keep(excepted) })
        })
    }

    /// Returns the sizes of the tables, and how many ids of `--without` were vertices. All members call this together, once each
    /// has read its splits.
    pub fn counts(&self, mesh: &Mesh) -> Result<SubgraphCounts> {
        let Some(ListedIds { ids, .. }) = self.counts.without else { return Ok(self.counts) };
        let count_marks =
            || self.met.as_ref().expect("it has the copy or the homes' count").count_of_all(mesh);
        let vertices = self.met_by_homes.map_or_else(count_marks, Ok)?;
        Ok(SubgraphCounts { without: Some(ListedIds { ids, vertices }), ..self.counts })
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
        Ok(Arc::new(Verdict { listed: listed.into(), keeps_listed: false, without: None }))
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

/// Gathers the `keys` of all homes, whose `outline` is known. All members call this together.
fn copy_for_all(mesh: &Mesh, outline: Outline, keys: Vec<Kept<Key>>) -> Result<Arc<KeySet>> {
    let mut list = Vec::new();
    for keys in keys {
        KeySet::encode(&keys.into_vec()?, &mut list);
    }
    let lists = mesh.all_gather(list)?;
    KeySet::decode(outline, lists.iter().map(Vec::as_slice)).map(Arc::new).ok_or_else(Error::malformed_frame)
}

/// The ids of one home.
struct Share {
    keys: Kept<Key>,
    /// These are the ids of `--without`, if the job has `--within` too.
    excepted: Kept<Key>,
    totals: Totals,
}

/// What is known of the ids of some homes.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
struct Totals {
    listed: Outline,
    excepted: Outline,
    /// So many were listed before the exceptions were made.
    first_table_ids: u64,
    list_bytes: u64,
    digest: u64,
}

impl Totals {
    const NONE: Totals = Totals {
        listed: Outline::EMPTY,
        excepted: Outline::EMPTY,
        first_table_ids: 0,
        list_bytes: 0,
        digest: 0,
    };

    fn merge(self, other: Totals) -> Totals {
        Totals {
            listed: self.listed.merge(other.listed),
            excepted: self.excepted.merge(other.excepted),
            first_table_ids: self.first_table_ids + other.first_table_ids,
            list_bytes: self.list_bytes + other.list_bytes,
            digest: self.digest.wrapping_add(other.digest),
        }
    }
}
