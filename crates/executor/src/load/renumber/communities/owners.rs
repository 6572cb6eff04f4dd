//! Gives each vertex one section as its *owner*, which gives it its id, and tells that id to the other sections that name it.
//!
//! A page is owned by the section that has its links. Any other vertex, such as a dangling page, is owned by a
//! section that has about the most links to it, and follows the first community there that does. The name's home decides that and passes the id on.
//! A section sends each name to its home once. Both keep the order of that list, so all answers travel by position.

use lockstep_engine::{Error, PageBuffer, Result};

use super::lists::{Lists, OpenLists};
use super::section::Names;
use crate::all_to_all::{AllToAll, Kept, Outbox, RecordBatches, Stop, hash, reading_ahead};
use crate::load::renumber::index::{Index, group_by_number};

/// The flags of a list travel in numbers of so many bits.
const WORD_BITS: usize = 8;
/// A section's claim on a name has one of so many *tiers*. The best is for its own pages, and the others go by its links to the name.
const TIERS: usize = 4;

/// A section that has told the homes its names.
pub struct Claimant {
    section: usize,
    names: Kept<u64>,
    communities: Kept<[u32; 2]>,
    /// These list the numbers of the names at each home.
    lists: Lists,
}

/// The outcome for one section.
pub struct Numbered {
    /// It owns a run of ids from this one on.
    pub first_id: u64,
    /// These are the names of the vertices in that run.
    pub names: Kept<u64>,
    /// This has the id of each of the section's numbers.
    pub ids: Kept<u64>,
}

/// The lists between one home and the sections, or one section and the homes, divided by whether the section owns the name.
struct Divided {
    owned: Lists,
    foreign: Lists,
    /// The entries are below this.
    numbers: usize,
}

/// Sends each home the names that it has, by tier. A second column says where each tier but the last ends.
pub fn claim(
    all_to_all: &AllToAll,
    section: usize,
    Names { all, links, communities }: Names,
    outbox: &mut Outbox<2>,
) -> Result<Claimant, Stop> {
    all_to_all.admit(all.len() as u64 * 12)?;
    let pages = communities.last().map_or(0, |&[pages, _]| pages as usize);
    let tier = |number: usize| {
        if number < pages { 0 } else { 1 + usize::from(links[number] < 4) + usize::from(links[number] < 2) }
    };
    let keys = Vec::from_iter(
        (0..all.len()).map(|number| (all_to_all.home_of(all[number]) * TIERS + tier(number)) as u32),
    );
    let (order, bounds) = group_by_number(&keys, all_to_all.homes() * TIERS);
    let (mut lists, mut column) = (OpenLists::new(all_to_all, all.len()), Vec::new());
    outbox.set_label(section as u64)?;
    let homes = all_to_all.homes_in_turn().map(|home| (home, &bounds[home * TIERS..][..=TIERS]));
    for (home, ends) in homes.filter(|(_, ends)| ends[0] < ends[TIERS]) {
        let list = &order[ends[0] as usize..ends[TIERS] as usize];
        column.clear();
        column.extend(list.iter().map(|&number| all[number as usize]));
        let ends: [u64; TIERS - 1] = std::array::from_fn(|tier| (ends[tier + 1] - ends[0]).into());
        outbox.send_columns(home, [&column, &ends])?;
        lists.set(home, list.iter().map(|&number| (number, true)))?;
    }
    let (names, communities) = (all_to_all.keep(all), all_to_all.keep(communities));
    Ok(Claimant { section, names, communities, lists: lists.close(all_to_all) })
}

