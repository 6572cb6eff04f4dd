//! The worker's state machine, without any I/O.

use std::time::Duration;

use lockstep_checkpoint::keeper::{Action, Event, Keeper, TransferId};
use lockstep_protocol::{
    ErasureCode, FileName, FileOrders, Fragment, Permit, Protect, Rank, SegmentName, Sources,
    TransferFailure, Upload,
};

use crate::checkpoint;

const CODE: ErasureCode = ErasureCode { data: 2, parity: 2 };
const START: Duration = Duration::ZERO;
const LATER: Duration = Duration::from_secs(60);

fn segment(superstep: u64) -> SegmentName {
    checkpoint(superstep).segment(Rank(0))
}

fn keeper_of(supersteps: &[u64]) -> Keeper {
    let mut keeper = Keeper::default();
    supersteps.iter().for_each(|&it| keeper.handle(START, Event::Kept(segment(it).into(), 100)));
    keeper
}

fn protect(superstep: u64, targets: &[u8]) -> FileOrders {
    let targets = targets.iter().map(|&index| (index, format!("worker {index}"))).collect();
    let (segment, sources) = (segment(superstep), Sources::default());
    let order = Protect { segment, sources, code: CODE, targets, bytes_per_second: None };
    FileOrders { protect: vec![order], ..FileOrders::default() }
}

fn upload(superstep: u64) -> FileOrders {
    let (segment, sources) = (segment(superstep), Sources::default());
    let order = Upload { segment, sources, path: "path".into(), permit: Permit::default() };
    FileOrders { upload: Some(order), ..FileOrders::default() }
}

fn obey(keeper: &mut Keeper, orders: FileOrders) -> Vec<Action> {
    keeper.obey(orders);
    keeper.step(START)
}

#[test]
fn only_a_release_by_name_deletes_and_it_shows_in_the_next_report() {
    let mut keeper = keeper_of(&[5, 10]);
    assert_eq!(obey(&mut keeper, FileOrders::default()), []);
    keeper.take_news();
    let release = FileOrders { release: vec![checkpoint(5), checkpoint(7)], ..FileOrders::default() };
    assert_eq!(obey(&mut keeper, release), [Action::Delete(segment(5).into())]);
    assert!(keeper.take_news());
    assert!(matches!(&keeper.report().checkpoints[..], [only] if only.name == checkpoint(10)));
}

#[test]
fn a_hundred_fragments_are_reported_in_a_few_bytes() {
    let mut keeper = keeper_of(&[5]);
    for rank in 300..400 {
        let (segment, fragment) =
            (checkpoint(5).segment(Rank(rank)), Some(Fragment { code: CODE, index: 1 }));
        keeper.handle(START, Event::Kept(FileName { segment, fragment }, 100));
    }
    assert!(postcard::to_stdvec(&keeper.report()).unwrap().len() < 54);
}

#[test]
fn a_protection_waits_for_its_segment_outlasts_shrinking_targets_and_ends_with_its_order() {
    let mut keeper = Keeper::default();
    assert_eq!(obey(&mut keeper, protect(5, &[1, 2, 3])), []);
    keeper.handle(START, Event::Kept(segment(5).into(), 100));
    let [Action::Protect(id, _)] = keeper.step(START)[..] else { panic!() };
    assert_eq!(obey(&mut keeper, protect(5, &[3])), []);
    assert_eq!(obey(&mut keeper, FileOrders::default()), [Action::Cancel(id)]);
}

#[test]
fn a_failed_protection_is_reported_and_repeated_after_a_pause_or_at_once_for_a_new_target() {
    let (mut keeper, failure) = (keeper_of(&[5]), TransferFailure::Undelivered(vec!["worker 1".into()]));
    obey(&mut keeper, protect(5, &[1]));
    keeper.handle(START, Event::Ended(TransferId(1), Err(failure.clone())));
    assert_eq!((keeper.step(START), keeper.report().failures), (vec![], vec![(segment(5), failure.clone())]));
    assert!(matches!(obey(&mut keeper, protect(5, &[2]))[..], [Action::Protect(TransferId(2), _)]));
    keeper.handle(START, Event::Ended(TransferId(2), Err(failure)));
    assert!(keeper.step(START).is_empty() && matches!(keeper.step(LATER)[..], [Action::Protect(..)]));
}

#[test]
fn an_upload_outlasts_a_leader_that_does_not_know_of_it_and_gives_way_to_another() {
    let mut keeper = keeper_of(&[5, 10]);
    let [Action::Upload(first, _)] = obey(&mut keeper, upload(5))[..] else { panic!() };
    assert_eq!(obey(&mut keeper, FileOrders::default()), []);
    assert_eq!(keeper.report().upload, Some((segment(5), Permit::default())));
    let [Action::Cancel(cancelled), Action::Upload(second, _)] = obey(&mut keeper, upload(10))[..] else {
        panic!()
    };
    assert_eq!(cancelled, first);
    [first, second].into_iter().for_each(|id| keeper.handle(START, Event::Ended(id, Ok(100))));
    assert_eq!(keeper.step(LATER), []);
    let uploaded = Vec::from_iter(keeper.report().checkpoints.into_iter().map(|it| it.uploaded));
    assert_eq!(uploaded, [vec![], vec![(Rank(0), 100)]]);
}

#[test]
fn a_worker_that_has_refused_a_file_is_tried_again_in_time() {
    let mut keeper = Keeper::default();
    keeper.handle(START, Event::Refused("the disk is full".into()));
    assert_eq!(keeper.report().cannot_keep.unwrap(), "the disk is full");
    keeper.step(LATER);
    assert_eq!(keeper.report().cannot_keep, None);
}

#[test]
fn transfers_that_hang_on_a_file_fail_and_are_tried_again_from_other_sources() {
    let mut keeper = keeper_of(&[5]);
    let mut orders = FileOrders { upload: upload(5).upload, ..protect(5, &[1]) };
    let [Action::Protect(first, _), Action::Upload(second, _)] = obey(&mut keeper, orders.clone())[..] else {
        panic!()
    };
    keeper.handle(START, Event::Unreadable(segment(5).into()));
    assert_eq!(keeper.step(START), [first, second].map(Action::Cancel));
    assert_eq!((keeper.report().failures.len(), keeper.report().upload), (2, None));
    orders.protect[0].sources.holders.push("worker 2".into());
    orders.upload.as_mut().unwrap().sources = orders.protect[0].sources.clone();
    keeper.obey(orders);
    assert!(matches!(keeper.step(LATER)[..], [Action::Protect(..), Action::Upload(..)]));
}
