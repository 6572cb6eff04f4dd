//! The links that commands print.

use super::{Caller, word_after};
use crate::support::{Cluster, ENDLESS, Process, Site, eventually, graphs};

/// Returns the path of the link in `text`, once it has been found to work.
#[track_caller]
fn follow_link(text: &str) -> String {
    let url = word_after("Watch at http://", text).unwrap_or_else(|| panic!("no link in {text:?}"));
    let (address, path) = url.split_at(url.find('/').unwrap());
    assert_eq!(Caller { address: address.into(), headers: String::new() }.get(path).code, 200, "{url}");
    path.into()
}

fn await_links(process: &Process, count: usize) -> String {
    eventually(|| {
        let log = process.log();
        log.match_indices("Watch at")
            .nth(count - 1)
            .map(|(start, _)| log[start..].to_owned())
            .ok_or(log.clone())
    })
}

#[test]
fn submit_and_wait_link_to_the_job_and_wait_links_again_after_a_takeover() {
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(10).tsv());
    let mut cluster = Cluster::start(&site, 0);
    let submitted = cluster.lockstep("submit wcc --input edges.tsv --output out --job-id one").succeeded();
    assert_eq!((submitted.stdout.as_str(), follow_link(&submitted.stderr).as_str()), ("one\n", "/jobs/one"));

    let waiting = cluster.spawn("wait one");
    assert_eq!(follow_link(&await_links(&waiting, 1)), "/jobs/one");
    cluster.coordinators.clear();
    cluster.add_coordinator(&format!("--http {}", crate::support::private_address()));
    assert_eq!(follow_link(&await_links(&waiting, 2)), "/jobs/one");
}

#[test]
fn run_links_to_its_job_and_cluster_to_itself() {
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(10).tsv());
    let run = site.spawn(&format!("run {ENDLESS} --input edges.tsv --output out --workers 1 --job-id one"));
    assert_eq!(follow_link(&await_links(&run, 1)), "/jobs/one");
    drop(run);
    assert_eq!(follow_link(&await_links(&site.spawn("cluster --store store --workers 1"), 1)), "/");
}

#[test]
fn a_link_on_another_machines_loopback_comes_with_a_way_to_reach_it() {
    let site = Site::new();
    let mut cluster = Cluster::new(&site, "store");
    // The resolver takes this for loopback, but to Lockstep it is some other machine's name.
    cluster.add_coordinator("--advertise 127.1");
    let address = Caller::of(&cluster.coordinators[0]).address;
    let tunnel = format!("ssh -N -L {}:{address} 127.1", address.rsplit(':').next().unwrap());
    site.write("edges.tsv", graphs::chain(10).tsv());
    cluster.lockstep("submit wcc --input edges.tsv --output out").exited_with(0, &[&tunnel]);
}

#[test]
fn a_job_is_found_however_its_id_is_escaped() {
    let (site, id) = (Site::new(), "scheduled__2031-05-04T00:00:00+00:00");
    let cluster = Cluster::start(&site, 0);
    cluster.submit(&format!("wcc --input generated:web?scale=8 --output out --job-id {id}"));
    for written in [id.to_owned(), id.replace(':', "%3A").replace('+', "%2B")] {
        assert_eq!(
            Caller::of(&cluster.coordinators[0]).get(&format!("/api/jobs/{written}")).json(200)["job"],
            id
        );
    }
}
