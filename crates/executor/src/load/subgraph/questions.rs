//! A distributed semi-join. The readers of splits send questions to their homes, and hear only what is to be left out.

use std::collections::BTreeMap;

use lockstep_engine::{Error, Page, PageKind, Result};

use super::key_set::{Key, KeySet, Outline};
use crate::all_to_all::{AllToAll, Outbox, RecordBatches, Stop};
use crate::member::Assignment;
use crate::memory::{self, Asker, Budget};

/// What has come back for one split. The page has its keys in ascending order, as [`KeySet::encode`] writes them.
pub struct Answers {
    pub outline: Outline,
    pub page: Page,
}

/// Takes the label of a question's batch, and the answer.
pub type Reply<'a> = &'a mut dyn FnMut(u64, Key) -> Result<()>;

/// Runs some steps of which all that waits is in pages. All members call this together.
pub fn in_steps<T>(
    assignment: &Assignment,
    budget: &Budget,
    steps: impl FnOnce(&AllToAll) -> Result<T, Stop>,
) -> Result<T> {
    let asker = Asker::new(budget, assignment);
    let has_room = |bytes| asker.has_room(bytes);
    let all_to_all = AllToAll::new(&assignment.mesh, &assignment.plan.owners, &has_room, &|_| {});
    let page_bytes = budget.page_bytes(all_to_all.own.len());
    let outcome = steps(&all_to_all.paged_by(Some(budget.pager), page_bytes));
    memory::free_eagerly();
    outcome.map_err(|stop| match stop {
        Stop::Failed(error) => error,
        Stop::NoRoom => asker.give_up(),
    })
}

/// `ask` sends the questions of each of the `splits`, and `answer` is given all that have come to the nth home of this
/// member. The labels of their batches ascend with the splits. A split without answers is `None`.
pub fn ask_homes<const K: usize>(
    all_to_all: &AllToAll,
    budget: &Budget,
    splits: &[usize],
    ask: impl Fn(usize, &mut Outbox<K>) -> Result<()> + Sync,
    answer: impl Fn(usize, RecordBatches<K>, Reply) -> Result<(), Stop> + Sync,
) -> Result<BTreeMap<usize, Option<Answers>>, Stop> {
    let homes = all_to_all.homes() as u64;
    let questions =
        all_to_all.step(splits.iter().zip(all_to_all.own.iter().cycle()), |(&split, &home), outbox| {
            outbox.set_label(split as u64 * homes + home as u64)?;
            Ok(ask(split, outbox)?)
        })?;
    let answers =
        all_to_all.step(questions.delivered.into_iter().enumerate(), |(nth, questions), outbox| {
            answer(nth, questions, &mut |label, [head, tail]| {
                outbox.send_to((label % homes) as usize, [label / homes, head, tail])
            })
        })?;
    let by_home = all_to_all.map(answers.delivered, |answers| {
        all_to_all.admit(2 * answers.records() * size_of::<[u64; 3]>() as u64)?;
        let (mut answers, mut by_split) = (answers.sorted()?, Vec::new());
        answers.dedup();
        for of_split in answers.chunk_by(|one, next| one[0] == next[0]) {
            let keys = Vec::from_iter(of_split.iter().map(|&[_, head, tail]| [head, tail]));
            let mut list = Vec::new();
            KeySet::encode(&keys, &mut list);
            let page = budget.pager.keep(PageKind::Temporary, list)?;
            by_split.push((of_split[0][0] as usize, Answers { outline: Outline::of(&keys), page }));
        }
        Ok(by_split)
    })?;
    let mut by_split = BTreeMap::from_iter(splits.iter().map(|&split| (split, None)));
    for (split, answers) in by_home.into_iter().flatten() {
        *by_split.get_mut(&split).ok_or_else(Error::malformed_frame)? = Some(answers);
    }
    Ok(by_split)
}
