//! A job that is submitted again, and what has become of its output.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use lockstep_control::ConnectionId;
use lockstep_control::coordinator::Event;
use lockstep_control::io::{Answer, StoreCall};
use lockstep_protocol::JobState::{Cancelled, Done, Running};
use lockstep_protocol::OptionValue::{Count, Text};
use lockstep_protocol::{Finding, JobRef, Reply, Request, SubmissionKey, SubmittedInput, Submitter};

use crate::output::hold_if;
use crate::world::*;

fn check_output(world: &mut World) -> Finding {
    match world.ask(Request::CheckOutput(id("job").into())) {
        Reply::Checked(finding) => finding,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_new_leader_tells_a_repeated_request_from_a_later_submission() {
    let mut world = World::running(1, spec("out", 1));
    world.kill_coordinator(0);
    world.add_coordinator();
    world.run(TIMEOUT);
    assert_eq!(world.submit("job", spec("out", 1)), Reply::Submitted);
    let later = world.ask(Request::Submit(
        id("job"),
        spec("out", 1).into(),
        Submitter { key: SubmissionKey(2), ..SUBMISSION },
        Default::default(),
    ));
    assert!(matches!(&later, Reply::SubmittedBefore(status, _) if status.state == Running), "{later:?}");
}

#[test]
fn an_output_that_cannot_be_listed_is_neither_there_nor_gone() {
    let mut world = World::running(2, spec("out", 2));
    world.finish();
    world.kill_coordinator(0);
    world.add_coordinator();
    world.assert_job(Done, 1, "");
    world.storage.down_url = Some("/data");
    assert_eq!(check_output(&mut world), Finding::Unknown("the store is down".into()));
    world.storage.down_url = None;
    world.hanging_prefix = Some("out");
    let hung = world.send(1, Request::CheckOutput(id("job").into()));
    world.run(11 * SECOND);
    assert_eq!(
        world.reply(hung),
        Some(Reply::Checked(Finding::Unknown("listing /data/out takes too long".into())))
    );
    world.answer_late();
    assert_eq!(check_output(&mut world), Finding::Unchanged);
    world.storage.delete_under("/data/out");
    assert_eq!(check_output(&mut world), Finding::Changed("its output /data/out is gone".into()));
}

/// Returns a job that is done, and whose output is a copy that has lost its receipt and so the marker's version.
fn with_a_copied_output() -> World {
    let mut world = World::running(2, spec("out", 2));
    world.finish();
    world.storage.sources.clear();
    world
}

#[test]
fn a_copied_output_is_judged_by_its_checksums_each_time() {
    let mut world = with_a_copied_output();
    assert!(matches!(check_output(&mut world), Finding::Copied(_)));
    // The listing stays the same.
    world.storage.meddler = Some(|url, call| {
        (*call == StoreCall::Checksum && url.ends_with("part-00001.tsv")).then_some(Ok(Answer::Checksum(7)))
    });
    assert!(matches!(check_output(&mut world), Finding::Changed(how) if how.contains("replaced or changed")));
    world.storage.meddler = None;
    assert!(matches!(check_output(&mut world), Finding::Copied(_)));
}

#[test]
fn the_reading_of_a_copied_output_outlasts_its_request_and_an_outage() {
    static READS: AtomicU32 = AtomicU32::new(0);
    let mut world = with_a_copied_output();
    world.storage.meddler = Some(|url, call| {
        READS.fetch_add((*call == StoreCall::Checksum && url.ends_with("part-00000.tsv")).into(), Relaxed);
        hold_if(*call == StoreCall::Checksum && url.ends_with("part-00001.tsv"))
    });
    for _ in 0..30 {
        assert_eq!(check_output(&mut world), Finding::Unknown("held".into()));
        world.run(SECOND);
    }
    world.storage.meddler = None;
    let findings = [(); 3].map(|()| (world.run(SECOND), check_output(&mut world)).1);
    assert!(matches!(findings[2], Finding::Copied(_)), "{findings:?}");
    assert_eq!(READS.load(Relaxed), 1);
}

#[test]
fn the_status_shows_no_credentials_and_keeps_a_parameter_apart_from_an_option() {
    let mut job = spec("out", 1);
    job.input.edges = "az://box/edges?sig=hunter2".into();
    job.input.vertices = Some("s3://key:hunter2@bucket/ids".into());
    let parameters = [("db", "postgres://ann:hunter2@host/db"), ("api_key", "hunter2"), ("workers", "many")];
    job.program.parameters = parameters.map(|(name, value)| (name.into(), value.into())).into();
    let status = World::running(1, job).status();
    assert!(!format!("{status:?}").contains("hunter2"), "{status:?}");
    assert_eq!((&status.input[..], &status.output[..]), ("az://box/edges?***", "/data/out"));
    assert_eq!(status.options["workers"], Some(Count(1)));
    assert_eq!(status.options["param.workers"], Some(Text("many".into())));
}

#[test]
fn credentials_in_a_reason_are_in_no_reply() {
    let mut world = World::with_workers(1);
    let input = SubmittedInput::Bad("cannot read \"s3://key:hunter2@bucket/edges?signature=hunter2\"".into());
    world.ask(Request::Submit(id("job"), spec("out", 1).into(), SUBMISSION, input));
    world.run(TIMEOUT);
    for request in [Request::Status(id("job").into()), Request::History(id("job").into()), Request::Cluster] {
        let reply = format!("{:?}", world.ask(request));
        assert!(reply.contains("bucket/edges") && !reply.contains("hunter2"), "{reply}");
    }
}

fn retry(world: &mut World, key: u64) -> Reply {
    let submitter = Submitter { key: SubmissionKey(key), ignore_fstab: false, may_retry: true };
    let reply = world.ask(Request::Submit(id("job"), spec("out", 1).into(), submitter, Default::default()));
    world.run(SECOND);
    reply
}

#[test]
fn a_retry_replaces_only_a_job_that_has_stopped_and_does_so_once() {
    let mut world = World::running(1, spec("out", 1));
    assert!(matches!(retry(&mut world, 2), Reply::SubmittedBefore(status, _) if status.state == Running));
    world.ask(Request::Cancel(id("job").into()));
    assert_eq!((retry(&mut world, 3), world.status().state), (Reply::Submitted, Running));

    // The same request comes again, as after a lost reply.
    world.ask(Request::Cancel(id("job").into()));
    assert_eq!((retry(&mut world, 3), world.status().state), (Reply::Submitted, Cancelled));
    assert_eq!(retry(&mut world, 4), Reply::Submitted);
    world.finish();
    assert!(matches!(retry(&mut world, 5), Reply::SubmittedBefore(status, _) if status.state == Done));
}

#[test]
fn no_request_with_a_jobs_key_sees_or_changes_the_retry_that_has_taken_its_id() {
    let mut world = World::running(1, spec("out", 1));
    world.advance_to(7);
    let first = JobRef::from(&world.status());
    world.ask(Request::Cancel(first.clone()));
    let requests = {
        use Request::*;
        [Status, Resolve, Watch, Cancel, Resume, History, CheckOutput].map(|request| request(first.clone()))
    };
    let ask_all = |world: &mut World| requests.clone().map(|request| world.ask(request));
    let before = ask_all(&mut world);
    retry(&mut world, 2);
    assert_eq!(ask_all(&mut world), before);
    world.run(TIMEOUT);
    world.assert_job(Running, 1, "");

    world.finish();
    world.run(TIMEOUT);
    world.kill_coordinator(0);
    world.add_coordinator();
    world.run(2 * TIMEOUT);
    world.assert_job(Done, 1, "");
    assert_eq!(ask_all(&mut world), before);
}

#[test]
fn a_submission_that_is_repeated_after_its_job_was_retried_starts_nothing() {
    let mut world = World::with_workers(1);
    for key in [2, 3] {
        retry(&mut world, key);
        world.ask(Request::Cancel(id("job").into()));
    }
    assert_eq!((retry(&mut world, 2), world.status().state), (Reply::Submitted, Cancelled));
}

#[test]
fn a_deposed_leader_confirms_nothing_of_an_id_that_may_have_been_retried() {
    let mut world = World::running(1, spec("out", 1));
    let job = || JobRef::from(id("job"));
    world.ask(Request::Cancel(job()));
    world.add_coordinator();
    world.run(TIMEOUT);
    world.cut_from_stores.push(0);
    world.run(6 * TIMEOUT);
    assert_eq!(retry(&mut world, 2), Reply::Submitted);

    let submitter = Submitter { key: SubmissionKey(3), ..SUBMISSION };
    let again = Request::Submit(id("job"), spec("out", 1).into(), submitter, Default::default());
    let [status, cancel, again] =
        [Request::Status(job()), Request::Cancel(job()), again].map(|it| world.send(0, it));
    let over_http = ConnectionId(u64::MAX);
    world.coordinators[0].inbox.push_back(Event::Asked(over_http, Request::Status(job()).into()));
    world.run(TIMEOUT);
    assert!(matches!(world.reply(status), Some(Reply::Job { in_doubt: true, .. })));
    assert_eq!([cancel, again, over_http].map(|it| world.reply(it)), [None, None, None]);
}

#[test]
fn a_failure_is_counted_although_its_job_has_been_retried() {
    let mut world = World::with_workers(1);
    world.ask(Request::Submit(
        id("job"),
        spec("out", 1).into(),
        SUBMISSION,
        SubmittedInput::Bad("no".into()),
    ));
    world.run(SECOND);
    let failed_at = world.status().ended_unix_seconds.unwrap();
    retry(&mut world, 2);
    let Reply::Cluster { status, .. } = world.ask(Request::Cluster) else { panic!("no status") };
    assert_eq!((status.older_jobs.failed, status.older_jobs.last_failure_unix_seconds), (1, failed_at));
}

#[test]
fn the_files_of_a_retried_run_go_under_any_leader_and_those_of_the_retry_stay() {
    let mut world = World::running(1, spec("out", 1));
    world.checkpoint(4);
    let earlier =
        world.storage.objects.clone().into_iter().filter(|(url, _)| url.starts_with("/store/jobs/job/"));
    world.ask(Request::Cancel(id("job").into()));
    retry(&mut world, 2);
    world.run(2 * TIMEOUT);
    let files = world.storage.under("/store/jobs");
    assert!(!files.is_empty() && files.iter().all(|file| file.starts_with("job@")), "{files:?}");

    // The leader is lost as if it had not yet cleaned up.
    world.kill_coordinator(0);
    world.storage.objects.extend(earlier);
    assert_ne!(world.storage.under("/store/jobs"), files);
    world.add_coordinator();
    world.run(2 * TIMEOUT);
    assert_eq!((world.storage.under("/store/jobs"), world.status().state), (files, Running));
}

#[test]
fn the_time_in_the_queue_is_reported_by_itself_across_a_takeover() {
    let mut world = World::with_workers(0);
    world.submit("job", spec("out", 1));
    world.run(60 * SECOND);
    world.storage.age_by(60 * SECOND);
    world.kill_coordinator(0);
    world.add_coordinator();
    world.run(40 * SECOND);
    world.begins_by_loading = true;
    world.add_worker();
    world.run(30 * SECOND);
    let seconds = world.status().seconds;
    assert!((99.0..103.0).contains(&seconds.queued) && seconds.load > 129.0, "{seconds:?}");
}
