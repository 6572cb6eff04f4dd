//! Protecting, repairing, uploading and reading segments among workers.

use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use lockstep_checkpoint::FileClient;
use lockstep_checkpoint::keeper::{Action, Event, TransferId};
use lockstep_protocol::{
    ErasureCode, Fragment, Permit, Protect, Rank, SegmentName, Sources, Tls, TransferFailure, Upload,
};
use lockstep_store::Error;
use lockstep_store::bundle::BundleReader;

use crate::checkpoint;
use crate::workers::{TIMEOUT, Worker, client, flip_bit, pieces, read, read_pieces, wait_until};

/// Nothing listens on port 0.
const NOWHERE: &str = "127.0.0.1:0";

fn segment() -> SegmentName {
    checkpoint(10).segment(Rank(3))
}

fn order(code: ErasureCode, targets: &[Worker]) -> Protect {
    let targets = (0..).zip(targets).map(|(index, worker)| (index, worker.address.clone())).collect();
    Protect { segment: segment(), sources: Sources::default(), code, targets, bytes_per_second: None }
}

fn protect(sender: &Worker, order: Protect) -> Result<u64, TransferFailure> {
    sender.perform(Action::Protect(TransferId(0), order));
    sender.await_end()
}

/// Returns the writer of a segment, the workers that keep its fragments, and where those are.
fn spread(code: ErasureCode, content: &[Vec<u8>]) -> (Worker, Vec<Worker>, Sources) {
    let (writer, keepers) = (Worker::start(), Vec::from_iter((0..code.fragments()).map(|_| Worker::start())));
    let (bytes, order) = (writer.put(segment(), content), order(code, &keepers));
    let fragments = order.targets.iter().map(|(index, at)| (Fragment { code, index: *index }, at.clone()));
    let sources = Sources { fragments: fragments.collect(), ..Sources::default() };
    assert_eq!(protect(&writer, order), Ok(bytes));
    keepers.iter().for_each(|it| assert!(matches!(it.next_event(), Event::Kept(_, size) if size == bytes)));
    (writer, keepers, sources)
}

fn without(sources: &Sources, is_lost: impl Fn(u8) -> bool) -> Sources {
    let mut sources = sources.clone();
    sources.fragments.iter_mut().filter(|(it, _)| is_lost(it.index)).for_each(|(_, at)| *at = NOWHERE.into());
    sources
}

#[test]
fn any_enough_fragments_give_the_segment_back_and_fewer_give_nothing() {
    for (data, parity, bytes) in [(1, 1, 0), (1, 2, 1_500_000), (2, 2, 1), (3, 2, 2_700_001)] {
        let (code, content) = (ErasureCode { data, parity }, pieces(bytes));
        let (writer, _keepers, sources) = spread(code, &content);
        assert_eq!(writer.paths().len(), 1, "the parity's temporary files are gone");
        for lost in 0..1u32 << code.fragments() {
            match read(segment(), &without(&sources, |index| lost >> index & 1 == 1)) {
                Ok(read) => assert!(read == content && lost.count_ones() <= parity.into()),
                Err(error) => {
                    assert!(lost.count_ones() > parity.into(), "{code:?} without {lost:b}: {error}")
                }
            }
        }
    }
}

#[test]
fn a_wide_code_survives_a_quarter_and_takes_a_third_more_than_the_segment() {
    let (code, content) = (ErasureCode { data: 75, parity: 25 }, pieces(6_000_000));
    let (_, keepers, sources) = spread(code, &content);
    assert!(read(segment(), &without(&sources, |index| index % 4 == 1)).unwrap() == content);
    let kept_bytes: u64 = keepers.iter().map(|it| it.paths()[0].metadata().unwrap().len()).sum();
    assert!((8_000_000..8_030_000).contains(&kept_bytes), "{kept_bytes}");
}

