//! Writes the members' machines as runs, for `#[serde(with)]`. Machines mostly have consecutive ranks and equal
//! sizes, so what a member is told does not grow with the cluster.

use std::iter::repeat_n;
use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A few bytes can claim any number of members, so the decoder has a limit.
const MOST_MEMBERS: u64 = 1 << 20;

/// Stands for `count` machines, numbered from `first` on, that each have `size` consecutive ranks.
#[derive(Serialize, Deserialize)]
struct Run {
    first: u32,
    count: u32,
    size: u32,
}

pub fn serialize<S: Serializer>(machines: &[u32], serializer: S) -> Result<S::Ok, S::Error> {
    let mut runs: Vec<Run> = Vec::new();
    for (machine, size) in machines.chunk_by(u32::eq).map(|ranks| (ranks[0], ranks.len() as u32)) {
        match runs.last_mut() {
            Some(run) if (run.first + run.count, run.size) == (machine, size) => run.count += 1,
            _ => runs.push(Run { first: machine, count: 1, size }),
        }
    }
    runs.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<[u32]>, D::Error> {
    let mut machines = Vec::new();
    for Run { first, count, size } in Vec::deserialize(deserializer)? {
        let members = machines.len() as u64 + u64::from(count) * u64::from(size);
        if size == 0 || members > MOST_MEMBERS || u64::from(first) > MOST_MEMBERS {
            return Err(D::Error::custom("the list of machines is out of range"));
        }
        machines.extend((first..first + count).flat_map(|machine| repeat_n(machine, size as usize)));
    }
    Ok(machines.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Machines(#[serde(with = "super")] Arc<[u32]>);

    #[test]
    fn a_large_cluster_with_a_few_moved_ranks_takes_few_bytes() {
        for size in [1, 8] {
            let mut machines = Vec::from_iter((0..2000).map(|rank| rank / size));
            machines.swap_remove(77);
            let bytes = postcard::to_stdvec(&Machines(machines.clone().into())).unwrap();
            assert!(bytes.len() < 40);
            assert_eq!(*postcard::from_bytes::<Machines>(&bytes).unwrap().0, *machines);
        }
        let vast = postcard::to_stdvec(&vec![Run { first: 0, count: u32::MAX, size: u32::MAX }]).unwrap();
        assert!(postcard::from_bytes::<Machines>(&vast).is_err());
    }
}
