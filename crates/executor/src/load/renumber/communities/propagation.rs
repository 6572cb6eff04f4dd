//! Label propagation: each vertex in turn takes the most frequent among its own label and its links' targets'.
//!
//! A vertex with links is a *voter*, and keeps those labels in a *ballot*. Its home *subscribes* to them, by sending each
//! target's home a sorted list of fingerprints. Both homes keep that list's order, so from then on a label travels by its
//! position, and only when it changes. A target without links, such as a dangling page, is a *sink*, and is in no ballot.
//!
//! What a home has for each link is needed only in its own turn, and may lie on scratch in between.
//!
//! Invariant: a place in a ballot is written at most once between two turns of its home, and a vote does not
//! depend on the order of the places. So the labels do not depend on the order in which anything arrives, and a sweep
//! needs nothing of the earlier ones but their labels (`marks.rs`).

use std::mem::take;

use lockstep_engine::PageBuffer;
use lockstep_graph::prefetch_past;

use super::ballots::{BLANK, Label, MOST_PLACES, count_votes, label_from};
use super::fingerprints::Fingerprints;
use super::links::{self, Chosen, Link, Queries, Runs};
use super::lists::{Lists, OpenLists, read_news, write_news};
use super::marks::Marks;
use crate::all_to_all::{AllToAll, Kept, Outbox, RecordBatches, Stop, reading_ahead};
use crate::load::renumber::index::Index;

/// In a sweep, every voter votes once.
const MOST_SWEEPS: u64 = 6;
/// Labels have settled once a sweep sends this many times less than the first labels took.
const SETTLED_RATIO: u64 = 10;
/// The homes vote in this many turns, so that a label can travel several links in a sweep.
const TURNS: usize = 16;
/// About so many labels are entered together. The one that comes so much later is prefetched for.
const WAITING_LABELS: usize = 1024;
const LABELS_AHEAD: usize = 32;

/// The state of label propagation at one home.
#[derive(Default)]
struct Electorate {
    home: usize,
    /// These are the voters', until the subscriptions have been matched with them.
    fingerprints: Kept<u64>,
    queries: Queries,
    /// Each voter's label before the first sweep.
    first_labels: Vec<Label>,
    /// The ballots lie between these in `places`.
    bounds: Vec<u32>,
    places: Kept<Label>,
    /// This has not yet been entered in the ballots.
    news: Vec<RecordBatches<1>>,
    /// These list the voter of each link that leads from here. They are dropped once there are ballots.
    sources: Lists,
    /// These list the place in a ballot of each link that leads from here to a voter.
    link_places: Lists,
    /// These list the target of each link that leads to a voter here.
    linked_voters: Lists,
}

/// Returns, by home, the label of each voter and the queries for them. `sampled` has some voters' fingerprints, by home.
pub fn run(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    links: Vec<Runs>,
    sampled: &[Vec<u64>],
    marks: &Marks,
) -> Result<Vec<(Vec<Label>, Queries)>, Stop> {
    let homes = all_to_all.own.iter().zip(reading_ahead(links, Runs::read_ahead)).zip(sampled);
    let subscriptions = all_to_all.step(homes, |((&home, links), sampled), outbox| {
        let mut chosen = links::choose(all_to_all, fingerprints, links, sampled)?;
        marks.enlist(all_to_all, home, &chosen.voters, &mut chosen.first_labels)?;
        Electorate::subscribe(all_to_all, fingerprints, home, chosen, outbox)
    })?;
    let mut homes = subscriptions.results;
    let lists = reading_ahead(subscriptions.delivered, RecordBatches::read_ahead);
    let first_labels = all_to_all.step(homes.iter_mut().zip(lists), |(home, lists), outbox| {
        home.enrol(all_to_all, fingerprints, lists, outbox)
    })?;
    let informed = reading_ahead(homes.iter_mut().zip(first_labels.delivered), |(home, news)| {
        home.sources.read_ahead();
        news.read_ahead();
    });
    all_to_all.map(informed, |(home, news)| home.make_ballots(all_to_all, news))?;

    for sweep in marks.sweeps_done..MOST_SWEEPS {
        if marks.is_due_before(sweep) {
            marks.make(all_to_all, sweep, &all_to_all.map(&homes, |home| home.labels(all_to_all))?)?;
        }
        // One order of ties for ever would let a few labels win everywhere.
        let (tie_salt, mut sent) = (label_from(!sweep), 0);
        for turn in 0..TURNS {
            let voting = homes.iter_mut().filter(|it| it.home % TURNS == turn);
            let voting = reading_ahead(voting, |home| home.read_ahead());
            let step = all_to_all.step(voting, |home, outbox| home.vote(all_to_all, tie_salt, outbox))?;
            homes.iter_mut().zip(step.delivered).for_each(|(home, news)| home.news.push(news));
            sent += step.records_sent;
        }
        tracing::debug!(sweep, sent, at_first = first_labels.records_sent, "propagated labels");
        if sent * SETTLED_RATIO <= first_labels.records_sent {
            break;
        }
    }

    let homes = reading_ahead(homes, |home| home.places.read_ahead());
    all_to_all.map(homes, |home| Ok((home.labels(all_to_all)?, home.queries)))
}

