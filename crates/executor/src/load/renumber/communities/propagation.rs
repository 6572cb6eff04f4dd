//! Label propagation: each vertex in turn takes the most frequent among its own label and its links' targets'.
//!
//! A vertex keeps those labels in a *ballot*. A target knows the places that it has in ballots, and sends its
//! label to them only when it changes. A vertex without links, such as a dangling page, is in no ballot. At the
//! end it takes the most frequent label of the vertices that link to it.
//!
//! Invariant: a place in a ballot is written at most once between two turns of its home, and a vote does not
//! depend on the order of the places. So the labels do not depend on the order in which anything arrives.

use lockstep_engine::{Error, Result};
use lockstep_graph::Packed;
use multiversion::multiversion;

use super::links::{self, MOST_LINKS};
use crate::all_to_all::{AllToAll, Outbox, RecordBatches, Stop, hash};
use crate::load::renumber::index::Index;

/// In a sweep, every vertex votes once.
const MOST_SWEEPS: usize = 8;
/// Labels have settled once a sweep changes fewer than one in this many of the places in use.
const PLACES_A_CHANGE: u64 = 20;
/// The homes vote in this many turns, so that a label can travel several links in a sweep.
const TURNS: usize = 4;
const TIE_SALT: u64 = 8;
const PLACES: usize = MOST_LINKS + 1;
/// The label of a place that is not in use.
const BLANK: Label = 0;

/// The vertex's own label comes first.
type Ballot = [Label; PLACES];

/// The state of label propagation at one home. The *voters* are the vertices with links, and have the lowest numbers.
struct Electorate {
    home: usize,
    index: Index,
    ballots: Vec<Ballot>,
    listeners: Listeners,
    /// `[place, label]`, not yet entered in the ballots.
    changes: Vec<RecordBatches<2>>,
}

/// For each voter, the places at any home that hold its label.
#[derive(Default)]
struct Listeners {
    bounds: Vec<u32>,
    /// A place, followed by `home_bits` for its home.
    addresses: Packed,
    home_bits: u32,
}

/// Gives, by home, the vertices that `links` name and the label of each.
pub fn run(all_to_all: &AllToAll, links: Vec<RecordBatches<2>>) -> Result<Vec<(Index, Vec<Label>)>, Stop> {
    let subscriptions = all_to_all.step(all_to_all.own.iter().zip(links), |(&home, links), outbox| {
        Electorate::new(all_to_all, home, links, outbox)
    })?;
    let mut homes = subscriptions.results;
    let requests = all_to_all
        .step(homes.iter_mut().zip(subscriptions.delivered), |(home, subscriptions), outbox| {
            home.enrol(all_to_all, subscriptions, outbox)
        })?;
    all_to_all.map(homes.iter_mut().zip(&requests.delivered), |(home, requests)| {
        Ok(requests.for_each(|_, [place, _]| home.enter(place, BLANK))?)
    })?;

    let places = subscriptions.records_sent - requests.records_sent;
    for sweep in 0..MOST_SWEEPS {
        // One order of ties for ever would let a few labels win everywhere.
        let (tie_salt, mut changes) = (hash(sweep as u64, TIE_SALT) as Label, 0);
        for turn in 0..TURNS {
            let voting = homes.iter_mut().filter(|it| it.home % TURNS == turn);
            let step = all_to_all.step(voting, |home, outbox| Ok(home.vote(tie_salt, outbox)?))?;
            homes.iter_mut().zip(step.delivered).for_each(|(home, changes)| home.changes.push(changes));
            changes += step.records_sent;
        }
        tracing::debug!(sweep, changes, places, "propagated labels");
        if changes * PLACES_A_CHANGE <= places {
            break;
        }
    }

    let answers =
        all_to_all.step(homes.into_iter().zip(requests.delivered), |(home, requests), outbox| {
            all_to_all.admit((home.index.ids().len() * size_of::<Label>()) as u64)?;
            let labels = Vec::from_iter(home.ballots.iter().map(|ballot| ballot[0]));
            requests.for_each(|asker, [place, vertex]| {
                let &label = labels.get(place as usize / PLACES).ok_or_else(Error::malformed_frame)?;
                outbox.send_to(asker as usize, [vertex, label.into()])
            })?;
            Ok((home.index, labels))
        })?;
    all_to_all.map(answers.results.into_iter().zip(answers.delivered), |((index, mut labels), answers)| {
        all_to_all.admit(answers.records() * 8 + (index.ids().len() * size_of::<Label>()) as u64)?;
        labels.resize(index.ids().len(), BLANK);
        follow_voters(&answers, &mut labels)?;
        Ok((index, labels))
    })
}

impl Electorate {
    /// Sends `[target, place]` for each link that it keeps.
    fn new(
        all_to_all: &AllToAll,
        home: usize,
        links: RecordBatches<2>,
        outbox: &mut Outbox<2>,
    ) -> Result<Electorate, Stop> {
        let (index, chosen) = links::choose(all_to_all, links)?;
        all_to_all.admit((chosen.len() * size_of::<Ballot>()) as u64)?;
        let mut ballots = Vec::with_capacity(chosen.len());
        outbox.set_label(home as u64)?;
        for (voter, (&name, targets)) in index.ids().iter().zip(&chosen).enumerate() {
            let mut ballot = [BLANK; PLACES];
            ballot[0] = first_label(name);
            for (place, &target) in (1..).zip(targets.ids()) {
                ballot[place] = first_label(target);
                outbox.send([target, (voter * PLACES + place) as u64])?;
            }
            ballots.push(ballot);
        }
        Ok(Electorate { home, index, ballots, listeners: Listeners::default(), changes: Vec::new() })
    }

