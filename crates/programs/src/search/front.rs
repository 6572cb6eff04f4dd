//! The label of a search for the smallest source that gives each distance.
//!
//! Two sums that differ at one vertex can be rounded to the same at the next. So besides its shortest path, a vertex passes
//! on its *rivals*: paths that are only a little longer, and come from smaller sources. Together they are a Pareto front.
//!
//! A vertex keeps only the shortest few. Of those that it *drops*, it passes on the least distance without a source.
//! Invariant: each path that matters is covered by one that is kept, or is at least as long as that distance.

use lockstep_program::{Signedness, VertexId, record};

use super::label::{Best, Label, NO_SOURCE};
use super::rare_list::RareList;
use super::rounds::Round;

/// A distance, and the sort key of the source that gives it.
type Offer = (f64, u64);

record! {
    /// From each path to the next, the distance grows and the source falls. All are shorter than those that were dropped.
    #[derive(Clone, Default)]
    pub struct Front {
        /// It is infinite if no path is kept.
        shortest: Offer,
        rivals: RareList<Offer>,
        dropped_distance: f64,
        round: u64,
    }
}

impl Front {
    /// Returns the most that a front owns on the heap in this `round`.
    pub fn most_heap_bytes(round: &Round) -> u64 {
        RareList::<Offer>::most_bytes(round.most_paths() - 1)
    }

    /// Returns the smallest source that gives the distance in this round, unless a path that was dropped gives it.
    #[inline]
    pub fn certain_source(&self) -> Option<u64> {
        (self.shortest.0 < self.dropped_distance).then_some(self.shortest.1)
    }

    #[inline]
    fn offers(&self) -> impl Iterator<Item = Offer> {
        std::iter::once(self.shortest).chain(self.rivals.items().iter().copied())
    }

    #[inline]
    fn covers(&self, (distance, source): Offer) -> bool {
        let rivals = self.rivals.items();
        let own = rivals[..rivals.partition_point(|own| own.0 <= distance)].last().unwrap_or(&self.shortest);
        own.0 <= distance && own.1 <= source || self.dropped_distance <= distance
    }

    /// Returns a front with no more than `most` of the `offers` that nothing covers.
    #[cold]
    fn of(offers: impl Iterator<Item = Offer>, dropped_distance: f64, round: u64, most: usize) -> Front {
        let mut offers = Vec::from_iter(offers);
        offers.sort_by(|one, other| one.0.total_cmp(&other.0).then(one.1.cmp(&other.1)));
        offers.dedup_by(|later, kept| later.1 >= kept.1);
        let dropped_distance = offers.get(most).map_or(dropped_distance, |it| it.0.min(dropped_distance));
        offers.retain(|offer| offer.0 < dropped_distance);
        let mut front = Front { dropped_distance, round, ..Front::UNREACHED };
        if let Some((&shortest, rivals)) = offers.split_first() {
            front.shortest = shortest;
            rivals.iter().for_each(|&rival| front.rivals.push(rival));
        }
        front
    }

    #[inline]
    fn has_dropped(&self) -> bool {
        self.dropped_distance < f64::INFINITY
    }

    #[inline]
    fn is_single(&self) -> bool {
        self.rivals.items().is_empty() && !self.has_dropped()
    }
}

/// Only the messages of one round are ever on their way.
impl Best for Front {
    #[inline]
    fn improves_on(&self, known: &Front) -> bool {
        self.round > known.round
            || self.dropped_distance < known.dropped_distance
            || self.offers().any(|offer| !known.covers(offer))
    }

    #[inline]
    fn keep_best(&mut self, other: Front) {
        if !self.improves_on(&other) {
            *self = other;
        } else if other.improves_on(self) {
            let dropped_distance = self.dropped_distance.min(other.dropped_distance);
            *self = Front::of(self.offers().chain(other.offers()), dropped_distance, self.round, usize::MAX);
        }
    }
}

impl Label for Front {
    const UNREACHED: Front = Front {
        shortest: (f64::INFINITY, NO_SOURCE),
        rivals: RareList::EMPTY,
        dropped_distance: f64::INFINITY,
        round: 0,
    };
    const HAS_ROUTE: bool = true;
    const HAS_RIVALS: bool = true;

    #[inline]
    fn start(source: u64) -> Front {
        Front { shortest: (0.0, source), ..Front::UNREACHED }
    }

    #[inline]
    fn distance(&self) -> f64 {
        self.shortest.0.min(self.dropped_distance)
    }

    #[inline]
    fn along(self, weight: f64) -> Front {
        let along = |(distance, source): Offer| (distance + weight, source);
        if self.is_single() {
            return Front { shortest: along(self.shortest), ..self };
        }
        Front::of(self.offers().map(along), self.dropped_distance + weight, self.round, usize::MAX)
    }

    #[inline]
    fn leaving(self, _: VertexId, _: Signedness) -> Front {
        self
    }

    #[inline]
    fn is_news(&self, _: &Front) -> bool {
        true
    }

    #[inline]
    fn enter(&mut self, round: &Round) {
        if self.round != round.number {
            *self = Front { shortest: (self.distance(), NO_SOURCE), round: round.number, ..Front::UNREACHED };
        }
    }

