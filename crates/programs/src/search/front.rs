//! The label of a search for the smallest source that gives each distance.
//!
//! Two sums that differ at one vertex can be rounded to the same at the next. So besides its shortest path, a vertex passes
//! on its *rivals*: paths that are only a little longer, and come from smaller sources. Together they are a Pareto front.

use lockstep_program::{Signedness, VertexId, record};

use super::label::{Best, Label};
use super::rare_list::RareList;

/// A distance, and the sort key of the source that gives it.
type Offer = (f64, u64);

record! {
    /// From each path to the next, the distance grows and the source falls.
    #[derive(Clone, Default)]
    pub struct Front {
        shortest: Offer,
        rivals: RareList<Offer>,
        /// In a value, this is the vertex itself.
        vertex: VertexId,
    }
}

impl Front {
    #[inline]
    fn offers(&self) -> impl Iterator<Item = Offer> {
        std::iter::once(self.shortest).chain(self.rivals.items().iter().copied())
    }

    #[inline]
    fn covers(&self, (distance, source): Offer) -> bool {
        self.offers().any(|own| own.0 <= distance && own.1 <= source)
    }

    /// Returns a front in place of this one, with those `offers` that no other covers.
    #[cold]
    fn replaced_by(&self, offers: impl Iterator<Item = Offer>) -> Front {
        let mut offers = Vec::from_iter(offers);
        offers.sort_unstable_by(|one, other| one.0.total_cmp(&other.0).then(one.1.cmp(&other.1)));
        offers.dedup_by(|later, kept| later.1 >= kept.1);
        let mut front = Front { vertex: self.vertex, ..Front::UNREACHED };
        if let Some((&shortest, rivals)) = offers.split_first() {
            front.shortest = shortest;
            rivals.iter().for_each(|&rival| front.rivals.push(rival));
        }
        front
    }

    #[inline]
    fn is_single(&self) -> bool {
        self.rivals.items().is_empty()
    }
}

impl Best for Front {
    #[inline]
    fn improves_on(&self, known: &Front) -> bool {
        self.offers().any(|offer| offer.0 < f64::INFINITY && !known.covers(offer))
    }

    #[inline]
    fn keep_best(&mut self, other: Front) {
        if !self.improves_on(&other) {
            *self = Front { vertex: self.vertex, ..other };
        } else if other.improves_on(self) {
            *self = self.replaced_by(self.offers().chain(other.offers()));
        }
    }

    #[inline]
    fn pruned(self, known: &Front, limit: f64) -> Front {
        if self.is_single() {
            return self;
        }
        self.replaced_by(self.offers().filter(|&offer| offer.0 <= limit && !known.covers(offer)))
    }
}

impl Label for Front {
    const UNREACHED: Front =
        Front { shortest: (f64::INFINITY, u64::MAX), rivals: RareList::EMPTY, vertex: 0 };
    const HAS_ROUTE: bool = true;
    const HAS_RIVALS: bool = true;

    #[inline]
    fn start(source: u64) -> Front {
        Front { shortest: (0.0, source), ..Front::UNREACHED }
    }

    #[inline]
    fn distance(&self) -> f64 {
        self.shortest.0
    }

    #[inline]
    fn along(self, weight: f64) -> Front {
        let along = |(distance, source): Offer| (distance + weight, source);
        if self.is_single() {
            return Front { shortest: along(self.shortest), ..self };
        }
        self.replaced_by(self.offers().map(along))
    }

    #[inline]
    fn leaving(self, vertex: VertexId, _: Signedness) -> Front {
        Front { vertex, ..self }
    }

    #[inline]
    fn is_news(&self, _: &Front) -> bool {
        true
    }

    fn route(&self) -> (u64, VertexId) {
        (self.shortest.1, self.vertex)
    }
}

#[cfg(test)]
mod tests {
    use lockstep_program::{Column, Harness, Program, split_mix};

    use crate::{NearestSearch, ShortestPaths};

    const SOURCES: [u64; 5] = [1, 2, 5, 11, 17];

    #[test]
    fn the_nearest_source_is_the_smallest_that_gives_the_distance_by_itself() {
        let weights = [0.0, 0.1, 0.1, 0.2, 0.2, 0.3, 0.3, 0.7, 1.0, 1e-17, 1e17, f64::MAX];
        for seed in 0..600 {
            let draw = |nth: u64, below| split_mix(seed << 16 | nth) % below;
            let weight = |nth| weights[draw(nth, 9 + seed % 4) as usize];
            let edges = || (0..80).map(|nth| (draw(3 * nth, 40), draw(3 * nth + 1, 40), weight(3 * nth + 2)));
            let by_source = SOURCES.map(|source| {
                let harness = Harness::<ShortestPaths>::from_options(&[("source", &source.to_string())]);
                (source, harness.unwrap().vertices(0..40).weighted_edges(edges()).run().unwrap().values)
            });
            let nearest = |id| {
                let reaching = by_source.iter().filter(|it| it.1[&id].is_finite() && !SOURCES.contains(&id));
                reaching.min_by_key(|it| it.1[&id].to_bits()).map_or(id, |it| it.0)
            };

            let options = [("source", "1,2,5,11,17"), ("nearest", "true")].map(|(a, b)| (a.into(), b.into()));
            let search =
                || lockstep_program::Parameters::build::<NearestSearch>(options.clone().into()).unwrap();
            let report = Harness::new(search()).vertices(0..40).weighted_edges(edges()).run().unwrap();
            let places = Vec::from_iter(report.values.into_values());
            let rows = search().rows(&places, report.aggregates.last().unwrap());
            assert_eq!(rows.columns[1].1, Column::U64((0..40).map(nearest).collect()), "seed {seed}");
        }
    }
}
