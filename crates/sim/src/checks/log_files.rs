//! What must hold of the two files of each entry.

use lockstep_control::log;
use xxhash_rust::xxh3::xxh3_64;

use super::Verdict;
use crate::coverage::Seen;
use crate::scenario::STORES;
use crate::world::Process;

/// `name` is the path in the cluster's store. The first original at a position is its entry for good.
pub fn before_write(writer: &Process, cluster: usize, name: &str, bytes: Option<&[u8]>) -> Verdict {
    let (world, path) = (&writer.world, format!("{}/{name}", STORES[cluster]));
    let position = log::position_of(name).ok_or("a file in the log is no entry")?;
    let (hash, is_original) = (bytes.map(xxh3_64), name == log::path(position));
    let (entry, is_harmed) = {
        let facts = &world.checks.logs.borrow()[cluster];
        (facts.hashes.get(position as usize).copied(), facts.harmed.contains(&position))
    };
    if entry.is_none() {
        ensure!(is_original, "{path} is written before its original");
        let copy = |before| world.storage.get(&format!("{}/{}", STORES[cluster], log::copy_path(before)));
        let is_safe =
            |before| copy(before).is_some() || world.checks.logs.borrow()[cluster].harmed.contains(&before);
        ensure!(position.checked_sub(1).is_none_or(is_safe), "{path} follows an entry that has no copy");
        super::log::before_write(writer, cluster, &path, bytes)?;
        world.checks.logs.borrow_mut()[cluster].hashes.extend(hash);
    } else if hash != entry {
        let fills_a_hole = is_original && is_harmed && hash.is_some() && world.storage.get(&path).is_none();
        ensure!(fills_a_hole, "the log's entry {path} is replaced or deleted");
        world.see(Seen::ZombieFilledHole);
    } else if is_harmed {
        world.see(Seen::LogFileRepaired);
    }
    Ok(())
}