/// Settles the `claims` that this member's homes have received, and numbers the vertices of its sections.
pub fn settle(
    all_to_all: &AllToAll,
    claimants: Vec<Claimant>,
    claims: Vec<RecordBatches<2>>,
) -> Result<Vec<Numbered>, Stop> {
    let claims = reading_ahead(claims, RecordBatches::read_ahead);
    let claimants = reading_ahead(claimants, |claimant| {
        claimant.names.read_ahead();
        claimant.lists.read_ahead();
    });
    let verdicts = all_to_all.step(all_to_all.own.iter().zip(claims), |(&home, claims), outbox| {
        decide(all_to_all, home, claims, outbox)
    })?;
    let places = all_to_all.step(claimants.zip(verdicts.delivered), |(claimant, verdicts), outbox| {
        claimant.line_up(all_to_all, verdicts, outbox)
    })?;

    let own =
        Vec::from_iter(all_to_all.own.iter().zip(&places.results).map(|(&section, it)| (section, it.count)));
    let mut first_ids = vec![0; all_to_all.homes() + 1];
    for (section, count) in all_to_all.mesh.all_gather(own)?.concat() {
        *first_ids.get_mut(section + 1).ok_or_else(Error::malformed_frame)? = count;
    }
    (1..first_ids.len()).for_each(|section| first_ids[section] += first_ids[section - 1]);

    let homes = all_to_all.own.iter().zip(verdicts.results).zip(places.delivered);
    let answers = all_to_all.step(homes, |((&home, lists), places), outbox| {
        all_to_all.admit(lists.numbers as u64 * 8)?;
        all_to_all.note_edges(lists.numbers);
        let mut ids = vec![0; lists.numbers];
        lists.owned.receive(all_to_all, &places, &mut ids, |section, place| first_ids[section] + place)?;
        lists.foreign.send(all_to_all, home, |number| ids[number], outbox)
    })?;
    let sections = all_to_all.own.iter().zip(places.results).zip(answers.delivered);
    all_to_all.map(sections, |((&section, LinedUp { names, places, foreign, .. }), answers)| {
        all_to_all.admit(3 * places.reading_bytes())?;
        let first_id = first_ids[section];
        let mut ids = Vec::from_iter(places.into_vec()?.iter().map(|&place| first_id + u64::from(place)));
        all_to_all.note_edges(ids.len());
        foreign.receive(all_to_all, &answers, &mut ids, |_, id| id)?;
        Ok(Numbered { first_id, names, ids: all_to_all.keep(ids) })
    })
}

/// Tells each section which of the names that it has sent to this `home` it owns.
fn decide(
    all_to_all: &AllToAll,
    home: usize,
    claims: RecordBatches<2>,
    outbox: &mut Outbox<1>,
) -> Result<Divided, Stop> {
    let count = i32::try_from(claims.records()).map_err(|_| Stop::NoRoom)? as usize;
    all_to_all.admit(count as u64 * 24)?;
    all_to_all.note_edges(3 * count);
    let (mut index, mut lists) = (Index::default(), OpenLists::new(all_to_all, count));
    index.reserve(all_to_all, count / 3)?;
    // The least claim on a name wins. It has the tier, whether it may be stray, a random part and the section.
    let (mut best, mut numbers) = (Vec::<u64>::new(), Vec::new());
    claims.for_each_batch(|section, [names, ends]| {
        let section = section as usize;
        let ends: [u64; TIERS - 1] = ends[..].try_into().map_err(|_| Error::malformed_frame())?;
        index.add(all_to_all, names, &mut numbers)?;
        best.resize(index.ids().len(), u64::MAX);
        // Stray runs are in the section of their target's home, which says nothing of where that belongs.
        let is_stray = u64::from(section == home);
        for ((nth, &name), &number) in (0..).zip(names).zip(&numbers) {
            let tier = ends.iter().map(|&end| u64::from(nth >= end)).sum::<u64>();
            let priority = tier << 62 | is_stray << 61 | hash(name, section as u64) >> 35 << 32;
            best[number as usize] = best[number as usize].min(priority | section as u64);
        }
        Ok::<_, Stop>(lists.set(section, numbers.iter().map(|&number| (number, true)))?)
    })?;
    drop((claims, index));

    let (mut dividing, mut words) = (Dividing::new(all_to_all), Vec::new());
    outbox.set_label(home as u64)?;
    for (section, list) in lists.view().iter() {
        let word = |numbers: &[u32]| {
            let is_owned = |&number: &u32| best[number as usize] as u32 as usize == section;
            numbers.iter().rev().fold(0, |word, number| word << 1 | u64::from(is_owned(number)))
        };
        words.clear();
        words.extend(list.chunks(WORD_BITS).map(word));
        outbox.send_columns(section, [&words])?;
        dividing.add(section, list, &words)?;
    }
    Ok(dividing.close(all_to_all, best.len()))
}

