//! `sssp` and `bfs` with a table of seeds, a limit, targets, the nearest source, or each source by itself.
//!
//! They are programs of their own, so that the plain ones pay for none of this. The option `hops` makes them `bfs`.

mod each_source;
mod earlier;
mod found;
mod front;
mod horizon;
mod label;
mod nearest;
mod query;
mod rare_list;
mod rounds;
mod single;

pub use self::each_source::EachSource;
use self::front::Front;
use self::label::Route;
use self::nearest::Candidates;
use self::single::Search;

/// One search from all sources, which finds distances.
pub type DistanceSearch = Search<f64>;
/// One search from all sources, which also finds each vertex's nearest source where weights may be 0 or be rounded.
pub type NearestSearch = Search<Front, Candidates>;
/// One search from all sources, which also finds a forest of shortest paths: each vertex's root, its predecessor, or both.
pub type RouteSearch = Search<Route>;
