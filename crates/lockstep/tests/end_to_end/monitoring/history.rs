//! A job's history agrees with its report, through the loss of a worker and of the leader.

use lockstep_node::Client;
use lockstep_protocol::{
    Attempt, Engine, EventKind, HistoryEvent, JobHistory, JobId, JobState, MOST_SPANS, Span,
};

use crate::support::Storage::Folder;
use crate::support::network_rig::{NetworkRig, PAGERANK, Target};
use crate::support::{Cluster, ENDLESS, Signal, Site, eventually, graphs};

fn sum<'a>(spans: impl IntoIterator<Item = &'a Span>) -> Span {
    spans.into_iter().fold(Span::default(), |mut all, span| {
        all.add(span);
        Span { count: all.count + span.count, ..all }
    })
}

fn events(history: &JobHistory, kind: EventKind) -> Vec<&HistoryEvent> {
    history.events.iter().filter(|event| event.kind == kind).collect()
}

#[test]
fn a_history_outlives_the_worker_that_reports_it_and_two_leaders() {
    let mut rig = NetworkRig::start(Folder, 3);
    rig.add_standby();
    let store = rig.place.store("store");
    let history = || Client::of(store.clone()).history(JobId("job".into())).unwrap();
    let await_saved = |term: u64, text: &str| {
        eventually(|| {
            let saved = store.get(&format!("history/job/{term:010}")).map_err(|error| error.to_string())?;
            String::from_utf8_lossy(&saved).contains(text).then_some(()).ok_or(format!("{text} is not saved"))
        })
    };
    let mut job = rig.submit("job", PAGERANK, [2, 3], "--checkpoint-every 10");
    let before = job.advance_past_checkpoint(10);
    let first_member = before.workers[0].name.clone();
    rig.kill(&first_member, Target::Both);
    job.await_recovery(&before);
    await_saved(1, &history().first_error.unwrap().message);
    rig.kill("c0", Target::Parent);
    rig.await_log("c1", "leading in term 2");
    job.advance_past_checkpoint(100);
    let report = job.finish();
    let past = history();

    let [rollback] = events(&past, EventKind::Rollback)[..] else { panic!("{past:#?}") };
    let restored = rollback.to_superstep.unwrap();
    assert_eq!(
        (rollback.superstep - restored, &*rollback.lost),
        (report.supersteps_redone, &[first_member.clone()][..])
    );
    assert!(past.first_error.as_ref().unwrap().message.contains(&first_member));
    assert_eq!(events(&past, EventKind::Takeover).len(), 1);
    assert!(events(&past, EventKind::Checkpoint).iter().any(|event| event.superstep == restored));
    let end = past.events.last().unwrap();
    assert_eq!((end.state, end.at_seconds), (Some(JobState::Done), report.seconds.total));
    assert!(report.ended_unix_seconds > Some(report.submitted_unix_seconds));

    let kept =
        Vec::from_iter(past.supersteps.iter().filter(|it| it.attempt > Attempt(1) || it.first < restored));
    assert!(kept.iter().map(|span| span.first).eq(0..=report.superstep));
    let all = sum(kept.iter().copied());
    assert_eq!((all.messages, all.network_bytes), (report.messages_sent, report.network_bytes));
    assert_eq!(all.active_vertices, all.count * report.vertices);
    assert_eq!(past.engine, Some(Engine::Strict));
    assert_eq!(past.aggregator_names, ["dangling rank", "change"]);
    assert!(kept.iter().all(|span| span.aggregators[1].parse::<f64>().unwrap() >= 0.0));

    // The workers' own clocks, and what they told each other at the barriers, are two routes to the same time.
    let last = sum(past.supersteps.iter().filter(|span| span.attempt == report.attempt));
    let seconds = last.computing_seconds + last.network_seconds + last.waiting_seconds;
    let (mut own_seconds, mut own_bytes) = (0.0, 0);
    for (worker, member) in past.workers.iter().zip(&report.workers) {
        assert_eq!((&worker.name, worker.edges), (&member.name, member.edges));
        assert!(0 < worker.memory_bytes && worker.peak_memory_bytes < worker.memory_limit_bytes);
        own_seconds += worker.computing_seconds + worker.network_seconds + worker.waiting_seconds;
        own_bytes += worker.network_bytes;
    }
    assert_eq!(own_bytes, last.network_bytes);
    assert!(
        (own_seconds / 2.0 / seconds - 1.0).abs() < 1e-3,
        "{own_seconds} on two workers, {seconds} on each"
    );

    await_saved(2, &kept.last().unwrap().aggregators[1]);
    rig.kill("c1", Target::Parent);
    rig.launch("c0");
    let stored = history();
    assert_eq!((stored.events.last(), &stored.supersteps), (past.events.last(), &past.supersteps));
}