impl Electorate {
    /// Returns each voter's own label.
    fn labels(&self, all_to_all: &AllToAll) -> Result<Vec<Label>, Stop> {
        all_to_all.admit(self.places.reading_bytes() + self.bounds.len() as u64 * 4)?;
        let mut buffer = PageBuffer::default();
        let places = self.places.read(&mut buffer)?;
        Ok(self.bounds.windows(2).map(|ballot| places[ballot[0] as usize]).collect())
    }

    /// Sends each home the gaps between the sorted fingerprints of the targets that it has.
    fn subscribe(
        all_to_all: &AllToAll,
        fingerprints: Fingerprints,
        home: usize,
        Chosen { voters, first_labels, links, queries }: Chosen,
        outbox: &mut Outbox<1>,
    ) -> Result<Electorate, Stop> {
        let (mut sources, mut gaps) = (OpenLists::new(all_to_all, links.len()), Vec::new());
        let start = fingerprints.first_at(all_to_all.first_home());
        let (mut later, mut rest) = links.split_at(links.partition_point(|link| link.target() < start));
        outbox.set_label(home as u64)?;
        loop {
            if rest.is_empty() {
                rest = take(&mut later);
            }
            let Some(first) = rest.first() else { break };
            let other = fingerprints.home_of(first.target());
            let (mut last, end) = (fingerprints.first_at(other), fingerprints.first_at(other + 1));
            // A binary search would miss the cache more often than a short list does.
            let list: &[Link];
            (list, rest) = rest.split_at(rest.iter().take_while(|link| link.target() < end).count());
            gaps.clear();
            gaps.extend(list.iter().map(|link| link.target() - std::mem::replace(&mut last, link.target())));
            outbox.send_columns(other, [&gaps])?;
            sources.set(other, list.iter().map(|link| (link.voter(), true)))?;
        }
        drop(links);
        let (fingerprints, sources) = (all_to_all.keep(voters), sources.close(all_to_all));
        Ok(Electorate { home, fingerprints, queries, first_labels, sources, ..Electorate::default() })
    }

    /// Notes the targets in the `subscriptions`, and answers with the first labels of those that are voters.
    fn enrol(
        &mut self,
        all_to_all: &AllToAll,
        fingerprints: Fingerprints,
        subscriptions: RecordBatches<1>,
        outbox: &mut Outbox<1>,
    ) -> Result<(), Stop> {
        let links = u32::try_from(subscriptions.records()).map_err(|_| Stop::NoRoom)? as usize;
        all_to_all.admit(links as u64 * 8)?;
        all_to_all.note_edges(links);
        let index = Index::of_distinct(all_to_all, take(&mut self.fingerprints).into_vec()?, 0)?;
        let mut voters = OpenLists::new(all_to_all, links);
        let (mut column, mut numbers) = (Vec::new(), Vec::new());
        // All sinks count as one more voter, which has no label.
        let (labels, first_sink) =
            ([&self.first_labels[..], &[BLANK]].concat(), self.first_labels.len() as u32);
        outbox.set_label(self.home as u64)?;
        subscriptions.for_each_batch(|other, [gaps]| {
            let mut last = fingerprints.first_at(self.home);
            column.clear();
            column.extend(gaps.iter().map(|&gap| {
                last = last.wrapping_add(gap);
                last
            }));
            index.find_all(&column, &mut numbers);
            voters.set(other as usize, numbers.iter().map(|&number| (number, number < first_sink)))?;
            if write_news(&numbers, |number| labels[number.min(first_sink) as usize], &mut column) {
                outbox.send_columns(other as usize, [&column])?;
            }
            Ok::<_, Stop>(())
        })?;
        self.linked_voters = voters.close(all_to_all);
        Ok(())
    }