    /// Notes who listens to each voter. Any other vertex sends `[place, its number]` to its listeners instead.
    fn enrol(
        &mut self,
        all_to_all: &AllToAll,
        subscriptions: RecordBatches<2>,
        outbox: &mut Outbox<2>,
    ) -> Result<(), Stop> {
        let (voters, home_bits) = (self.ballots.len(), all_to_all.homes().next_power_of_two().ilog2());
        all_to_all.admit(subscriptions.records() * 32 + voters as u64 * 4)?;
        u32::try_from(subscriptions.records()).map_err(|_| Stop::NoRoom)?;
        let mut numbered = Vec::with_capacity(subscriptions.records() as usize);
        let mut numbers = Vec::new();
        subscriptions.for_each_batch(|listener, [targets, places]| {
            self.index.add(all_to_all, targets, &mut numbers)?;
            numbered.extend(
                numbers.iter().copied().zip(places.iter().map(|place| place << home_bits | listener)),
            );
            Ok::<_, Stop>(())
        })?;
        drop(subscriptions);

        // All that are no voters count as one more.
        let group = |vertex: u32| (vertex as usize).min(voters);
        let mut bounds = vec![0u32; voters + 1];
        numbered.iter().for_each(|&(vertex, _)| bounds[group(vertex)] += 1);
        (1..bounds.len()).for_each(|voter| bounds[voter] += bounds[voter - 1]);
        let mut addresses = vec![0; numbered.len()];
        for (&(vertex, address), nth) in numbered.iter().zip(0..) {
            bounds[group(vertex)] -= 1;
            addresses[bounds[group(vertex)] as usize] = if group(vertex) < voters { address } else { nth };
        }
        let (addresses, others) = addresses.split_at(bounds[voters] as usize);
        self.listeners = Listeners { bounds, addresses: Packed::new(addresses), home_bits };
        outbox.set_label(self.home as u64)?;
        Ok(others.iter().try_for_each(|&nth| {
            let (vertex, address) = numbered[nth as usize];
            self.listeners.send(address, vertex, outbox)
        })?)
    }

    #[inline]
    fn enter(&mut self, place: u64, label: Label) -> Result<()> {
        *self.ballots.as_flattened_mut().get_mut(place as usize).ok_or_else(Error::malformed_frame)? = label;
        Ok(())
    }

    /// Tells the listeners of each change.
    fn vote(&mut self, tie_salt: Label, outbox: &mut Outbox<2>) -> Result<()> {
        for changes in std::mem::take(&mut self.changes) {
            changes.for_each(|_, [place, label]| self.enter(place, label as Label))?;
        }
        let changed = count_votes(&mut self.ballots, tie_salt);
        changed.into_iter().try_for_each(|voter| {
            let (label, Listeners { bounds, addresses, .. }) = (self.ballots[voter][0], &self.listeners);
            let mut addresses = addresses.slice(bounds[voter] as usize..bounds[voter + 1] as usize);
            addresses.try_for_each(|address| self.listeners.send(address, label, outbox))
        })
    }
}

impl Listeners {
    /// Sends `[place, value]`.
    #[inline]
    fn send(&self, address: u64, value: u32, outbox: &mut Outbox<2>) -> Result<()> {
        let home = address & ((1 << self.home_bits) - 1);
        outbox.send_to(home as usize, [address >> self.home_bits, value.into()])
    }
}

/// Gives each voter the most frequent label in its ballot, and gives the voters for whom that is a change.
#[multiversion(targets("x86_64+avx512f+popcnt", "x86_64+avx2+popcnt"))]
fn count_votes(ballots: &mut [Ballot], tie_salt: Label) -> Vec<usize> {
    let (mut changed, mut count) = (vec![0; ballots.len()], 0);
    for (voter, ballot) in ballots.iter_mut().enumerate() {
        let votes = |label: Label| ballot.iter().map(|&other| u32::from(other == label)).sum::<u32>();
        if 2 * votes(ballot[0]) + votes(BLANK) > PLACES as u32 {
            continue;
        }
        let mut best = 0;
        for &label in &*ballot {
            let votes = std::hint::select_unpredictable(label == BLANK, 0, votes(label));
            best = best.max(u64::from(votes) << Label::BITS | u64::from(label ^ tie_salt));
        }
        let winner = best as Label ^ tie_salt;
        changed[count] = voter;
        count += usize::from(winner != ballot[0]);
        ballot[0] = winner;
    }
    changed.truncate(count);
    changed
}

/// Gives each vertex in `answers`, which are `[vertex, label]`, its most frequent label among them.
fn follow_voters(answers: &RecordBatches<2>, labels: &mut [Label]) -> Result<()> {
    let mut pairs = Vec::with_capacity(answers.records() as usize);
    answers.for_each(|_, [vertex, label]| {
        pairs.push(vertex << Label::BITS | label);
        Ok::<_, Error>(())
    })?;
    pairs.sort_unstable();
    for of_vertex in pairs.chunk_by(|a, b| a >> Label::BITS == b >> Label::BITS) {
        let pair =
            of_vertex.chunk_by(|a, b| a == b).max_by_key(|same| same.len()).expect("it is not empty")[0];
        *labels.get_mut((pair >> Label::BITS) as usize).ok_or_else(Error::malformed_frame)? = pair as Label;
    }
    Ok(())
}

/// A vertex's first label is a hash of its name, so it is never 0 and seldom that of another community.
pub(super) type Label = u32;

const LABEL_SALT: u64 = 5;

pub(super) fn first_label(name: u64) -> Label {
    (hash(name, LABEL_SALT) as Label).max(1)
}
