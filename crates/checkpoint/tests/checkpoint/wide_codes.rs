//! What a worker uses again from one checkpoint to the next, if a code has many fragments: connections, files and buffers.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use lockstep_checkpoint::keeper::{Action, DiskRoom, Event, TransferId};
use lockstep_protocol::{ErasureCode, FileName, Fragment, Protect, Rank, Sources, Tls};
use lockstep_testkit::Proxy;

use crate::checkpoint;
use crate::workers::{Worker, client, entries, pieces, read, wait_until};

const WIDE: ErasureCode = ErasureCode { data: 15, parity: 5 };
const NARROW: ErasureCode = ErasureCode { data: 12, parity: 4 };

/// One keeper takes all fragments, each through a proxy of its own.
struct Group {
    code: ErasureCode,
    writer: Worker,
    keeper: Worker,
    proxies: Vec<Proxy>,
}

impl Group {
    fn new(code: ErasureCode) -> Group {
        let (writer, keeper) = (Worker::start(), Worker::start());
        writer.service.allow(DiskRoom { disk_bytes: u64::MAX, memory_bytes: 1 << 30 });
        let proxies = (0..code.fragments()).map(|_| Proxy::to(keeper.address.parse().unwrap())).collect();
        Group { code, writer, keeper, proxies }
    }

    /// Protects a segment of so many bytes, and reads it back without its first fragments.
    fn protect(&self, superstep: u64, bytes: usize) {
        let (segment, code, content) = (checkpoint(superstep).segment(Rank(0)), self.code, pieces(bytes));
        let bytes = self.writer.put(segment, &content);
        let targets = (0..).zip(&self.proxies).map(|(index, it)| (index, it.address().to_string())).collect();
        let order = Protect { segment, sources: Sources::default(), code, targets, bytes_per_second: None };
        self.writer.perform(Action::Protect(TransferId(0), order));
        assert_eq!(self.writer.await_end(), Ok(bytes));
        (0..code.fragments()).for_each(|_| assert!(matches!(self.keeper.next_event(), Event::Kept(..))));
        let fragments = self.fragments().skip(code.parity.into()).map(|it| (it, self.keeper.address.clone()));
        let sources = Sources { fragments: fragments.collect(), ..Sources::default() };
        assert!(read(segment, &sources).unwrap() == content);
    }

    fn release(&self, superstep: u64) {
        let segment = checkpoint(superstep).segment(Rank(0));
        self.writer.perform(Action::Delete(segment.into()));
        let names = self.fragments().map(|it| FileName { segment, fragment: Some(it) });
        names.for_each(|name| self.keeper.perform(Action::Delete(name)));
    }

    fn fragments(&self) -> impl Iterator<Item = Fragment> {
        (0..self.code.fragments() as u8).map(|index| Fragment { code: self.code, index })
    }

    fn connections(&self) -> u64 {
        self.proxies.iter().map(Proxy::connections).sum()
    }
}

#[test]
fn connections_last_until_they_are_cut_or_old_or_their_worker_keeps_nothing() {
    let group = Group::new(WIDE);
    (1..=3).for_each(|superstep| group.protect(superstep, 100_000));
    assert_eq!(group.connections(), 20);

    group.proxies[..3].iter().for_each(Proxy::cut);
    group.protect(4, 100_000);
    assert_eq!(group.connections(), 23);

    group.writer.service.tick(Instant::now() + Duration::from_secs(60));
    group.protect(5, 100_000);
    assert_eq!(group.connections(), 43);

    (1..=5).for_each(|superstep| group.release(superstep));
    group.protect(6, 100_000);
    assert_eq!(group.connections(), 63);
}

#[test]
fn no_connection_lasts_for_a_narrow_code_or_without_memory_to_spare() {
    for (code, memory_bytes) in [(NARROW, 1 << 30), (WIDE, 0)] {
        let group = Group::new(code);
        group.writer.service.allow(DiskRoom { disk_bytes: u64::MAX, memory_bytes });
        (1..=2).for_each(|superstep| group.protect(superstep, 100_000));
        assert_eq!(group.connections(), 2 * code.fragments() as u64);
    }
}

#[test]
fn the_files_of_released_fragments_are_emptied_and_used_again_and_go_with_the_last_file() {
    let group = Group::new(WIDE);
    let files = || group.keeper.paths().into_iter().map(|path| path.metadata().unwrap());
    let inodes = || std::collections::BTreeSet::from_iter(files().map(|it| it.ino()));
    (1..=2).for_each(|superstep| group.protect(superstep, 5_000_000));
    assert_eq!(entries(&group.keeper.scratch()).len(), 1);
    let before = inodes();
    group.release(1);
    wait_until(|| files().filter(|it| it.len() == 0).count() == 20);
    wait_until(|| group.keeper.service.disk_bytes() == files().map(|it| it.len()).sum::<u64>());

    group.protect(3, 1_000_000);
    assert_eq!(inodes(), before);
    (2..=3).for_each(|superstep| group.release(superstep));
    wait_until(|| [&group.writer, &group.keeper].iter().all(|it| entries(&it.scratch()).is_empty()));
}

#[test]
fn parity_that_is_written_over_an_earlier_checkpoints_reads_back() {
    let group = Group::new(WIDE);
    for (superstep, bytes) in (1..).zip([9_000_000, 10_000_000, 8_500_000]) {
        group.protect(superstep, bytes);
        assert_eq!(group.writer.paths().len() as u64, superstep + u64::from(WIDE.parity));
    }
}

#[test]
fn fragments_of_any_size_read_back() {
    let (group, mut random) = (Group::new(ErasureCode { data: 1, parity: 1 }), fastrand::Rng::with_seed(88));
    // Each is about as large as its segment, and a batch is eight pages.
    for (superstep, pages) in (0..).zip([1, 2, 3, 7, 8, 8, 8, 9, 16, 16, 16, 19]) {
        group.protect(superstep, (pages << 15) - random.usize(..300));
    }
}

#[test]
fn more_writers_than_the_worker_has_buffers_take_turns_and_all_read_back() {
    let (worker, mut random) = (Worker::start(), fastrand::Rng::with_seed(97));
    let name = |rank| checkpoint(1).segment(Rank(rank));
    let contents = Vec::from_iter((0..30).map(|_| pieces(random.usize(300_000..1_500_000))));
    let create = |rank| (rank, 0, client(Tls::Auto).create_segment(&worker.address, name(rank)).unwrap());
    let mut writers = Vec::from_iter((0..30).map(create));
    while !writers.is_empty() {
        let (rank, key, mut bundle) = writers.swap_remove(random.usize(..writers.len()));
        match contents[rank as usize].get(key) {
            Some(piece) => {
                bundle.append(key as u64, piece).unwrap();
                writers.push((rank, key + 1, bundle));
            }
            None => drop(bundle.finish().unwrap()),
        }
    }
    (0..)
        .zip(&contents)
        .for_each(|(rank, it)| assert!(read(name(rank), &worker.as_source()).unwrap() == *it));
}
