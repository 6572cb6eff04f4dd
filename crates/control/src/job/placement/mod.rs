//! Who the members of the next attempt are, or what the job lacks.
//!
//! A `worker_set` is made of survivors and spares, less those under `exclusions`, and `partitions` assigns the partitions to
//! it. If there can be none, `shortage` says why, and whether waiting may help. `replacement` says when the worker set is to be
//! taken.

mod exclusions;
mod partitions;
mod placer;
mod replacement;
mod shortage;
mod worker_set;

pub(super) use self::exclusions::{Crowding, Exclusions};
pub(super) use self::partitions::{cut_to_fit, more_threads_bytes};
pub(super) use self::placer::{PlacementOutcome, Placer, first_assignment};
pub(super) use self::replacement::{Replacement, stake};
