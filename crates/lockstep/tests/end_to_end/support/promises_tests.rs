//! The checks accept the record of a real job that lost a worker, and reject each way of doctoring it.

use std::collections::BTreeSet;

use lockstep_protocol::{Attempt, JobState, JobStatus};

use super::network_rig::{CHECKSUM, NetworkRig, SUPERSTEPS, Target};
use super::promises::{CleanRun, PROMISES, Record, check};
use crate::support::Storage;
use crate::support::watcher::{File, SUCCESS};

fn real_record() -> Record {
    let mut rig = NetworkRig::start(Storage::Folder, 2);
    let mut job = rig.submit("job", CHECKSUM, [2, 2], "--checkpoint-every 10");
    let before = job.advance_past_checkpoint(10);
    rig.kill("w1", Target::Both);
    job.until(|status| status.state == JobState::Paused);
    rig.launch("w1");
    job.await_recovery(&before);
    rig.network().set_gate_open(true);
    let record = job.record();
    let (strict_messages, listing) = (record.report.as_ref().unwrap().messages_sent, job.output.now());
    Record {
        clean: Some(CleanRun { strict_messages, supersteps: SUPERSTEPS, listing, strict_rows: record.rows }),
        may_lose_checkpoints: false,
        must_keep_bits: true,
        ..record
    }
}

fn last(record: &mut Record, state: JobState) -> &mut JobStatus {
    record.statuses.iter_mut().rfind(|status| status.state == state).unwrap()
}

/// Follows the last status in a state with a changed copy.
fn add_after(record: &mut Record, state: JobState, change: fn(&mut JobStatus)) {
    let index = record.statuses.iter().rposition(|status| status.state == state).unwrap();
    let mut status = record.statuses[index].clone();
    change(&mut status);
    record.statuses.insert(index + 1, status);
}

fn a_part(record: &mut Record) -> &mut File {
    record.listings.last_mut().unwrap().values_mut().last().unwrap()
}

#[test]
fn a_doctored_record_breaks_the_promise_that_it_should() {
    use JobState::{Done, Paused, Running};
    type Doctoring = fn(&mut Record);
    let doctorings: &[(&str, Doctoring)] = &[
        ("it finishes", |it| last(it, Done).state = JobState::Failed),
        ("it finishes", |it| it.wait_code = Some(1)),
        ("the answer is right", |it| it.verify_complaint = Some("vertex 7 differs".into())),
        ("the rows are those of a strict run", |it| *it.rows.as_mut().unwrap() ^= 1),
        ("the rows are those of a strict run", |it| it.rows = None),
        ("no message is lost or doubled", |it| it.report.as_mut().unwrap().messages_received -= 1),
        ("no message is lost or doubled", |it| it.clean.as_mut().unwrap().strict_messages += 1),
        ("done means written", |it| drop(it.listing_at_end.remove(SUCCESS))),
        ("the output only grows, until _SUCCESS", |it| a_part(it).hash += 1),
        ("the output only grows, until _SUCCESS", |it| a_part(it).version.push('2')),
        ("the output only grows, until _SUCCESS", |it| it.listings.push(Default::default())),
        ("the output only grows, until _SUCCESS", |it| {
            let mut early = it.listing_at_end.clone();
            early.pop_last();
            it.listings = vec![early, it.listing_at_end.clone()];
        }),
        ("the output only grows, until _SUCCESS", |it| {
            let stray = a_part(it).clone();
            it.listings.iter_mut().for_each(|listing| drop(listing.insert(".tmp".into(), stray.clone())));
        }),
        ("the output only grows, until _SUCCESS", |it| it.prepares = true),
        ("replacements keep the bits", |it| it.listing_at_end.values_mut().last().unwrap().hash += 1),
        ("it resumes from its last checkpoint", |it| last(it, Running).superstep = 0),
        ("it resumes from its last checkpoint", |it| last(it, Running).checkpoint_superstep = None),
        ("history is not rewritten", |it| add_after(it, Running, |status| status.attempt = Attempt(1))),
        ("history is not rewritten", |it| add_after(it, Done, |status| status.state = Running)),
        ("too few workers do not advance", |it| drop(last(it, Running).workers.pop())),
        ("too few workers do not advance", |it| {
            add_after(it, Paused, |status| {
                status.seconds.total += 5.0;
                status.superstep += 2;
            })
        }),
        ("a wait has a reason", |it| last(it, Paused).reason = None),
        ("a retried submit is one job", |it| it.replies_to_submit.push("job-2\n".into())),
    ];
    let record = real_record();
    assert_eq!(check(&record), []);
    for (number, (promise, doctor)) in doctorings.iter().enumerate() {
        let mut doctored = record.clone();
        doctor(&mut doctored);
        let broken = check(&doctored);
        assert!(broken.iter().any(|(name, _)| name == promise), "doctoring {number} gave {broken:?}");
    }
    let tried: BTreeSet<_> = doctorings.iter().map(|(promise, _)| *promise).collect();
    assert_eq!(tried, PROMISES.map(|(promise, _)| promise).into());
}
