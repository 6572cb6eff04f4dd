//! What shows that a local file is no longer the one that was listed, although it has kept its size and modification time.
//!
//! A hash is sure, so the listing has one of as many files as can be read while a client waits. For the others only the
//! change time is left. A `chown` that changes nothing moves that too, so it counts only until the job has read the file.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::LazyLock;
use std::time::UNIX_EPOCH;

use lockstep_protocol::InputFault;
use lockstep_store::{Object, calls};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::find::FileSet;
use crate::file::{FOLDER_READ_BYTES, count_read};
use crate::{Error, Result};

const MOST_WHOLE_BYTES: u64 = 1 << 30;
/// Opening a file counts as reading so much.
const LEAST_FILE_BYTES: u64 = 128 << 10;
/// Of so many further files, so many first bytes are hashed.
const SAMPLED_FILES: usize = 256;
const SAMPLE_BYTES: u64 = 64 << 10;
/// Decay leaves no trace in a file's times, so hashes of up to this much in all are compared without a reason.
const MOST_ROUTINE_BYTES: u64 = 16 << 20;

static BOOT: LazyLock<Option<u64>> =
    LazyLock::new(|| fs::read("/proc/sys/kernel/random/boot_id").ok().map(|id| xxh3_64(&id)));

/// It is sorted by the hashes of the files' paths. Every executor holds it, so an entry is kept small.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Evidence(Vec<(u64, Listed)>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Listed {
    state: State,
    /// How many of the first bytes are hashed, and their hash.
    start: Option<(u64, u64)>,
}

/// What the file system says of a file. Each machine may have a copy of its own, whose change time says nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct State {
    bytes: u64,
    /// In nanoseconds.
    change_time: i64,
    /// A hash of its mode, owners and number of links. A change to one of these explains a new change time.
    attributes: u64,
    identity: Identity,
    folder: Identity,
    /// A hash of the running kernel and its number for the disk.
    disk: Option<u64>,
}

/// A hash of an inode's number, and of its time of birth if that is kept. New disks give out the same numbers.
type Identity = u64;

fn digest<const N: usize>(numbers: [u64; N]) -> u64 {
    xxh3_64(numbers.map(u64::to_le_bytes).as_flattened())
}

impl State {
    fn of(path: &str) -> Option<State> {
        let _call = calls::begin_if_folder(&path.into())?;
        let identity = |it: &Metadata| {
            let birth = it.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
            digest([it.ino(), birth.unwrap_or_default().as_nanos() as u64])
        };
        // A pipe that has taken the file's place would never open.
        let file = fs::metadata(path).ok().filter(Metadata::is_file)?;
        Some(State {
            bytes: file.len(),
            change_time: file.ctime().wrapping_mul(1_000_000_000).wrapping_add(file.ctime_nsec()),
            attributes: digest([file.mode().into(), file.uid().into(), file.gid().into(), file.nlink()]),
            identity: identity(&file),
            folder: identity(&fs::metadata(Path::new(path).parent()?).ok()?),
            disk: BOOT.map(|boot| digest([boot, file.dev()])),
        })
    }

    /// Whether the listed file itself may have been written to, or has been replaced.
    fn casts_doubt_on(&self, listed: &State) -> bool {
        self.change_time != listed.change_time
            && match self.identity == listed.identity {
                true => self.attributes == listed.attributes,
                false => self.folder == listed.folder || self.disk.is_some() && self.disk == listed.disk,
            }
    }
}

impl Evidence {
    /// The paths of the `files` are whole URLs. A recovery reads the `tables` among them again, so those are hashed whole
    /// at any size.
    pub(super) fn of<'a>(files: Vec<Object>, tables: impl Iterator<Item = &'a FileSet>) -> Evidence {
        let urls = BTreeSet::from_iter(tables.flat_map(FileSet::with_whole_urls).map(|file| file.path));
        let (of_tables, of_graph) = files.into_iter().partition(|file| urls.contains(&file.path));
        Evidence::sorted(
            [Evidence::within(of_tables, u64::MAX).0, Evidence::within(of_graph, MOST_WHOLE_BYTES).0]
                .concat(),
        )
    }

    fn sorted(mut entries: Vec<(u64, Listed)>) -> Evidence {
        entries.sort_unstable_by_key(|&(key, _)| key);
        Evidence(entries)
    }

    /// Returns what it has on the files of one `set`.
    pub(crate) fn on(&self, set: &FileSet) -> Evidence {
        Evidence::sorted(set.with_whole_urls().filter_map(|file| self.entry(&file.path).cloned()).collect())
    }

    fn entry(&self, path: &str) -> Option<&(u64, Listed)> {
        Some(&self.0[self.0.binary_search_by_key(&xxh3_64(path.as_bytes()), |&(key, _)| key).ok()?])
    }

    fn within(mut files: Vec<Object>, most_bytes: u64) -> Evidence {
        files.retain(|file| file.path.starts_with('/'));
        files.sort_by_key(|file| file.bytes);
        let costs = || files.iter().map(|file| file.bytes.max(LEAST_FILE_BYTES));
        // If some files are left to their change times anyway, it does not pay to read much of the others.
        let all_fit = costs().fold(0, u64::saturating_add) <= most_bytes;
        let mut left = if all_fit { most_bytes } else { most_bytes.min(MOST_ROUTINE_BYTES) };
        let whole = costs().map_while(|cost| left.checked_sub(cost).map(|rest| left = rest)).count();
        let stride = (files.len() - whole).div_ceil(SAMPLED_FILES);
        let listed = |(nth, Object { path, bytes, .. }): (usize, &Object)| {
            let state = State::of(path)?;
            let hashed = match nth.checked_sub(whole) {
                None => Some(*bytes),
                Some(beyond) => (beyond % stride == 0).then_some(SAMPLE_BYTES.min(*bytes)),
            };
            let start = hashed.and_then(|bytes| Some((bytes, hash_of(path, bytes)?)));
            Some((xxh3_64(path.as_bytes()), Listed { state, start }))
        };
        Evidence::sorted(files.par_iter().enumerate().filter_map(listed).collect())
    }

    /// Fails if a hash proves that one of the `files` has changed.
    pub(super) fn check_hashes(&self, files: &[Object]) -> Result<()> {
        let hashed_bytes: u64 = self.0.iter().filter_map(|(_, listed)| Some(listed.start?.0)).sum();
        files.iter().try_for_each(|Object { path, .. }| match self.compare(path) {
            Some((listed, now)) if hashed_bytes <= MOST_ROUTINE_BYTES || now != listed.state => {
                listed.check_hash(path)
            }
            _ => Ok(()),
        })
    }

    /// Fails if the file that has just been read at `path` may not be the one that was listed.
    pub(crate) fn check_read(&self, path: &str) -> Result<()> {
        match self.compare(path).filter(|(listed, now)| now.casts_doubt_on(&listed.state)) {
            None => Ok(()),
            Some((listed, now)) if listed.start.is_some_and(|(bytes, _)| bytes == now.bytes) => {
                listed.check_hash(path)
            }
            Some(_) => Err(changed(path, "has been touched or changed since the job listed it")),
        }
    }

    /// A file that cannot be seen matters only to whoever must read it.
    fn compare(&self, path: &str) -> Option<(&Listed, State)> {
        Some((&self.entry(path)?.1, State::of(path)?))
    }
}