#[test]
fn a_job_that_settles_says_so_and_its_messages_add_up() {
    let site = Site::new();
    site.write("edges.tsv", graphs::grid(100, 100).tsv());
    let cluster = Cluster::start(&site, 2);
    for (how, engine) in [("", Engine::Settling), ("--strict", Engine::Strict)] {
        let job = cluster.submit(&format!("sssp --source 0 --input edges.tsv --output out{how} {how}"));
        let (report, history) = (cluster.await_done(&job), cluster.history(&job));
        let all = sum(&history.supersteps);
        assert_eq!((history.engine, all.count), (Some(engine), report.superstep + 1));
        assert_eq!((all.messages, all.network_bytes), (report.messages_sent, report.network_bytes));
        assert_eq!(history.supersteps[0].active_vertices, report.vertices);
        assert!(all.active_vertices >= 2 * report.vertices - 1, "each is called again once it is reached");
    }
}

#[test]
fn the_barrier_waits_for_a_stopped_worker_alone_even_through_relays() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(200, 600).tsv());
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--failure-timeout 10m");
    (0..5).for_each(|number| cluster.add_worker(&format!("w{number}"), "--threads 1"));
    cluster.await_workers(5);
    let job =
        cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out --exchange relayed --workers 5"));
    cluster.await_status(&job, |status| status.superstep > 2 * MOST_SPANS as u64);
    for name in ["w3", "w0"] {
        cluster.workers[name].signal_group(Signal::STOP);
        let barrier = eventually(|| {
            let barrier = cluster.history(&job).barrier;
            barrier
                .clone()
                .filter(|it| it.seconds > 1.5 && it.waiting_for == [name])
                .ok_or(format!("{barrier:?}"))
        });
        assert_eq!(cluster.status(&job).state, JobState::Running, "{barrier:?}");
        cluster.workers[name].signal_group(Signal::CONT);
    }
    assert!(cluster.history(&job).supersteps.len() <= MOST_SPANS);
}

#[test]
fn the_machine_that_stands_still_is_the_slowest_even_through_relays_and_after_a_loss() {
    for (exchange, workers_each) in [("direct", 1), ("relayed", 1), ("relayed", 2)] {
        let site = Site::new();
        site.write("edges.tsv", graphs::random(2000, 20_000).tsv());
        let mut cluster = Cluster::new(&site, "store");
        cluster.add_coordinator("--failure-timeout 10m");
        let workers = 6 * workers_each;
        (0..workers).for_each(|it| {
            cluster.add_worker(&format!("w{it}"), &format!("--threads 1 --machine m{}", it % 6))
        });
        cluster.await_workers(workers);
        let options = format!("--exchange {exchange} --workers {workers} --repeatable");
        let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out {options}"));
        cluster.await_status(&job, |status| status.superstep > 0);
        cluster.workers.remove("w5");
        let resumed = cluster.await_status(&job, |status| status.attempt.0 == 2 && status.reason.is_none());
        cluster.await_status(&job, |status| status.superstep > resumed.superstep + 2);

        // However much the machines have waited for each other so far, the stops come to outweigh that.
        eventually(|| {
            cluster.workers["w3"].signal_group(Signal::STOP);
            std::thread::sleep(std::time::Duration::from_secs(1));
            cluster.workers["w3"].signal_group(Signal::CONT);
            let machines = cluster.history(&job).machines;
            let (slow, others): (Vec<_>, Vec<_>) = machines.iter().partition(|it| it.name == "m3");
            let stands_out = slow.first().is_some_and(|slow| {
                slow.awaited_seconds > 0.5 && others.iter().all(|it| slow.slowness > 3.0 * it.slowness)
            });
            stands_out.then_some(()).ok_or(format!("{exchange}: {machines:?}"))
        });
    }
}
