//! Connections that last from one checkpoint to the next, and the few threads that serve them.

use std::time::{Duration, Instant};

use lockstep_checkpoint::keeper::Event;
use lockstep_protocol::{ErasureCode, Fragment, Protect, Rank, Sources, Tls, TransferFailure};
use lockstep_testkit::{Direction, Proxy};

use crate::checkpoint;
use crate::transfers::{order, protect};
use crate::workers::{Worker, client, pieces, read, wait_until};

const CODE: ErasureCode = ErasureCode { data: 1, parity: 1 };

/// A writer whose only target lies behind a proxy.
struct Pair {
    writer: Worker,
    keeper: Worker,
    proxy: Proxy,
}

impl Pair {
    fn start() -> Pair {
        let keeper = Worker::start();
        Pair { writer: Worker::start(), proxy: Proxy::to(keeper.address.parse().unwrap()), keeper }
    }

    /// Protects a new segment, and checks that the keeper then gives it back.
    fn protect(&self, superstep: u64) -> Result<(), TransferFailure> {
        let (segment, content) =
            (checkpoint(superstep).segment(Rank(0)), pieces(300_000 + superstep as usize));
        self.writer.put(segment, &content);
        let targets = [(1, self.proxy.address().to_string())].into();
        protect(&self.writer, Protect { segment, targets, ..order(CODE, &[]) })?;
        assert!(matches!(self.keeper.next_event(), Event::Kept(name, _) if name.segment == segment));
        let fragments = [(Fragment { code: CODE, index: 1 }, self.keeper.address.clone())].into();
        assert!(read(segment, &Sources { fragments, ..Sources::default() }).unwrap() == content);
        Ok(())
    }
}

#[test]
fn checkpoints_share_a_connection_until_it_is_cut_or_has_long_been_unused() {
    let pair = Pair::start();
    let connections_after = |superstep| pair.protect(superstep).map(|()| pair.proxy.connections()).unwrap();
    assert_eq!([1, 2, 3].map(connections_after), [1; 3]);
    pair.proxy.cut();
    assert_eq!([4, 5].map(connections_after), [2; 2]);
    pair.writer.service.tick(Instant::now() + Duration::from_secs(3600));
    assert_eq!(connections_after(6), 3);
}

#[test]
fn a_connection_that_has_died_silently_is_replaced_and_a_target_that_has_is_named() {
    let pair = Pair::start();
    pair.protect(1).unwrap();
    pair.proxy.black_hole(Direction::Both);
    std::thread::scope(|scope| {
        scope.spawn({
            let proxy = &pair.proxy;
            move || {
                wait_until(|| proxy.connections() == 2);
                proxy.heal();
            }
        });
        pair.protect(2).unwrap();
    });
    pair.proxy.black_hole(Direction::Both);
    assert_eq!(pair.protect(3), Err(TransferFailure::Undelivered(vec![pair.proxy.address().to_string()])));
}

/// Each would keep a thread for a minute if the pool waited for its callers.
#[test]
fn callers_that_freeze_in_the_middle_of_a_request_hold_up_no_other() {
    let (worker, content) = (Worker::start(), pieces(20_000_000));
    let whole = checkpoint(1).segment(Rank(0));
    worker.put(whole, &content);
    let frozen_writers = Vec::from_iter((1..100).map(|rank| {
        let name = checkpoint(1).segment(Rank(rank));
        let mut bundle = client(Tls::Always).create_segment(&worker.address, name).unwrap();
        bundle.append(0, &content[0][..100_000]).unwrap();
        bundle
    }));
    let proxy = Proxy::to(worker.address.parse().unwrap());
    let sources = Sources { holders: vec![proxy.address().to_string()], ..Sources::default() };
    let bundles = Vec::from_iter((0..8).map(|_| client(Tls::Always).open_segment(whole, &sources).unwrap()));
    let asked_before = proxy.bytes_carried(Direction::ToTarget);
    proxy.black_hole(Direction::FromTarget);
    std::thread::scope(|scope| {
        let read_last_piece = |bundle: lockstep_store::bundle::BundleReader| {
            let mut piece = Vec::new();
            bundle.read_piece(2, &mut piece).map(|()| piece)
        };
        let readers = Vec::from_iter(bundles.into_iter().map(|it| scope.spawn(move || read_last_piece(it))));
        wait_until(|| proxy.bytes_carried(Direction::ToTarget) > asked_before);

        let other = checkpoint(2).segment(Rank(0));
        worker.put(other, &content);
        assert!(read(other, &worker.as_source()).unwrap() == content);
        proxy.heal();
        readers.into_iter().for_each(|it| assert!(it.join().unwrap().unwrap() == content[2]));
    });
    drop(frozen_writers);
    wait_until(|| worker.paths().len() == 2);
}

#[test]
fn reads_on_which_the_disk_hangs_hold_up_no_other() {
    let (worker, content) = (Worker::start(), pieces(1000));
    let [hung, sound] = [0, 1].map(|rank| checkpoint(1).segment(Rank(rank)));
    worker.put(hung, &content);
    let path = worker.paths().remove(0);
    worker.put(sound, &content);
    // Opening a pipe waits for a writer.
    std::fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    let proxy = Proxy::to(worker.address.parse().unwrap());
    for _ in 0..40 {
        let sources = Sources { holders: vec![proxy.address().to_string()], ..Sources::default() };
        std::thread::spawn(move || read(hung, &sources));
    }
    wait_until(|| proxy.connections() == 40);
    (0..10).for_each(|_| assert!(read(sound, &worker.as_source()).unwrap() == content));
}
