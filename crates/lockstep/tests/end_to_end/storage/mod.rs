//! Jobs whose storage, clocks or memory let them down, and the limits that a cluster sets itself.
//!
//! These tests mostly wait, so each runs its cases side by side.

mod admission;
mod backups;
mod cancelling;
mod changed_input;
mod checkpoints;
mod clocks;
mod commit;
mod copies;
mod damage;
mod founding;
mod full_disks;
mod identity;
mod log_faults;
mod mounts;
mod outages;
mod places;
mod providers;
mod scratch_pages;
