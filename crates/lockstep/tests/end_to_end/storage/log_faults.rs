//! A log that cannot be used ends the coordinator, and every command gives the reason.

use std::fs;

use crate::support::{Cluster, Signal, Site};

const JOB: &str = "wcc --input edges.tsv --workers 1";

fn assert_commands_say(cluster: &Cluster, reason: &str) {
    let log = cluster.site.names_in("store/log");
    let (submit, run) = (format!("submit {JOB} --output next"), format!("run {JOB} --output next"));
    let commands = ["coordinator", "status", "wait first", &submit, &run].map(|line| cluster.spawn(line));
    for command in commands {
        command.finish().exited_with(1, &[reason]);
    }
    assert_eq!(cluster.site.names_in("store/log"), log);
}

#[test]
fn an_entry_that_loses_both_files_stops_the_cluster_with_the_reason_until_it_is_restored() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n");
    let mut cluster = Cluster::new(&site, "store");
    (0..2).for_each(|_| cluster.add_coordinator("--failure-timeout 2s"));
    cluster.add_worker("w0", "--threads 1");
    cluster.await_done(&cluster.submit(&format!("{JOB} --output out --job-id first")));

    let (entry, aside) = (site.path("store/log/000000000002"), site.path("aside"));
    // Frozen coordinators cannot repair the first file before the second goes.
    cluster.coordinators.iter().for_each(|it| it.signal_group(Signal::STOP));
    fs::remove_file(site.path("store/log-copy/000000000002")).unwrap();
    fs::rename(&entry, &aside).unwrap();
    cluster.coordinators.iter().for_each(|it| it.signal_group(Signal::CONT));
    let reason = "log/000000000002 is missing, although log/000000000003 exists";
    for coordinator in std::mem::take(&mut cluster.coordinators) {
        coordinator.finish().exited_with(1, &[reason]);
    }
    assert_commands_say(&cluster, reason);

    fs::rename(&aside, &entry).unwrap();
    let last = format!("log/{}", site.names_in("store/log").pop().unwrap());
    fs::rename(site.path("store").join(&last), &aside).unwrap();
    fs::remove_file(site.path("store").join(last.replace("log/", "log-copy/"))).unwrap();
    cluster.lockstep("coordinator").exited_with(1, &[&format!("{last} is missing")]);
    fs::rename(&aside, site.path("store").join(&last)).unwrap();
    cluster.add_coordinator("");
    cluster.await_done("first");
}

#[test]
fn a_broken_link_in_the_place_of_a_part_or_of_an_entry_is_not_waited_for() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n");
    let mut cluster = Cluster::start(&site, 1);
    cluster.await_done(&cluster.submit(&format!("{JOB} --output out --job-id first")));
    let replace_by_link = |path| {
        fs::remove_file(site.path(path)).unwrap();
        std::os::unix::fs::symlink("nowhere", site.path(path)).unwrap();
    };
    replace_by_link("out/part-00000.parquet");
    let outcome = cluster.lockstep("wait first").exited_with(1, &["cannot follow the link"]);
    assert!(!outcome.stderr.contains("trying again"), "{}", outcome.stderr);

    cluster.coordinators.clear();
    let files = ["store/log/000000000001", "store/log-copy/000000000002"];
    let contents = || files.map(|path| fs::read(site.path(path)).ok());
    let sound = contents();
    files.into_iter().for_each(replace_by_link);
    cluster.add_coordinator("");
    site.await_cluster("store", |status| {
        (status.log.repaired_files >= 2 && contents() == sound).then_some(())
    });
    cluster.coordinators.clear();
    replace_by_link("store/log/000000000002");
    replace_by_link("store/log-copy/000000000002");
    cluster.lockstep("coordinator").exited_with(1, &["log/000000000002 is missing"]);
}

#[test]
fn a_store_from_before_the_log_had_a_format_is_refused_as_such() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n");
    site.write(
        "store/log/000000000000",
        include_bytes!("../../../../control/tests/recorded/log-unversioned"),
    );
    assert_commands_say(&Cluster::new(&site, "store"), "is from an earlier release of Lockstep");
}

#[test]
fn a_store_that_was_emptied_is_new_even_if_the_last_leader_wrote_its_beacon_again() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n");
    let old = Cluster::start(&site, 1);
    old.await_done(&old.submit(&format!("{JOB} --output out")));
    drop(old);
    fs::rename(site.path("store"), site.path("old")).unwrap();
    fs::create_dir(site.path("store")).unwrap();
    fs::rename(site.path("old/coordinators"), site.path("store/coordinators")).unwrap();

    let new = Cluster::start(&site, 1);
    new.await_done(&new.submit(&format!("{JOB} --output next")));
}