    #[inline]
    fn pruned(self, known: &Front, limit: f64, round: &Round) -> Front {
        let adds_path = |offer: Offer| known.distance() < offer.0 && offer.0 <= limit && !known.covers(offer);
        if self.is_single() && known.is_single() && !adds_path(self.shortest) {
            return Front { round: round.number, ..self };
        }
        let only_if = |matters: bool, distance| if matters { distance } else { f64::INFINITY };
        let all = Front::of(
            known.offers().chain(self.offers().filter(|offer| offer.0 <= limit)),
            known.dropped_distance.min(only_if(self.dropped_distance <= limit, self.dropped_distance)),
            round.number,
            round.most_paths() as usize,
        );
        let newly_dropped = only_if(all.dropped_distance < known.dropped_distance, all.dropped_distance);
        Front::of(all.offers().filter(|&offer| !known.covers(offer)), newly_dropped, round.number, usize::MAX)
    }
}

#[cfg(test)]
mod tests {
    use lockstep_program::{Column, Harness, Program, split_mix};

    use crate::{NearestSearch, ShortestPaths};

    type Edge = (u64, u64, f64);

    /// Returns the nearest sources, and the number of messages that it took.
    fn search(vertices: u64, edges: &[Edge], sources: &[u64]) -> (Column, u64) {
        let sources = Vec::from_iter(sources.iter().map(u64::to_string)).join(",");
        let options = [("source", &*sources), ("nearest", "true")].map(|(a, b)| (a.into(), b.into()));
        let search = || lockstep_program::Parameters::build::<NearestSearch>(options.clone().into()).unwrap();
        let report =
            Harness::new(search()).vertices(0..vertices).weighted_edges(edges.to_vec()).run().unwrap();
        let places = Vec::from_iter(report.values.into_values());
        (search().rows(&places, report.aggregates.last().unwrap()).columns.remove(1).1, report.messages)
    }

    /// Compares with a search from each source by itself.
    fn is_right(vertices: u64, edges: &[Edge], sources: &[u64]) -> bool {
        let by_source = Vec::from_iter(sources.iter().map(|&source| {
            let harness = Harness::<ShortestPaths>::from_options(&[("source", &source.to_string())]).unwrap();
            (source, harness.vertices(0..vertices).weighted_edges(edges.to_vec()).run().unwrap().values)
        }));
        let nearest = |id| {
            let reaching = by_source.iter().filter(|it| it.1[&id].is_finite() && !sources.contains(&id));
            reaching.min_by_key(|it| it.1[&id].to_bits()).map_or(id, |it| it.0)
        };
        search(vertices, edges, sources).0 == Column::U64((0..vertices).map(nearest).collect())
    }

    #[test]
    fn the_nearest_source_is_the_smallest_that_gives_the_distance_by_itself() {
        let weights = [0.0, 0.1, 0.1, 0.2, 0.2, 0.3, 0.3, 0.7, 1.0, 1e-17, 1e17, f64::MAX];
        for seed in 0..600 {
            let draw = |nth: u64, below| split_mix(seed << 16 | nth) % below;
            let weight = |nth| weights[draw(nth, 9 + seed % 4) as usize];
            let edges = (0..80).map(|nth| (draw(3 * nth, 40), draw(3 * nth + 1, 40), weight(3 * nth + 2)));
            assert!(is_right(40, &Vec::from_iter(edges), &[1, 2, 5, 11, 17]), "seed {seed}");
        }
    }

    fn road(length: u64) -> impl Iterator<Item = Edge> {
        (1..length).flat_map(|id| [(id - 1, id, 1.0), (id, id - 1, 1.0)])
    }

    #[test]
    fn beyond_heavy_edges_the_smallest_source_is_found_even_if_its_path_was_dropped() {
        for seed in 0..60 {
            let draw = |nth: u64, below| split_mix(seed << 16 | nth) % below;
            let heavy = |nth| {
                (
                    draw(3 * nth, 150),
                    120 + draw(3 * nth + 1, 40),
                    (1u64 << (52 + draw(3 * nth + 2, 12))) as f64,
                )
            };
            let edges = Vec::from_iter(road(120).chain((0..1 + seed * 2).map(heavy)));
            assert!(is_right(160, &edges, &Vec::from_iter((seed % 2..120).step_by(2))), "seed {seed}");
        }
    }

    #[test]
    fn a_heavy_edge_to_a_dead_end_adds_little_to_a_search_for_nearest_sources() {
        let [light, heavy] = [5.0, 1e18].map(|weight| {
            let edges = Vec::from_iter((0..500).map(|id| (id, id + 1, 1.0)).chain([(0, 501, weight)]));
            search(502, &edges, &Vec::from_iter((0..500).step_by(5))).1
        });
        assert!(heavy <= 3 * light, "{heavy} against {light}");
    }

    #[test]
    fn one_heavy_edge_does_not_make_each_source_search_the_whole_graph() {
        let sources = Vec::from_iter((0..2000).step_by(2));
        for weight in [1e17, 1e19, 1e300] {
            let edges = Vec::from_iter(road(2000).chain([(1999, 2000, weight)]));
            let messages = search(2001, &edges, &sources).1;
            assert!(messages < 40 * edges.len() as u64, "{messages} with {weight:e}");
        }
    }
}
