//! What a search knows of the best path to a vertex. Lesser labels are better.

use std::marker::PhantomData;

use lockstep_program::{Datum, Fold, Signedness, VertexId, record};

use super::rounds::Round;
use crate::predecessors::Path;

/// This is the sort key of the greatest id too. If that is a source, round 1 finds its labels in place.
pub const NO_SOURCE: u64 = u64::MAX;

pub trait Label: Datum + Best {
    /// It is greater than the label of any path.
    const UNREACHED: Self;
    /// Whether it holds a source and a predecessor.
    const HAS_ROUTE: bool;
    /// Whether it holds the paths from several sources, which may pass through other sources and need not form a tree.
    const HAS_RIVALS: bool = false;

    /// Returns the label of a source, whose [sort key](Signedness::sort_key) is `source`.
    fn start(source: u64) -> Self;
    fn distance(&self) -> f64;
    fn along(self, weight: f64) -> Self;
    /// Returns the label with `id` as its predecessor.
    fn leaving(self, id: VertexId, ids: Signedness) -> Self;
    /// Whether the neighbours of a vertex that had `known` could gain by this better label.
    fn is_news(&self, known: &Self) -> bool;
    /// Returns the source's sort key and the predecessor.
    fn route(&self) -> (u64, VertexId) {
        unreachable!("this label has no single route")
    }

    /// Forgets all but the distance, unless the label is of this `round` already.
    #[inline]
    fn enter(&mut self, _round: &Round) {}

    /// Drops those of several paths that are longer than `limit`, no better than the `known` ones, or too many for the `round`.
    #[inline]
    fn pruned(self, _known: &Self, _limit: f64, _round: &Round) -> Self {
        self
    }
}

/// How labels are compared, and what is kept of two.
pub trait Best: Sized {
    fn improves_on(&self, known: &Self) -> bool;
    fn keep_best(&mut self, other: Self);
}

/// Of two single paths, the lesser is better.
impl<L: Copy + PartialOrd> Best for L {
    #[inline]
    fn improves_on(&self, known: &L) -> bool {
        self < known
    }

    #[inline]
    fn keep_best(&mut self, other: L) {
        *self = if other < *self { other } else { *self };
    }
}

impl Label for f64 {
    const UNREACHED: f64 = f64::INFINITY;
    const HAS_ROUTE: bool = false;

    #[inline]
    fn start(_: u64) -> f64 {
        0.0
    }

    #[inline]
    fn distance(&self) -> f64 {
        *self
    }

    #[inline]
    fn along(self, weight: f64) -> f64 {
        self + weight
    }

    #[inline]
    fn leaving(self, _: VertexId, _: Signedness) -> f64 {
        self
    }

    #[inline]
    fn is_news(&self, _: &f64) -> bool {
        true
    }
}

record! {
    /// A [`Path`] with its source, which counts after the distance and before the rest.
    #[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
    pub struct Route {
        distance: f64,
        source: u64,
        tie_break: u64,
        predecessor: VertexId,
    }
}

impl Route {
    #[inline]
    fn new(source: u64, Path { distance, tie_break, predecessor }: Path) -> Route {
        Route { distance, source, tie_break, predecessor }
    }

    #[inline]
    fn path(&self) -> Path {
        Path { distance: self.distance, tie_break: self.tie_break, predecessor: self.predecessor }
    }
}

impl Label for Route {
    const UNREACHED: Route =
        Route { distance: f64::INFINITY, source: u64::MAX, tie_break: u64::MAX, predecessor: VertexId::MAX };
    const HAS_ROUTE: bool = true;

    #[inline]
    fn start(source: u64) -> Route {
        Route::new(source, Path::at(0.0))
    }

    #[inline]
    fn distance(&self) -> f64 {
        self.distance
    }

    #[inline]
    fn along(self, weight: f64) -> Route {
        Route::new(self.source, self.path().along(weight))
    }

    #[inline]
    fn leaving(self, id: VertexId, ids: Signedness) -> Route {
        Route::new(self.source, self.path().leaving(id, ids))
    }

    #[inline]
    fn is_news(&self, known: &Route) -> bool {
        let [own, known] = [self, known].map(|it| (it.distance, it.source, it.path().level_edges()));
        own < known
    }

    fn route(&self) -> (u64, VertexId) {
        (self.source, self.predecessor)
    }
}

/// The combiner of labels.
pub struct Least<L>(PhantomData<L>);

impl<L: Label> Fold for Least<L> {
    type Item = L;

    #[inline]
    fn identity() -> L {
        L::UNREACHED
    }

    #[inline]
    fn fold(into: &mut L, label: L) {
        into.keep_best(label);
    }
}
