//! How many workers a job's input can keep busy. Fewer workers share the same cores and memory, and start sooner.

use std::fs;
use std::path::Path;

use lockstep_protocol::InputSpec;

/// Starting a worker takes about as long as loading this much text.
const BYTES_A_WORKER: u64 = 2 << 20;
/// A folder with more files than this is not small, and is not measured.
const MOST_FILES: usize = 256;

/// Returns `None` unless all of the graph is in plain files or folders of files on this machine.
pub fn workers_for(input: &InputSpec) -> Option<u32> {
    let urls =
        [&input.edges].into_iter().chain(&input.more_edges).chain(&input.vertices).chain(&input.labels);
    let bytes: u64 = urls.map(|url| bytes_in(Path::new(url))).sum::<Option<_>>()?;
    bytes.div_ceil(BYTES_A_WORKER).max(1).try_into().ok()
}

fn bytes_in(path: &Path) -> Option<u64> {
    let file_bytes = |path: &Path| fs::metadata(path).ok().filter(fs::Metadata::is_file).map(|it| it.len());
    let Ok(entries) = fs::read_dir(path) else { return file_bytes(path) };
    entries.enumerate().map(|(nth, entry)| file_bytes(&entry.ok().filter(|_| nth < MOST_FILES)?.path())).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_files_that_can_be_measured_limit_the_workers() {
        let folder = tempfile::tempdir().unwrap();
        let url = |name: &str| folder.path().join(name).to_str().unwrap().to_owned();
        let workers = |edges, vertices| workers_for(&InputSpec { edges, vertices, ..InputSpec::default() });
        fs::write(url("small"), "1 2\n").unwrap();
        fs::File::create(url("large")).unwrap().set_len(3 * BYTES_A_WORKER).unwrap();
        assert_eq!(workers(url("small"), None), Some(1));
        assert_eq!([workers(url(""), None), workers(url("small"), Some(url("large")))], [Some(4); 2]);
        fs::create_dir(url("nested")).unwrap();
        for unknown in [url(""), url("*.tsv"), "s3://bucket/edges".into(), "generated:web?scale=30".into()] {
            assert_eq!(workers(unknown, None), None);
        }
    }
}
