//! Exchange by row and column, under faults. A relay's fault silences members that are sound, and only
//! the guilty may be evicted for it.
//!
//! Seven members stand in the rows `0 2 4 6` and `1 3 5`. Rank 1 relays for its row to rank 0, and to rank 6
//! too, whose column has a gap.

use std::collections::BTreeSet;
use std::time::Duration;
use std::{fs, thread};

use lockstep_protocol::{Attempt, JobState, JobStatus};
use rustix::process::{Pid, getpgid};

use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{CHECKSUM, CHECKSUM_UNCOMBINED, Job, NetworkRig, PAGERANK, SSSP, Target};
use crate::support::{Cluster, ENDLESS, Signal, Site, eventually, graphs, names, side_by_side};

const RELAYED: &str = "--exchange relayed --checkpoint-every 10";
const MEMBERS: usize = 7;
const STAND_IN: usize = 1;

#[derive(Clone, Copy, Debug)]
enum Moment {
    Shuffle,
    Superstep,
}

use Moment::*;

/// A job of all the rig's workers, held still at `moment`, and their names by rank.
fn hold_at(moment: Moment, rig: &NetworkRig, program: (&str, &str)) -> (Job, Vec<String>) {
    let job = rig.submit("job", program, [2, MEMBERS as u32], RELAYED);
    let status = match moment {
        Shuffle => job.hold_while_loading(),
        Superstep => job.advance_past_checkpoint(10),
    };
    let members: Vec<String> = status.workers.into_iter().map(|worker| worker.name).collect();
    let is_neighbour = |rank: &usize| rig.network().are_linked(&members[STAND_IN], &members[*rank]);
    assert_eq!(Vec::from_iter((0..MEMBERS).filter(is_neighbour)), [0, 3, 5, 6]);
    (job, members)
}

/// Returns the members that the job ends without.
#[track_caller]
fn finish_without(mut job: Job, members: &[String]) -> Vec<String> {
    let report = job.finish();
    members.iter().filter(|member| !names(&report).contains(&member.as_str())).cloned().collect()
}

#[test]
fn a_killed_relay_is_the_only_worker_lost() {
    side_by_side(
        [(Shuffle, Folder, PAGERANK), (Superstep, Bucket, CHECKSUM)],
        |(moment, storage, program)| {
            let mut rig = NetworkRig::start(storage, MEMBERS);
            let (job, members) = hold_at(moment, &rig, program);
            rig.kill(&members[STAND_IN], Target::Both);
            assert_eq!(finish_without(job, &members), [&*members[STAND_IN]]);
        },
    );
}

#[test]
fn a_frozen_relay_is_the_only_worker_lost() {
    side_by_side([(Shuffle, CHECKSUM), (Superstep, CHECKSUM_UNCOMBINED)], |(moment, program)| {
        let rig = NetworkRig::start(Folder, MEMBERS);
        let (job, members) = hold_at(moment, &rig, program);
        assert!(rig.signal(&members[STAND_IN], Target::Both, Signal::STOP));
        assert_eq!(finish_without(job, &members), [&*members[STAND_IN]]);
    });
}

#[test]
fn a_relays_link_that_fails_one_way_costs_one_of_its_ends() {
    // Along the row and across, into the relay and out of it.
    let cases = [
        (Shuffle, CHECKSUM, [3, STAND_IN]),
        (Shuffle, SSSP, [STAND_IN, 6]),
        (Superstep, CHECKSUM_UNCOMBINED, [STAND_IN, 5]),
        (Superstep, CHECKSUM, [6, STAND_IN]),
    ];
    side_by_side(cases, |(moment, program, route)| {
        let rig = NetworkRig::start(Folder, MEMBERS);
        let (job, members) = hold_at(moment, &rig, program);
        let [from, to] = route.map(|rank| &*members[rank]);
        rig.network().block(from, to);
        let lost = finish_without(job, &members);
        assert!(lost == [from] || lost == [to], "{from} could not reach {to}, and {lost:?} had to go");
    });
}

#[test]
fn a_relay_that_hears_none_of_its_peers_is_the_only_worker_lost() {
    let rig = NetworkRig::start(Folder, MEMBERS);
    let (job, members) = hold_at(Superstep, &rig, CHECKSUM);
    members.iter().for_each(|member| rig.network().block(member, &members[STAND_IN]));
    assert_eq!(finish_without(job, &members), [&*members[STAND_IN]]);
}

#[test]
fn a_spare_takes_a_relays_place_and_pagerank_keeps_its_bits() {
    let mut rig = NetworkRig::start(Folder, MEMBERS + 1);
    let (mut job, members) = hold_at(Superstep, &rig, PAGERANK);
    rig.kill(&members[STAND_IN], Target::Both);
    assert_eq!(job.finish_with_the_same_bits().workers.len(), MEMBERS);
}

fn most_links(status: &JobStatus) -> u32 {
    status.workers.iter().map(|member| member.links).max().unwrap_or(0)
}

