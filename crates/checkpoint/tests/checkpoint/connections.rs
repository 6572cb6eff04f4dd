//! The few threads that serve all of a worker's connections for files.

use lockstep_protocol::{Rank, Sources, Tls};
use lockstep_testkit::{Direction, Proxy};

use crate::checkpoint;
use crate::workers::{Worker, client, pieces, read, wait_until};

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
