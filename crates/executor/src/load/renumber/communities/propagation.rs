//! Label propagation: each vertex in turn takes the most frequent among its own label and its links' targets'.
//!
//! A vertex with links is a *voter*, and keeps those labels in a *ballot*. Its home *subscribes* to them, by sending each
//! target's home a sorted list of fingerprints. Both homes keep that list's order, so from then on a label travels by its
//! position, and only when it changes. A target without links, such as a dangling page, is a *sink*, and is in no ballot. At
//! the end it takes the most frequent label of the voters that link to it.
//!
//! What a home has for each link is needed only in its own turn, and may lie on scratch in between.
//!
//! Invariant: a place in a ballot is written at most once between two turns of its home, and a vote does not
//! depend on the order of the places. So the labels do not depend on the order in which anything arrives.

use std::mem::take;

use lockstep_engine::{Error, PageBuffer};
use lockstep_graph::radix_sort_by_key;

use super::ballots::{BLANK, LABEL_BITS, Label, MOST_PLACES, count_votes, label_from};
use super::fingerprints::Fingerprints;
use super::links::{self, Chosen, Link};
use super::lists::{Lists, OpenLists, read_news, write_news};
use crate::all_to_all::{AllToAll, Kept, Outbox, RecordBatches, Stop};
use crate::load::renumber::index::Index;

/// In a sweep, every voter votes once.
const MOST_SWEEPS: u64 = 6;
/// Labels have settled once a sweep sends this many times less than the first labels took.
const SETTLED_RATIO: u64 = 10;
/// The homes vote in this many turns, so that a label can travel several links in a sweep.
const TURNS: usize = 16;

/// The outcome at one home.
pub struct Labelled {
    pub fingerprints: Kept<u64>,
    pub labels: Kept<Label>,
}

/// The state of label propagation at one home. Its voters have the lowest numbers, and its sinks follow.
#[derive(Default)]
struct Electorate {
    home: usize,
    fingerprints: Kept<u64>,
    /// Each voter's label before the first sweep.
    first_labels: Vec<Label>,
    /// The ballots lie between these in `places`.
    bounds: Vec<u32>,
    places: Kept<Label>,
    /// This has not yet been entered in the ballots.
    news: Vec<RecordBatches<1>>,
    /// These list the voter of each link that leads from here. Once there are ballots, only the links to sinks are left.
    sources: Lists,
    /// These list the place in a ballot of each link that leads from here to a voter.
    link_places: Lists,
    /// These list the target of each link that leads to a voter here.
    linked_voters: Lists,
    /// These list the target of each link that leads to a sink here.
    linked_sinks: Lists,
}

/// Returns, by home, the label of each vertex that the `links` name.
pub fn run(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    links: Vec<RecordBatches<1>>,
) -> Result<Vec<Labelled>, Stop> {
    let subscriptions = all_to_all.step(all_to_all.own.iter().zip(links), |(&home, links), outbox| {
        Electorate::subscribe(all_to_all, fingerprints, home, links, outbox)
    })?;
    let mut homes = subscriptions.results;
    let first_labels = all_to_all
        .step(homes.iter_mut().zip(subscriptions.delivered), |(home, lists), outbox| {
            home.enrol(all_to_all, fingerprints, lists, outbox)
        })?;
    all_to_all.map(homes.iter_mut().zip(first_labels.delivered), |(home, news)| {
        home.make_ballots(all_to_all, news)
    })?;

    for sweep in 0..MOST_SWEEPS {
        // One order of ties for ever would let a few labels win everywhere.
        let (tie_salt, mut sent) = (label_from(!sweep), 0);
        for turn in 0..TURNS {
            let voting = homes.iter_mut().filter(|it| it.home % TURNS == turn);
            let step = all_to_all.step(voting, |home, outbox| home.vote(all_to_all, tie_salt, outbox))?;
            homes.iter_mut().zip(step.delivered).for_each(|(home, news)| home.news.push(news));
            sent += step.records_sent;
        }
        tracing::debug!(sweep, sent, at_first = first_labels.records_sent, "propagated labels");
        if sent * SETTLED_RATIO <= first_labels.records_sent {
            break;
        }
    }

    let votes = all_to_all.step(homes, |home, outbox| home.vote_for_sinks(all_to_all, outbox))?;
    all_to_all.map(votes.results.into_iter().zip(votes.delivered), |((home, labels), votes)| {
        home.label_sinks(all_to_all, labels, votes)
    })
}

