//! What an output says, whatever its format and however its rows are divided into parts.

use lockstep_reference::Values;
use xxhash_rust::xxh3::xxh3_64;

use crate::support::Site;
use crate::support::watcher::SUCCESS;

/// A hash of every bit of every row. `None` unless the folder is a complete output.
pub fn digest(site: &Site, output_url: &str) -> Option<u64> {
    // The reader would take a bucket's keys from this process's environment.
    let (folder, copy) = (site.store(output_url), tempfile::tempdir().unwrap());
    for file in folder.list("").unwrap() {
        std::fs::write(copy.path().join(&file.path), folder.get(&file.path).unwrap()).ok()?;
    }
    let output = lockstep_reference::read_output(copy.path().to_str().unwrap()).ok()?;
    let values = match output.values {
        Values::U64(integers) => integers,
        Values::F64(floats) => floats.into_iter().map(f64::to_bits).collect(),
    };
    let hash = |(row, id): (usize, u64)| {
        let fields = [id, values[row], output.predecessors.get(row).copied().unwrap_or(0)];
        xxh3_64(fields.map(u64::to_le_bytes).as_flattened())
    };
    Some(output.ids.into_iter().enumerate().map(hash).fold(0, u64::wrapping_add))
}

/// A hash of every line of a text output. `None` unless the folder is a complete output.
pub fn digest_of_text(site: &Site, output_url: &str) -> Option<u64> {
    let folder = site.store(output_url);
    let files = folder.list("").unwrap();
    files.iter().find(|file| file.path == SUCCESS)?;
    let hash = |path: &str| {
        let text = folder.get(path).unwrap();
        text.split_inclusive(|&byte| byte == b'\n').map(xxh3_64).fold(0, u64::wrapping_add)
    };
    let parts = files.iter().filter(|file| file.path != SUCCESS);
    Some(parts.map(|part| hash(&part.path)).fold(0, u64::wrapping_add))
}
