//! A store that has a snapshot loses no job with any one of its files, and neither does its backup.

use std::fs;

use lockstep_node::Client;
use lockstep_protocol::{JobState, JobStatus};

use crate::support::scripts::shell;
use crate::support::{Cluster, Site, eventually};

const SEED: u64 = 83;
const JOB: &str = "wcc --input edges.tsv --workers 1";

/// The draw takes a file of each kind, by the start of its path.
const KINDS: [&str; 12] = [
    "identity",
    "secret",
    "coordinators/",
    "history/",
    "jobs/",
    "log/000000000000",
    "log/",
    "log/",
    "log-copy/",
    "log-snapshot/base",
    "log-snapshot/jobs/",
    "log-snapshot/jobs/old-done/",
];

/// Leaves a store in `sound`, and returns the statuses of its jobs. The last one is queued.
fn fill_a_store(site: &Site) -> Vec<JobStatus> {
    site.write("edges.tsv", "1\t2\n");
    site.write("bad.tsv", "1\t2\n3\tx\n");
    let mut cluster = Cluster::new(site, "store");
    let mut statuses = Vec::new();
    for (age, retention, cancellations) in [("old", "1s", 64), ("new", "30d", 2)] {
        cluster.coordinators.clear();
        cluster.add_coordinator(&format!("--retention {retention} --failure-timeout 2s"));
        cluster.add_worker("w0", "--threads 1");
        statuses.push(
            cluster.await_done(&cluster.submit(&format!("{JOB} --output {age}-done --job-id {age}-done"))),
        );
        let failed = cluster.submit(&format!("wcc --input bad.tsv --workers 1 --output {age}-failed"));
        statuses.push(cluster.await_status(&failed, |it| it.state == JobState::Failed));
        cluster.workers.clear();
        for number in 0..cancellations {
            let job = cluster.submit(&format!("{JOB} --output {age}-{number}"));
            cluster.lockstep(&format!("cancel {job}")).succeeded();
            statuses.push(cluster.status(&job));
        }
        eventually(|| fs::metadata(site.path("store/log-snapshot/base")).map_err(|it| it.to_string()));
    }
    statuses.push(cluster.status(&cluster.submit(&format!("{JOB} --output queued"))));
    drop(cluster);
    fs::rename(site.path("store"), site.path("sound")).unwrap();
    statuses
}

/// Deletes, truncates or changes one file of this kind.
fn harm(site: &Site, store: &str, kind: &str, random: &mut fastrand::Rng) {
    let mut files = site.store(store).list("").unwrap();
    files.retain(|file| file.path.starts_with(kind));
    let name = format!("{store}/{}", files[random.usize(..files.len())].path);
    let (mut content, how) = (fs::read(site.path(&name)).unwrap(), random.u8(..3));
    let place = random.usize(..content.len() / 2);
    eprintln!("harming {name} in way {how}, at {place}");
    match how {
        0 => return fs::remove_file(site.path(&name)).unwrap(),
        1 => content.truncate(place),
        _ => content[place] ^= 0x80,
    }
    site.write(&name, content);
}

#[test]
fn every_confirmed_job_is_restored_with_its_outcome_whichever_file_was_bad() {
    let (site, mut random) = (Site::new(), fastrand::Rng::with_seed(SEED));
    let statuses = fill_a_store(&site);
    for kind in KINDS {
        shell(&site, "rm -rf store backup && cp -a sound store").finish().succeeded();
        harm(&site, "store", kind, &mut random);
        if kind == "identity" {
            site.lockstep("store backup backup --store store").exited_with(1, &["identity", "store adopt"]);
            fs::remove_file(site.path("store/identity")).ok();
            site.lockstep("store adopt --store store").succeeded();
        }
        site.lockstep("store backup backup --store store").succeeded();
        fs::remove_dir_all(site.path("store")).unwrap();
        harm(&site, "backup", random.choice(&KINDS[5..]).unwrap(), &mut random);
        site.lockstep("store backup store --store backup").succeeded();

        let cluster = Cluster::new(&site, "store").with_processes(0, "");
        let mut client = Client::of(site.store("store"));
        for before in &statuses {
            let after = client.status(&before.job).unwrap();
            match before.state {
                JobState::Queued => assert!(after.key == before.key && !after.state.has_ended(), "{after:?}"),
                _ => assert_eq!(&after, before),
            }
        }
        cluster
            .lockstep("submit pagerank --input edges.tsv --output other --job-id old-done")
            .exited_with(1, &["exists"]);
    }
}

#[test]
fn an_old_entry_that_has_lost_both_files_is_named_by_the_backup_the_doctor_and_its_job() {
    let site = Site::new();
    let statuses = fill_a_store(&site);
    fs::rename(site.path("sound"), site.path("store")).unwrap();
    for folder in ["log", "log-copy"] {
        fs::remove_file(site.path(&format!("store/{folder}/000000000002"))).unwrap();
    }
    let (cluster, reason) = (Cluster::start(&site, 1), "log/000000000002 is missing");
    cluster.lockstep("store backup backup").exited_with(1, &[reason, "All other files"]);
    cluster.lockstep("status old-done").exited_with(1, &[reason]);
    assert_eq!(cluster.status(&statuses[2].job.0), statuses[2]);
    site.await_cluster("store", |status| (status.log.lost_entries == 1).then_some(()));
    assert!(cluster.lockstep("doctor --exchange-bytes 1KiB").exited_with(1, &[]).stdout.contains(reason));
}
