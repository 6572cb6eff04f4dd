//! Finds the numbers of strings that all members have.

use lockstep_engine::{Plan, Result, parallel_map};
use lockstep_graph::Strings;
use lockstep_net::Mesh;

use super::{Bounds, runs};

/// Returns the number of each of the `strings`, if it is a vertex. All members call this together, with the same.
pub fn numbers_of(mesh: &Mesh, plan: &Plan, strings: &Strings) -> Result<Vec<Option<u64>>> {
    let bounds = Bounds::agree(mesh, runs(plan))?;
    let own = parallel_map(Vec::from_iter(runs(plan).filter(|it| !it.1.is_empty())), |(), (id, run)| {
        let start = strings.search(run.cursor().get(0)).unwrap_or_else(|place| place);
        let end = strings.search(run.cursor().get(run.len() - 1)).map_or_else(|place| place, |last| last + 1);
        let mut cursor = strings.cursor();
        let find = |place| Some((place, bounds.first_of(id) + run.search(cursor.get(place)).ok()? as u64));
        Ok(Vec::from_iter((start..end).filter_map(find)))
    })?;
    let mut numbers = vec![None; strings.len()];
    for (place, number) in mesh.all_gather(own.concat())?.into_iter().flatten() {
        numbers[place] = Some(number);
    }
    Ok(numbers)
}