#[test]
fn a_job_that_shrinks_to_64_workers_goes_from_relayed_to_direct_exchange() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(5_000, 40_000).tsv());
    let mut cluster = Cluster::start(&site, 65);
    let question = "checksum --iterations 200 --input edges.tsv --output out";
    let job = cluster.submit(&format!("{question} --workers 65 --checkpoint-every 5"));
    // The victim runs only in short spells between looks, so that the job cannot end unseen.
    let victim = cluster.workers.remove("w7").unwrap();
    let before = eventually(|| {
        victim.signal_group(Signal::CONT);
        thread::sleep(Duration::from_millis(20));
        victim.signal_group(Signal::STOP);
        Some(cluster.status(&job))
            .filter(|it| it.checkpoint_superstep > Some(0))
            .ok_or("no checkpoint".into())
    });
    drop(victim);
    let report = cluster.await_done(&job);
    assert!((14..20).contains(&most_links(&before)), "{before:?}");
    assert_eq!((report.attempt, report.workers.len(), most_links(&report)), (Attempt(2), 64, 63));
    site.lockstep(&format!("verify {question}")).succeeded();
}

#[test]
fn a_job_with_trunks_outlives_a_killed_gateway_and_a_frozen_machine() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(5_000, 40_000).tsv());
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("");
    (0..75)
        .for_each(|it| cluster.add_worker(&format!("w{it}"), &format!("--threads 1 --machine m{}", it / 5)));
    cluster.await_workers(75);
    let question = "checksum --iterations 120 --input edges.tsv --output out";
    let job = cluster.submit(&format!("{question} --workers 75 --checkpoint-every 5"));
    // A victim runs only in short spells between looks, so that the job cannot end unseen.
    let hold_until = |cluster: &Cluster, victim, is_due: &dyn Fn(&JobStatus) -> bool| {
        eventually(|| {
            cluster.signal(victim, Target::Both, Signal::CONT);
            thread::sleep(Duration::from_millis(50));
            cluster.signal(victim, Target::Both, Signal::STOP);
            Some(cluster.status(&job)).filter(is_due).ok_or("it is too early".into())
        })
    };
    let first = hold_until(&cluster, "w7", &|it| it.checkpoint_superstep > Some(0));
    cluster.kill("w7", Target::Both);
    hold_until(&cluster, "w20", &|it| it.attempt > first.attempt && it.superstep > first.superstep + 5);
    (21..25).for_each(|it| assert!(cluster.signal(&format!("w{it}"), Target::Both, Signal::STOP)));
    let report = cluster.await_done(&job);
    // Each has three links to the four others on its machine, and up to three trunks.
    assert_eq!((most_links(&first), most_links(&report), report.workers.len()), (15, 15, 69));
    site.lockstep(&format!("verify {question}")).succeeded();
}

/// As the kernel lists them: a link's name for each socket that is connected over TCP.
fn established_sockets() -> BTreeSet<String> {
    let table = fs::read_to_string("/proc/net/tcp").unwrap();
    let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    rows.filter(|row| row[3] == "01").map(|row| format!("socket:[{}]", row[9])).collect()
}

fn open_files(pid: Pid) -> impl Iterator<Item = String> {
    let entries = fs::read_dir(format!("/proc/{}/fd", pid.as_raw_pid())).unwrap().flatten();
    entries.filter_map(|entry| Some(fs::read_link(entry.path()).ok()?.display().to_string()))
}

#[test]
fn no_worker_has_more_connections_than_four_times_the_root_of_their_number() {
    const WORKERS: usize = 101;
    let site = Site::new();
    site.write("edges.tsv", graphs::random(5_000, 40_000).tsv());
    let mut cluster = Cluster::start(&site, WORKERS);
    let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out --workers {WORKERS}"));
    let assert_few_connections = |cluster: &Cluster| {
        let workers = cluster.workers.len();
        cluster.await_status(&job, |it| it.state == JobState::Running && it.workers.len() == workers);
        // A connection that is replaced after the table was read is missed, so such a worker is counted again.
        let mut uncounted = Vec::from_iter(&cluster.workers);
        eventually(|| {
            let (sockets, processes) = (established_sockets(), site.processes());
            uncounted.retain(|(name, worker)| {
                let family = processes.iter().filter(|it| getpgid(Some(it.pid)) == Ok(worker.pid()));
                let files = family.flat_map(|it| open_files(it.pid));
                let count = BTreeSet::from_iter(files.filter(|file| sockets.contains(file))).len();
                assert!(count <= 4 * workers.isqrt(), "{name} has {count}");
                count < workers.isqrt()
            });
            uncounted.first().map_or(Ok(()), |(name, _)| Err(format!("{name} has too few connections")))
        });
    };
    assert_few_connections(&cluster);
    // The links of an attempt that has ended must not linger.
    for victim in ["w0", "w50"] {
        cluster.workers.remove(victim);
        assert_few_connections(&cluster);
    }
}