impl Electorate {
    /// Sends each home the gaps between the sorted fingerprints of the targets that it has.
    fn subscribe(
        all_to_all: &AllToAll,
        fingerprints: Fingerprints,
        home: usize,
        links: RecordBatches<1>,
        outbox: &mut Outbox<1>,
    ) -> Result<Electorate, Stop> {
        let Chosen { voters, first_labels, links } = links::choose(all_to_all, fingerprints, links)?;
        let (mut sources, mut gaps, mut rest) =
            (OpenLists::new(all_to_all, links.len()), Vec::new(), &links[..]);
        outbox.set_label(home as u64)?;
        while let Some(first) = rest.first() {
            let other = fingerprints.home_of(first.target());
            let (mut last, end) = (fingerprints.first_at(other), fingerprints.first_at(other + 1));
            let list: &[Link];
            (list, rest) = rest.split_at(rest.partition_point(|link| link.target() < end));
            gaps.clear();
            gaps.extend(list.iter().map(|link| link.target() - std::mem::replace(&mut last, link.target())));
            outbox.send_columns(other, [&gaps])?;
            sources.set(other, list.iter().map(|link| (link.voter(), true)))?;
        }
        drop(links);
        let (fingerprints, sources) = (all_to_all.keep(voters), sources.close(all_to_all));
        Ok(Electorate { home, fingerprints, first_labels, sources, ..Electorate::default() })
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
        let mut index = Index::of_distinct(all_to_all, &take(&mut self.fingerprints).into_vec()?)?;
        let (mut voters, mut sinks) = (OpenLists::new(all_to_all, links), OpenLists::new(all_to_all, 0));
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
            index.add(all_to_all, &column, &mut numbers)?;
            voters.set(other as usize, numbers.iter().map(|&number| (number, number < first_sink)))?;
            sinks.set(other as usize, numbers.iter().map(|&number| (number, number >= first_sink)))?;
            if write_news(&numbers, |number| labels[number.min(first_sink) as usize], &mut column) {
                outbox.send_columns(other as usize, [&column])?;
            }
            Ok::<_, Stop>(())
        })?;
        self.fingerprints = all_to_all.keep(index.into_ids());
        (self.linked_voters, self.linked_sinks) = (voters.close(all_to_all), sinks.close(all_to_all));
        Ok(())
    }

    /// Gives a place to each link whose target has a label in the `news`. The others lead to sinks.
    fn make_ballots(&mut self, all_to_all: &AllToAll, news: RecordBatches<1>) -> Result<(), Stop> {
        let (all, first_labels, mut buffer) =
            (take(&mut self.sources), take(&mut self.first_labels), PageBuffer::default());
        let sources = all.open(all_to_all, &mut buffer)?;
        all_to_all.admit(sources.entries.len() as u64 * 16 + first_labels.len() as u64 * 12)?;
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
        let (mut link_places, mut to_sinks) =
            (OpenLists::new(all_to_all, labels.len()), OpenLists::new(all_to_all, 0));
        for (other, voters) in sources.iter() {
            let links = voters.iter().zip(&labels[sources.range(other as u64)?]);
            to_sinks.set(other, links.clone().map(|(&voter, &label)| (voter, label == BLANK)))?;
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
        (self.link_places, self.sources) = (link_places.close(all_to_all), to_sinks.close(all_to_all));
        self.places = all_to_all.keep(places);
        Ok(())
    }

    /// Enters the news, and tells the subscribers of each label that changes by that.
    fn vote(&mut self, all_to_all: &AllToAll, tie_salt: Label, outbox: &mut Outbox<1>) -> Result<(), Stop> {
        all_to_all.admit(2 * self.places.reading_bytes() + self.bounds.len() as u64 * 4)?;
        let (mut places, mut buffer) = (take(&mut self.places).into_vec()?, PageBuffer::default());
        let link_places = self.link_places.open(all_to_all, &mut buffer)?;
        for news in take(&mut self.news) {
            news.for_each_batch(|other, [news]| {
                let list = link_places.of(other)?;
                read_news(list.len(), news, |position, label| places[list[position] as usize] = label)
            })?;
        }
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

    /// Sends each voter's label along its links to sinks. Returns what is still needed of the home, and the voters' labels.
    fn vote_for_sinks(
        self,
        all_to_all: &AllToAll,
        outbox: &mut Outbox<1>,
    ) -> Result<(Electorate, Vec<Label>), Stop> {
        let Electorate { home, fingerprints, bounds, places, sources, linked_sinks, .. } = self;
        all_to_all.admit(places.reading_bytes() + bounds.len() as u64 * 4)?;
        let (mut buffer, mut votes) = (PageBuffer::default(), Vec::new());
        let places = places.read(&mut buffer)?;
        let labels = Vec::from_iter(bounds.windows(2).map(|ballot| places[ballot[0] as usize]));
        outbox.set_label(home as u64)?;
        for (other, voters) in sources.open(all_to_all, &mut buffer)?.iter() {
            votes.clear();
            votes.extend(voters.iter().map(|&voter| u64::from(labels[voter as usize])));
            outbox.send_columns(other, [&votes])?;
        }
        Ok((Electorate { home, fingerprints, linked_sinks, ..Electorate::default() }, labels))
    }

    /// Adds to the voters' `labels` the most frequent one among each sink's `votes`.
    fn label_sinks(
        self,
        all_to_all: &AllToAll,
        mut labels: Vec<Label>,
        votes: RecordBatches<1>,
    ) -> Result<Labelled, Stop> {
        all_to_all.admit(votes.records() * 20)?;
        let (mut pairs, mut buffer) = (Vec::with_capacity(votes.records() as usize), PageBuffer::default());
        let sinks = self.linked_sinks.open(all_to_all, &mut buffer)?;
        votes.for_each_batch(|other, [votes]| {
            let pair =
                |(&sink, &label): (&u32, &u64)| u64::from(sink) << LABEL_BITS | (label % (1 << LABEL_BITS));
            pairs.extend(sinks.of(other)?.iter().zip(votes).map(pair));
            Ok::<_, Error>(())
        })?;
        if pairs.len() != sinks.entries.len() {
            return Err(Error::malformed_frame().into());
        }
        radix_sort_by_key(&mut pairs, &mut vec![0; sinks.entries.len()], |pair| pair);
        // The sinks' numbers have no gaps, since each has a link.
        labels.extend(pairs.chunk_by(|a, b| a >> LABEL_BITS == b >> LABEL_BITS).map(|of_sink| {
            let most =
                of_sink.chunk_by(|a, b| a == b).max_by_key(|same| same.len()).expect("it is not empty");
            most[0] as Label % (1 << LABEL_BITS)
        }));
        Ok(Labelled { fingerprints: self.fingerprints, labels: all_to_all.keep(labels) })
    }
}
