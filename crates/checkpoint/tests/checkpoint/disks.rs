//! What a worker finds after a restart, and what it does about damaged files and failed disks.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use lockstep_checkpoint::Location;
use lockstep_checkpoint::keeper::{Action, DiskRoom, Event};
use lockstep_protocol::{Rank, SegmentName, Tls};
use lockstep_store::Error;

use crate::checkpoint;
use crate::workers::{Worker, client, entries, flip_bit, pieces, read, wait_until};

const MOMENT: Duration = Duration::from_millis(100);

fn segment(rank: u32) -> SegmentName {
    checkpoint(10).segment(Rank(rank))
}

/// Copies a worker's state directories, which is how its successor finds them: with no lock.
fn copy_disk(worker: &Worker, scratch: &Path) {
    for path in worker.paths() {
        let copy = scratch.join(path.strip_prefix(worker.scratch()).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(path, copy).unwrap();
    }
}

fn named(name: &'static str) -> impl FnOnce(PathBuf) -> Location {
    move |scratch| Location::new(scratch, "store", Some(name))
}

#[test]
fn a_restarted_worker_finds_its_files_and_one_of_another_name_or_store_does_not() {
    let (worker, content) = (Worker::start(), pieces(100_000));
    let bytes = worker.put(segment(0), &content);
    assert_eq!(fs::metadata(&entries(&worker.scratch())[0]).unwrap().mode() & 0o777, 0o700);

    let successor = Worker::start_with(|scratch| copy_disk(&worker, scratch), named("w"));
    assert_eq!(successor.found, [Event::Kept(segment(0).into(), bytes)]);
    assert!(read(segment(0), &successor.as_source()).unwrap() == content);
    for (store, name) in [("store", Some("v")), ("store", None), ("other", Some("w"))] {
        let other = Worker::start_with(|it| copy_disk(&worker, it), |it| Location::new(it, store, name));
        assert_eq!((other.found.len(), other.paths().len()), (0, 1));
    }
}

#[test]
fn a_live_workers_directory_is_never_taken_over() {
    let worker = Worker::start();
    worker.put(segment(0), &pieces(1000));
    let namesake = Worker::start_scanning(|_| {}, |_| named("w")(worker.scratch()));
    assert!(namesake.is_silent_for(MOMENT));
    namesake.put(segment(1), &pieces(1000));
    assert_eq!(entries(&worker.scratch()).len(), 2);
}

#[test]
fn a_worker_without_a_name_takes_one_directory_and_later_those_that_nobody_came_for() {
    let unnamed = |scratch| Location::new(scratch, "store", None);
    let before = [0, 1].map(|rank| (rank, Worker::start_with(|_| {}, unnamed)));
    before.iter().for_each(|(rank, worker)| _ = worker.put(segment(*rank), &pieces(1000)));
    let after = Worker::start_with(|it| before.iter().for_each(|(_, worker)| copy_disk(worker, it)), unnamed);
    assert_eq!(after.found.len(), 1);
    assert!(matches!(after.next_event(), later @ Event::Kept(..) if later != after.found[0]));
}

#[test]
fn a_directory_that_others_could_write_to_is_left_alone() {
    let worker = Worker::start();
    worker.put(segment(0), &pieces(1000));
    let prepare = |scratch: &Path| {
        copy_disk(&worker, scratch);
        fs::set_permissions(&entries(scratch)[0], Permissions::from_mode(0o777)).unwrap();
    };
    assert_eq!(Worker::start_with(prepare, named("w")).found, []);
}

#[test]
fn the_scan_removes_files_that_a_crash_cut_short_and_no_file_of_a_user() {
    let worker = Worker::start();
    worker.put(segment(0), &pieces(100_000));
    let whole = fs::read(&worker.paths()[0]).unwrap();
    let prepare = |scratch: &Path| {
        copy_disk(&worker, scratch);
        let directory = &entries(scratch)[0];
        fs::write(&entries(directory)[0], &whole[..whole.len() - 1]).unwrap();
        fs::write(directory.join("empty.kept"), "").unwrap();
        fs::write(directory.join("headless.kept"), &whole[1..]).unwrap();
        fs::write(directory.join("notes.txt"), "mine").unwrap();
    };
    let successor = Worker::start_with(prepare, named("w"));
    assert_eq!(successor.found, []);
    assert!(matches!(&successor.paths()[..], [only] if only.ends_with("notes.txt")));
}

#[test]
fn a_damaged_missing_or_swapped_file_is_never_served_and_is_reported_lost() {
    let damages: [fn(&Path, &Path); 4] = [
        |path, _| flip_bit(path, 50_000),
        |path, _| fs::remove_file(path).unwrap(),
        |path, _| fs::File::options().write(true).open(path).unwrap().set_len(40_000).unwrap(),
        |path, other| _ = fs::copy(other, path).unwrap(),
    ];
    let other = Worker::start();
    other.put(segment(1), &pieces(100_000));
    for damage in damages {
        let worker = Worker::start();
        worker.put(segment(0), &pieces(100_000));
        damage(&worker.paths()[0], &other.paths()[0]);
        assert!(matches!(read(segment(0), &worker.as_source()), Err(Error::NotFound(_))));
        assert_eq!(worker.next_event(), Event::Lost(segment(0).into()));
        wait_until(|| entries(&worker.scratch()).is_empty());
    }
}

#[test]
fn deleting_the_last_file_or_abandoning_a_put_leaves_nothing() {
    let worker = Worker::start();
    let mut abandoned = client(Tls::Auto).create_segment(&worker.address, segment(0)).unwrap();
    abandoned.append(0, &[7; 100_000]).unwrap();
    assert_eq!(worker.paths().len(), 1);
    drop(abandoned);
    wait_until(|| entries(&worker.scratch()).is_empty());

    worker.put(segment(0), &pieces(1000));
    worker.perform(Action::Delete(segment(0).into()));
    assert!(read(segment(0), &worker.as_source()).is_err());
    wait_until(|| entries(&worker.scratch()).is_empty());
}

#[test]
fn the_first_content_of_a_name_stays() {
    let worker = Worker::start();
    worker.put(segment(0), &pieces(1000));
    worker.try_put(segment(0), &pieces(2000)).unwrap();
    assert!(read(segment(0), &worker.as_source()).unwrap() == pieces(1000));
}

#[test]
fn without_a_disk_files_go_to_memory_as_far_as_that_is_allowed() {
    let (worker, content) = (Worker::start(), pieces(600_000));
    fs::remove_dir(worker.scratch()).unwrap();
    fs::write(worker.scratch(), "").unwrap();
    worker.service.allow(DiskRoom { disk_bytes: u64::MAX, memory_bytes: 1 << 20 });
    worker.put_in_memory(segment(0), &content);
    assert!(read(segment(0), &worker.as_source()).unwrap() == content);

    let refusal = worker.try_put(segment(1), &content).unwrap_err().to_string();
    assert!(refusal.contains("scratch: File exists") && refusal.contains("no room in memory"), "{refusal}");
    assert!(matches!(worker.next_event(), Event::Refused(_)));
    assert_eq!(worker.next_event(), Event::Missed(segment(1).checkpoint));
    assert!((600_000..610_000).contains(&worker.service.memory_bytes()));

    // The worker makes its scratch folder again.
    fs::remove_file(worker.scratch()).unwrap();
    worker.put(segment(1), &content);
    worker.perform(Action::Delete(segment(0).into()));
    wait_until(|| worker.service.memory_bytes() == 0);
}

#[test]
fn a_file_that_outgrows_the_disk_moves_to_memory_with_what_it_has() {
    let (worker, content) = (Worker::start(), pieces(600_000));
    worker.service.allow(DiskRoom { disk_bytes: 300_000, memory_bytes: 1 << 20 });
    worker.put_in_memory(segment(0), &content);
    assert!(read(segment(0), &worker.as_source()).unwrap() == content);
    assert!(worker.paths().is_empty() && worker.service.memory_bytes() > 600_000);
}

#[test]
fn an_ephemeral_workers_files_have_no_names() {
    let worker = Worker::start_with(|_| {}, Location::ephemeral);
    worker.put(segment(0), &pieces(100_000));
    assert!(read(segment(0), &worker.as_source()).unwrap() == pieces(100_000));
    assert_eq!((entries(&worker.scratch()).len(), worker.service.memory_bytes()), (0, 0));
}

#[test]
fn a_worker_takes_its_files_over_however_late_its_predecessor_ends() {
    let (worker, mut lock) = (Worker::start(), None);
    let bytes = worker.put(segment(0), &pieces(1000));
    let prepare = |scratch: &Path| {
        copy_disk(&worker, scratch);
        lock.insert(fs::File::open(&entries(scratch)[0]).unwrap()).lock().unwrap();
    };
    let successor = Worker::start_scanning(prepare, named("w"));
    assert!(successor.is_silent_for(25 * MOMENT));
    drop(lock);
    assert_eq!(successor.await_scan(), [Event::Kept(segment(0).into(), bytes)]);
}

/// Puts a link to itself in the place of the one kept file, which nobody can open. Returns what undoes that.
fn obstruct(scratch: &Path) -> impl FnOnce() + use<> {
    let path = entries(&entries(scratch)[0]).remove(0);
    let aside = path.with_extension("aside");
    fs::rename(&path, &aside).unwrap();
    symlink(&path, &path).unwrap();
    move || {
        assert!(path.is_symlink(), "it has been deleted");
        fs::rename(aside, path).unwrap();
    }
}

#[test]
fn a_file_that_cannot_be_read_for_a_while_is_neither_counted_on_nor_deleted() {
    let (worker, content, mut repair) = (Worker::start(), pieces(100_000), None);
    let kept = Event::Kept(segment(0).into(), worker.put(segment(0), &content));
    let prepare = |scratch: &Path| {
        copy_disk(&worker, scratch);
        repair = Some(obstruct(scratch));
    };
    let successor = Worker::start_scanning(prepare, named("w"));
    assert!(successor.is_silent_for(MOMENT));
    repair.unwrap()();
    assert_eq!(successor.await_scan(), std::slice::from_ref(&kept));

    let repair = obstruct(&successor.scratch());
    assert!(read(segment(0), &successor.as_source()).is_err());
    assert_eq!(successor.next_event(), Event::Unreadable(segment(0).into()));
    repair();
    assert_eq!(successor.next_event(), kept);
    assert!(read(segment(0), &successor.as_source()).unwrap() == content);
}

#[test]
fn a_file_whose_sync_fails_stays_readable_and_its_worker_takes_no_more() {
    let (worker, content) = (Worker::start(), pieces(1000));
    let mut bundle = client(Tls::Auto).create_segment(&worker.address, segment(0)).unwrap();
    (0..).zip(&content).for_each(|(key, piece)| bundle.append(key, piece).unwrap());
    wait_until(|| worker.paths().len() == 1);
    let mend = obstruct(&worker.scratch());
    let bytes = bundle.finish().unwrap();
    assert_eq!(worker.next_event(), Event::Syncing(segment(0).into(), bytes));
    assert!(matches!(worker.next_event(), Event::Refused(_)));
    assert_eq!(worker.next_event(), Event::KeptVolatile(segment(0).into(), bytes));
    mend();
    assert!(read(segment(0), &worker.as_source()).unwrap() == content);
}

#[test]
fn a_file_on_which_the_disk_hangs_is_reported_as_unreadable() {
    let worker = Worker::start();
    worker.put(segment(0), &pieces(1000));
    // Opening a pipe waits for a writer.
    let (path, source) = (worker.paths().remove(0), worker.as_source());
    fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    std::thread::spawn(move || read(segment(0), &source));
    let service = worker.service.clone();
    let watch = move || {
        for _ in 0..300 {
            service.tick(Instant::now() + 600 * MOMENT);
            std::thread::sleep(MOMENT);
        }
    };
    std::thread::spawn(watch);
    assert_eq!(worker.next_event(), Event::Unreadable(segment(0).into()));
}

#[test]
fn a_worker_finds_its_files_by_a_former_url_of_its_store() {
    let worker = Worker::start();
    worker.put(segment(0), &pieces(1000));
    let moved = |scratch| Location::new(scratch, "moved", Some("w")).with_alias("store");
    assert_eq!(Worker::start_with(|scratch| copy_disk(&worker, scratch), moved).found.len(), 1);
}

#[test]
fn a_large_segment_is_written_over_a_released_one_which_no_successor_takes_for_a_file() {
    let worker = Worker::start();
    let inodes = || Vec::from_iter(worker.paths().iter().map(|path| path.metadata().unwrap().ino()));
    // Files are released in order, so the deletion of a small one shows that the other has been dealt with.
    let release = |rank| {
        worker.put(segment(99), &[]);
        [rank, 99].into_iter().for_each(|rank| worker.perform(Action::Delete(segment(rank).into())));
        wait_until(|| worker.paths().len() == 2);
    };
    let lasting = Event::Kept(segment(0).into(), worker.put(segment(0), &pieces(1000)));
    worker.put(segment(1), &pieces(9_000_000));
    for (rank, bytes) in [(2, 9_500_000), (3, 8_600_000), (4, 8_599_990), (5, 10)] {
        release(rank - 1);
        let (before, content) = (inodes(), pieces(bytes));
        let successor = Worker::start_with(|scratch| copy_disk(&worker, scratch), named("w"));
        assert_eq!(
            (before.len(), &successor.found[..], successor.paths().len()),
            (2, &[lasting.clone()][..], 1)
        );

        let kept = Event::Kept(segment(rank).into(), worker.put(segment(rank), &content));
        assert!(inodes().iter().all(|it| before.contains(it)) && inodes().len() == 2);
        let successor = Worker::start_with(|scratch| copy_disk(&worker, scratch), named("w"));
        assert!(
            successor.found.contains(&kept)
                && read(segment(rank), &successor.as_source()).unwrap() == content
        );
    }
}

#[test]
fn a_released_segment_does_not_stay_if_room_is_short_or_is_asked_for_or_no_other_file_does() {
    let start = |disk_bytes| {
        let worker = Worker::start();
        worker.service.allow(DiskRoom { disk_bytes, memory_bytes: 0 });
        worker.put(segment(0), &pieces(1000));
        worker.put(segment(1), &pieces(9_000_000));
        worker.perform(Action::Delete(segment(1).into()));
        worker
    };
    let [short, asked, emptied] = [20_000_000, u64::MAX, u64::MAX].map(start);
    wait_until(|| short.paths().len() == 1);
    wait_until(|| client(Tls::Auto).ask_for_room(&asked.address).unwrap() && asked.paths().len() == 1);
    emptied.perform(Action::Delete(segment(0).into()));
    wait_until(|| entries(&emptied.scratch()).is_empty() && emptied.service.disk_bytes() == 0);
}
