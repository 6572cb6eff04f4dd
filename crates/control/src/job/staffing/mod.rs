//! Who the members of the next attempt are, or what the job lacks.
//!
//! A `team` is made of survivors and spares, less those under `exclusions`, and `placement` deals the partitions to
//! it. If there can be none, `shortage` says why, and whether waiting may help. `vacancies` says when the team is to be
//! taken.

mod exclusions;
mod placement;
mod prospects;
mod shortage;
mod team;
mod vacancies;

pub(super) use self::exclusions::{Crowding, Exclusions};
pub(super) use self::placement::{cut_to_fit, more_threads_bytes};
pub(super) use self::prospects::{Prospects, Staffing, first_roster};
pub(super) use self::vacancies::{Vacancies, stake};