impl Listed {
    fn check_hash(&self, path: &str) -> Result<()> {
        let differs = |(bytes, hash)| hash_of(path, bytes).is_some_and(|now| now != hash);
        if self.start.is_some_and(differs) {
            Err(changed(path, "has changed since the job first read it"))
        } else {
            Ok(())
        }
    }
}

fn changed(path: &str, how: &str) -> Error {
    let why = format!(
        "{path} {how}, although it has kept its size and modification time; leave the input alone while a job runs, and \
         submit the job again"
    );
    Error::Inaccessible { url: path.to_owned(), fault: InputFault::Changed, why }
}

fn hash_of(path: &str, bytes: u64) -> Option<u64> {
    let file = calls::begin_if_folder(&path.into()).and_then(|_call| File::open(path).ok())?;
    let of_block = |buffer: &mut Vec<u8>, nth: u64| {
        let (_call, start) = (calls::begin_if_folder(&path.into()), nth * FOLDER_READ_BYTES);
        buffer.resize(FOLDER_READ_BYTES.min(bytes - start) as usize, 0);
        file.read_exact_at(buffer, start).ok()?;
        count_read(buffer.len() as u64);
        Some(xxh3_64_with_seed(buffer, nth))
    };
    let hashes = (0..bytes.div_ceil(FOLDER_READ_BYTES)).into_par_iter().map_init(Vec::new, of_block);
    hashes.try_reduce(|| 0, |one, other| Some(one.wrapping_add(other)))
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    /// Returns whether a file passes after a `change`, if it was hashed and if it was too large for that.
    fn passes(change: impl Fn(&str)) -> [bool; 2] {
        [MOST_WHOLE_BYTES, 0].map(|most_bytes| {
            let site = tempfile::tempdir().unwrap();
            let path = &format!("{}/edges", site.path().display());
            fs::write(path, text("3 4\n")).unwrap();
            let evidence =
                Evidence::within(FileSet::find(path).unwrap().with_whole_urls().collect(), most_bytes);
            // The clock of a file system may tick only every few milliseconds.
            let (probe, time) = (&format!("{path}.probe"), |path| State::of(path).unwrap().change_time);
            while fs::write(probe, "x").map(|()| time(probe) <= time(path)).unwrap() {}
            change(path);
            evidence.check_read(path).is_ok()
        })
    }

    fn text(last_line: &str) -> String {
        "1 2\n".repeat(SAMPLE_BYTES as usize) + last_line
    }

    fn replace(path: &str, last_line: &str) {
        fs::write(format!("{path}.new"), text(last_line)).unwrap();
        fs::rename(format!("{path}.new"), path).unwrap();
    }

    #[test]
    fn a_table_is_hashed_whole_beside_a_graph_that_is_too_large_for_that() {
        let site = tempfile::tempdir().unwrap();
        for nth in 0..400 {
            fs::write(site.path().join(nth.to_string()), "1\n").unwrap();
        }
        let table = FileSet::find(site.path().to_str().unwrap()).unwrap();
        let graph =
            Object { path: table.url_at("graph"), bytes: 2 * MOST_WHOLE_BYTES, ..table.files[0].clone() };
        let evidence = Evidence::of(table.with_whole_urls().chain([graph]).collect(), [&table].into_iter());
        assert_eq!(evidence.on(&table).0.iter().filter(|(_, listed)| listed.start.is_some()).count(), 400);
        assert!(size_of_val(&evidence.0[..]) <= 400 * 100);
    }

    #[test]
    fn other_content_is_noticed_at_any_size_and_other_attributes_do_no_harm() {
        assert_eq!(passes(|path| fs::write(path, text("3 5\n")).unwrap()), [false; 2]);
        assert_eq!(passes(|path| replace(path, "3 5\n")), [false; 2]);
        assert_eq!(passes(|path| replace(path, "3 4\n")), [true, false]);
        assert_eq!(
            passes(|path| fs::set_permissions(path, Permissions::from_mode(0o400)).unwrap()),
            [true; 2]
        );
        assert_eq!(passes(|path| fs::hard_link(path, format!("{path}.link")).unwrap()), [true; 2]);
    }
}