#[test]
fn a_source_that_turns_out_damaged_midway_is_replaced_by_the_next() {
    let content = pieces(5_000_000);
    let (writer, keepers, sources) = spread(ErasureCode { data: 2, parity: 2 }, &content);
    flip_bit(&writer.paths()[0], 4_000_000);
    flip_bit(&keepers[0].paths()[0], 1_800_000);
    flip_bit(&keepers[2].paths()[0], 700_000);
    let sources = Sources { holders: vec![NOWHERE.into(), writer.address.clone()], ..sources };
    assert!(read(segment(), &sources).unwrap() == content);
    for worker in [&writer, &keepers[0], &keepers[2]] {
        assert!(matches!(worker.next_event(), Event::Lost(_)));
    }
}

#[test]
fn a_repair_decodes_the_segment_and_makes_fragments_that_combine_with_the_old() {
    let (code, content) = (ErasureCode { data: 2, parity: 2 }, pieces(3_000_000));
    let (_, _keepers, sources) = spread(code, &content);
    let (repairer, newcomer) = (Worker::start(), Worker::start());
    let (targets, survivors) = (vec![(3, newcomer.address.clone())], without(&sources, |it| it % 3 == 0));
    protect(&repairer, Protect { sources: survivors, targets, ..order(code, &[]) }).unwrap();
    assert!(read(segment(), &repairer.as_source()).unwrap() == content);

    let mut mixed = without(&sources, |index| index != 2);
    mixed.fragments.push((Fragment { code, index: 3 }, newcomer.address.clone()));
    assert!(read(segment(), &mixed).unwrap() == content);
}

#[test]
fn a_failed_target_is_named_and_holds_up_no_other() {
    let (writer, keepers) = (Worker::start(), [Worker::start(), Worker::start()]);
    writer.put(segment(), &pieces(100_000));
    std::fs::remove_dir(keepers[0].scratch()).unwrap();
    std::fs::write(keepers[0].scratch(), "").unwrap();
    let mut order = order(ErasureCode { data: 1, parity: 2 }, &keepers);
    order.targets.push((2, NOWHERE.into()));
    let Err(TransferFailure::Undelivered(mut addresses)) = protect(&writer, order) else { panic!() };
    addresses.sort();
    assert_eq!(addresses, [NOWHERE, &keepers[0].address]);
    assert!(matches!(keepers[1].next_event(), Event::Kept(..)));
}

#[test]
fn a_damaged_segment_is_not_spread() {
    for code in [ErasureCode { data: 1, parity: 0 }, ErasureCode { data: 1, parity: 1 }] {
        let (writer, keepers) =
            (Worker::start(), Vec::from_iter((0..code.fragments()).map(|_| Worker::start())));
        writer.put(segment(), &pieces(100_000));
        flip_bit(&writer.paths()[0], 90_000);
        assert!(matches!(protect(&writer, order(code, &keepers)), Err(TransferFailure::Unavailable(_))));
        wait_until(|| keepers.iter().all(|keeper| keeper.paths().is_empty()));
    }
}

#[test]
fn a_paced_transfer_takes_its_time_and_can_be_cancelled() {
    let (writer, keepers) = (Worker::start(), [Worker::start(), Worker::start()]);
    writer.put(segment(), &pieces(1_000_000));
    let paced = |rate| Protect {
        bytes_per_second: Some(rate),
        ..order(ErasureCode { data: 1, parity: 1 }, &keepers)
    };
    writer.perform(Action::Protect(TransferId(0), paced(100_000)));
    wait_until(|| keepers.iter().all(|keeper| !keeper.paths().is_empty()));
    writer.perform(Action::Cancel(TransferId(0)));
    assert!(writer.await_end().is_err());
    wait_until(|| keepers.iter().all(|keeper| keeper.paths().is_empty()));

    let began = Instant::now();
    protect(&writer, paced(4_000_000)).unwrap();
    assert!(began.elapsed() >= Duration::from_millis(500));
}

