//! How a broken promise ends a run.

use crate::world::World;

pub type Verdict = Result<(), String>;

pub fn judge(world: &World, verdict: Verdict) {
    if verdict.is_err() {
        world.conclude(verdict);
    }
}