/// A section that has put the vertices that it owns in order.
struct LinedUp {
    count: u64,
    names: Kept<u64>,
    /// This has the place in that order of each number that it owns.
    places: Kept<u32>,
    foreign: Lists,
}

impl Claimant {
    /// Puts the vertices in order that the section owns by the `verdicts`, and tells their homes their places.
    fn line_up(
        self,
        all_to_all: &AllToAll,
        verdicts: RecordBatches<1>,
        outbox: &mut Outbox<1>,
    ) -> Result<LinedUp, Stop> {
        all_to_all.admit(self.names.reading_bytes() + verdicts.records() * WORD_BITS as u64 * 20)?;
        let [a, b, c] = &mut <[PageBuffer; 3]>::default();
        let (names, lists, communities) =
            (self.names.read(a)?, self.lists.open(all_to_all, b)?, self.communities.read(c)?);
        all_to_all.note_edges(2 * names.len());
        let mut dividing = Dividing::new(all_to_all);
        verdicts.for_each_batch(|home, [words]| dividing.add(home as usize, lists.of(home)?, words))?;
        let mut is_owned = vec![false; names.len()];
        dividing.owned.entries.iter().for_each(|&number| is_owned[number as usize] = true);

        let pages = communities.last().map_or(0, |&[pages, _]| pages);
        let (mut order, mut starts) = (Vec::with_capacity(dividing.owned.entries.len()), [0, pages]);
        for &ends in communities {
            order.extend((starts[0]..ends[0]).filter(|&number| is_owned[number as usize]));
            let others = order.len();
            order.extend((starts[1]..ends[1]).filter(|&number| is_owned[number as usize]));
            order[others..].sort_unstable_by_key(|&number| names[number as usize]);
            starts = ends;
        }
        let mut places = vec![0u32; names.len()];
        (0..).zip(&order).for_each(|(place, &number)| places[number as usize] = place);
        let Divided { owned, foreign, .. } = dividing.close(all_to_all, names.len());
        owned.send(all_to_all, self.section, |number| places[number].into(), outbox)?;
        let names = all_to_all.keep(order.iter().map(|&number| names[number as usize]).collect());
        Ok(LinedUp { count: order.len() as u64, names, places: all_to_all.keep(places), foreign })
    }
}

struct Dividing {
    owned: OpenLists,
    foreign: OpenLists,
}

impl Dividing {
    fn new(all_to_all: &AllToAll) -> Dividing {
        Dividing { owned: OpenLists::new(all_to_all, 0), foreign: OpenLists::new(all_to_all, 0) }
    }

    /// The `words` have a flag for each entry of the `list` for the `other` end, which is set if the section owns it.
    fn add(&mut self, other: usize, list: &[u32], words: &[u64]) -> Result<()> {
        if words.len() != list.len().div_ceil(WORD_BITS) {
            return Err(Error::malformed_frame());
        }
        let flagged = list
            .iter()
            .enumerate()
            .map(|(nth, &entry)| (entry, words[nth / WORD_BITS] >> (nth % WORD_BITS) & 1 == 1));
        self.owned.set(other, flagged.clone())?;
        self.foreign.set(other, flagged.map(|(entry, is_owned)| (entry, !is_owned)))
    }

    fn close(self, all_to_all: &AllToAll, numbers: usize) -> Divided {
        Divided { owned: self.owned.close(all_to_all), foreign: self.foreign.close(all_to_all), numbers }
    }
}