#[test]
fn a_worker_that_lacks_a_segment_uploads_it_from_fragments_and_takes_it_back_only_if_it_is_sound() {
    let content = pieces(2_500_000);
    let (_, _keepers, sources) = spread(ErasureCode { data: 2, parity: 1 }, &content);
    let (uploader, sources) = (Worker::start(), without(&sources, |index| index == 0));
    let upload = Upload { segment: segment(), sources, path: "saved".into(), permit: Permit::default() };
    uploader.perform(Action::Upload(TransferId(0), upload));
    let (bytes, store) = (uploader.await_end().unwrap(), &uploader.store);
    let bundle = BundleReader::open_labelled(store, store.head("saved").unwrap(), &segment().to_string());
    assert!(read_pieces(bundle.unwrap()).unwrap() == content);

    let sources = Sources { stored: Some("saved".into()), ..Sources::default() };
    let take_back = || {
        uploader.perform(Action::Delete(segment().into()));
        protect(
            &uploader,
            Protect { sources: sources.clone(), ..order(ErasureCode { data: 1, parity: 0 }, &[]) },
        )
    };
    assert_eq!(take_back(), Ok(bytes));
    flip_bit(&uploader.scratch().with_file_name("store/saved"), 1_000_000);
    assert!(matches!(take_back(), Err(TransferFailure::Unavailable(why)) if why.contains("checksum")));
}

/// Returns the address of a proxy that hangs up on its first caller.
fn failing_once(address: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let own_address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for caller in listener.incoming().flatten().skip(1) {
            let (caller, worker) = (Arc::new(caller), Arc::new(TcpStream::connect(&address).unwrap()));
            for (from, to) in [(caller.clone(), worker.clone()), (worker, caller)] {
                thread::spawn(move || io::copy(&mut &*from, &mut &*to));
            }
        }
    });
    own_address
}

#[test]
fn a_wide_code_with_no_fragment_to_spare_is_read_although_every_first_call_fails() {
    let content = pieces(100_000);
    let (_, _keepers, sources) = spread(ErasureCode { data: 26, parity: 1 }, &content);
    let mut sources = without(&sources, |index| index == 0);
    sources.fragments[1..].iter_mut().for_each(|(_, at)| *at = failing_once(at.clone()));
    assert!(read(segment(), &sources).unwrap() == content);
}

#[test]
fn a_silent_worker_is_given_up_after_the_timeout_or_as_soon_as_the_read_is_cancelled() {
    let (silent, worker) = (TcpListener::bind("127.0.0.1:0").unwrap(), Worker::start());
    worker.put(segment(), &pieces(1000));
    let holders = vec![silent.local_addr().unwrap().to_string(), worker.address.clone()];
    let sources = Sources { holders, ..Sources::default() };
    let hasty = FileClient { timeout: Duration::from_secs(2), ..client(Tls::Always) };
    assert_eq!(read_pieces(hasty.open_segment(segment(), &sources).unwrap()).unwrap(), pieces(1000));

    let began = Instant::now();
    let is_cancelled = Arc::new(move || began.elapsed() > Duration::from_millis(100));
    let cancelled = FileClient { is_cancelled, ..client(Tls::Auto) }.open_segment(segment(), &sources);
    assert!(matches!(cancelled, Err(Error::NotFound(_))) && began.elapsed() < TIMEOUT / 2);
}

#[test]
fn a_transfer_waits_for_a_silent_target_for_as_long_as_the_failure_timeout() {
    let (silent, mut writer) = (TcpListener::bind("127.0.0.1:0").unwrap(), Worker::start());
    writer.put(segment(), &pieces(1000));
    writer.service.set_failure_timeout(Duration::from_secs(60));
    let targets = [(0, silent.local_addr().unwrap().to_string())].into();
    let order = Protect { targets, ..order(ErasureCode { data: 1, parity: 1 }, &[]) };
    writer.perform(Action::Protect(TransferId(0), order));
    assert!(writer.is_silent_for(Duration::from_secs(6)));
    writer.perform(Action::Cancel(TransferId(0)));
    assert!(writer.await_end().is_err());
}