    /// Gives a place to each link whose target has a label in the `news`. The others lead to sinks.
    fn make_ballots(&mut self, all_to_all: &AllToAll, news: RecordBatches<1>) -> Result<(), Stop> {
        let (all, first_labels, mut buffer) =
            (take(&mut self.sources), take(&mut self.first_labels), PageBuffer::default());
        let sources = all.open(all_to_all, &mut buffer)?;
        all_to_all.admit(sources.entries.len() as u64 * 16 + first_labels.len() as u64 * 12)?;
        all_to_all.note_edges(sources.entries.len());
        let (mut labels, mut sizes) = (vec![BLANK; sources.entries.len()], vec![1; first_labels.len()]);
        news.for_each_batch(|other, [news]| {
            let (labels, sources) = (&mut labels[sources.range(other)?], sources.of(other)?);
            read_news(sources.len(), news, |position, label| {
                labels[position] = label;
                sizes[sources[position] as usize] += 1;
            })
        })?;
        drop(news);

        let (mut next_places, mut end) = (sizes, 0);
        self.bounds = Vec::with_capacity(first_labels.len() + 1);
        for next in &mut next_places {
            self.bounds.push(end);
            end += std::mem::replace(next, end + 1);
        }
        self.bounds.push(end);
        let mut places = vec![BLANK; end as usize + MOST_PLACES];
        self.bounds.iter().zip(first_labels).for_each(|(&start, label)| places[start as usize] = label);
        let mut link_places = OpenLists::new(all_to_all, labels.len());
        for (other, voters) in sources.iter() {
            let links = voters.iter().zip(&labels[sources.range(other as u64)?]);
            let give_place = |(&voter, &label): (&u32, &Label)| {
                let next = &mut next_places[voter as usize];
                let place = std::hint::select_unpredictable(label == BLANK, end, *next);
                *next += u32::from(label != BLANK);
                places[place as usize] = label;
                (place, label != BLANK)
            };
            link_places.set(other, links.map(give_place))?;
        }
        drop(labels);
        self.link_places = link_places.close(all_to_all);
        self.places = all_to_all.keep(places);
        Ok(())
    }

    /// Has the disk begin to read what a vote needs.
    fn read_ahead(&self) {
        self.places.read_ahead();
        self.link_places.read_ahead();
        self.news.iter().for_each(RecordBatches::read_ahead);
        self.linked_voters.read_ahead();
    }

    /// Enters the news, and tells the subscribers of each label that changes by that.
    fn vote(&mut self, all_to_all: &AllToAll, tie_salt: Label, outbox: &mut Outbox<1>) -> Result<(), Stop> {
        all_to_all.admit(2 * self.places.reading_bytes() + self.bounds.len() as u64 * 4)?;
        let (mut places, mut buffer) = (take(&mut self.places).into_vec()?, PageBuffer::default());
        let link_places = self.link_places.open(all_to_all, &mut buffer)?;
        all_to_all.note_edges(2 * link_places.entries.len());
        let mut waiting = Vec::new();
        for news in take(&mut self.news) {
            news.for_each_batch(|other, [news]| {
                if waiting.len() >= WAITING_LABELS {
                    enter(&mut waiting, link_places.entries, &mut places);
                }
                let list = link_places.range(other)?;
                read_news(list.len(), news, |position, label| {
                    waiting.push(((list.start + position) as u32, label))
                })
            })?;
        }
        enter(&mut waiting, link_places.entries, &mut places);
        let changes = count_votes(&mut places, &self.bounds, tie_salt);
        self.places = all_to_all.keep(places);

        let mut news = Vec::new();
        outbox.set_label(self.home as u64)?;
        for (other, voters) in self.linked_voters.open(all_to_all, &mut buffer)?.iter() {
            if write_news(voters, |voter| changes[voter as usize], &mut news) {
                outbox.send_columns(other, [&news])?;
            }
        }
        Ok(())
    }
}

/// Enters the `waiting` labels, each of which has the index of its link among the `link_places`.
///
/// Lists are short where homes are many, and their news comes in any order. So each of the two misses of the cache has a loop of its own.
fn enter(waiting: &mut Vec<(u32, Label)>, link_places: &[u32], places: &mut [Label]) {
    waiting.iter_mut().for_each(|(index, _)| *index = link_places[*index as usize]);
    for (nth, &(place, label)) in waiting.iter().enumerate() {
        if let Some(&(later, _)) = waiting.get(nth + LABELS_AHEAD) {
            prefetch_past(places, later as usize * size_of::<Label>());
        }
        places[place as usize] = label;
    }
    waiting.clear();
}
