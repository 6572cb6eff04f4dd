//! Where the secret is, where it is not, and what happens when it changes.

use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use lockstep_checkpoint::{FileReply, FileRequest};
use lockstep_protocol::{JobState, Tls, channel};
use lockstep_security::{Handshake, Identity, Secret};
use lockstep_testkit::Proxy;

use crate::support::{Cluster, ENDLESS, Process, Signal, Site, eventually, graphs, private_address};

fn site() -> Site {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(1000, 5000).tsv());
    site
}

fn is_private(path: impl AsRef<Path>) -> bool {
    fs::metadata(path).unwrap().permissions().mode() & 0o077 == 0
}

#[test]
fn the_secret_and_its_key_are_in_no_log_command_line_or_environment() {
    let site = Site::with_env(vec![("LOCKSTEP_LOG".into(), "trace".into())]);
    site.write("edges.tsv", graphs::chain(100).tsv());
    let cluster = Cluster::new(&site, "store").with_processes(2, "--threads 1 --tls always");
    let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out --workers 2"));
    cluster.await_status(&job, |status| status.superstep > 0);

    let processes = cluster.coordinators.iter().chain(cluster.workers.values());
    let mut shown: String = processes.map(Process::log).collect();
    for running in site.processes() {
        for file in ["cmdline", "environ"] {
            let content = fs::read(format!("/proc/{}/{file}", running.pid.as_raw_pid())).unwrap_or_default();
            shown += &String::from_utf8_lossy(&content);
        }
    }
    let key = Identity::of(&Secret::read(&site.store("store")).unwrap(), Tls::Auto).credentials().key_seed;
    for bytes in [&fs::read(site.path("store/secret")).unwrap()[..8], &key[..8]] {
        let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        assert!(!shown.contains(&hex) && !shown.contains(format!("{bytes:?}").trim_matches(['[', ']'])));
    }
}

#[test]
fn a_new_store_a_temporary_one_and_their_secrets_are_private() {
    let site = site();
    let _cluster = Cluster::start(&site, 0);
    let _run = site.spawn(&format!("run {ENDLESS} --input edges.tsv --output out --workers 1 --threads 1"));
    let temporary = eventually(|| {
        let mut folders = site.names_in("tmp").into_iter().map(|name| site.path("tmp").join(name));
        folders.find(|folder| folder.join("store/secret").exists()).ok_or("no temporary store".into())
    });
    assert!(is_private(&temporary));
    for store in [site.path("store"), temporary.join("store")] {
        assert!(is_private(&store) && is_private(store.join("secret")), "{store:?}");
    }
}

#[test]
fn a_client_leaves_a_store_that_has_no_cluster_as_it_is() {
    let site = Site::new();
    site.lockstep("status --store store").exited_with(1, &["no coordinator answers"]);
    assert!(!site.path("store").exists());
}

#[test]
fn a_new_store_is_private_whichever_command_comes_first() {
    let site = site();
    for (store, command) in [("first", "doctor"), ("second", "worker --scratch second/scratch")] {
        let _process = site.spawn(&format!("{command} --store {store}"));
        eventually(|| site.path(store).exists().then_some(()).ok_or(format!("{command} has made no store")));
        assert!(is_private(site.path(store)), "{command}");
    }
}

#[test]
fn a_cluster_trusts_what_it_has_made_itself_without_a_umask() {
    let (site, folder) = (site(), tempfile::tempdir_in("/dev/shm").unwrap());
    fs::set_permissions(folder.path(), PermissionsExt::from_mode(0o755)).unwrap();
    let store = folder.path().to_str().unwrap();
    for output in ["first", "second"] {
        let run = format!("run wcc --input edges.tsv --output {output} --workers 1 --store {store}");
        let mut command = site.program("sh");
        command.args(["-c", &format!("umask 0; exec \"$0\" {run}"), env!("CARGO_BIN_EXE_lockstep")]);
        Process::spawn(command).finish().succeeded();
    }
    let mode = |path| fs::metadata(folder.path().join(path)).unwrap().permissions().mode() & 0o777;
    assert_eq!(["log", "log/000000000000"].map(mode), [0o775, 0o664]);
}

#[test]
fn a_store_that_every_user_can_write_to_is_refused_and_one_for_a_group_is_not() {
    let (site, folder) = (site(), tempfile::tempdir_in("/dev/shm").unwrap());
    let store = folder.path().to_str().unwrap();
    let open_to_all = || fs::set_permissions(store, PermissionsExt::from_mode(0o1777)).unwrap();
    open_to_all();
    drop(Cluster::new(&site, store).with_processes(0, ""));
    assert!(is_private(store), "an empty folder is made private");
    open_to_all();
    for command in ["coordinator", "worker", "cluster --workers 1"] {
        site.lockstep(&format!("{command} --store {store}")).exited_with(1, &["every user of the machine"]);
    }
    fs::set_permissions(store, PermissionsExt::from_mode(0o2770)).unwrap();
    Cluster::new(&site, store).with_processes(1, "--threads 1").check("wcc --input edges.tsv", "--workers 1");
}

#[test]
fn wait_says_why_it_waits_and_gives_up_on_a_store_that_no_cluster_has_used() {
    let site = Site::new();
    let wait = site.spawn("wait nightly --store mistyped");
    wait.finish().exited_with(1, &["waiting for a coordinator", "mistyped", "check the URL"]);
}

#[test]
fn wait_gives_up_once_it_has_no_coordinator_and_the_store_keeps_refusing_it() {
    let site = site();
    let mut cluster = Cluster::start(&site, 0);
    let job = cluster.submit("wcc --input edges.tsv --output out");
    let wait = cluster.spawn(&format!("wait {job}"));
    wait.await_log("queued");
    // If it looked between these steps, it would forget the leader, and then give up at the first refusal.
    wait.signal_group(Signal::STOP);
    cluster.coordinators.clear();
    // Even root is refused such a name.
    fs::remove_dir_all(site.path("store/coordinators")).unwrap();
    std::os::unix::fs::symlink("x".repeat(300), site.path("store/coordinators")).unwrap();
    wait.signal_group(Signal::CONT);
    wait.finish().exited_with(1, &["File name too long"]);
}

#[test]
fn a_damaged_secret_stops_clients_and_new_coordinators_but_not_the_running_cluster() {
    let site = site();
    let cluster = Cluster::start(&site, 2);
    let secret = fs::read(site.path("store/secret")).unwrap();
    site.write("store/secret", &secret[1..]);
    for command in ["status", "coordinator"] {
        cluster.lockstep(command).exited_with(1, &["store/secret, is damaged"]);
    }
    site.write("store/secret", secret);
    cluster.check("wcc --input edges.tsv", "--workers 2");
}

#[test]
fn workers_outlast_a_store_that_is_made_anew() {
    let site = site();
    let mut cluster = Cluster::new(&site, "store").with_processes(2, "--threads 1 --tls always");
    cluster.check("wcc --input edges.tsv", "--workers 2");
    cluster.coordinators.clear();
    fs::remove_dir_all(site.path("store")).unwrap();
    cluster.add_coordinator("");
    cluster.await_workers(2);
    cluster.check("wcc --input edges.tsv", "--workers 2");
}

#[test]
fn a_job_outlasts_a_new_secret_and_then_links_to_a_worker_that_never_had_the_old() {
    let site = site();
    let mut cluster = Cluster::new(&site, "store").with_processes(2, "--threads 1 --tls always");
    let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out --workers 2"));
    let before = cluster.await_status(&job, |status| status.superstep > 0);
    cluster.coordinators.clear();
    fs::remove_file(site.path("store/secret")).unwrap();
    cluster.add_coordinator("");
    cluster.await_workers(2);
    cluster.add_worker("w1", "--threads 1");
    cluster.await_status(&job, |status| status.attempt > before.attempt && status.state == JobState::Running);
}

#[test]
fn a_connection_that_closes_after_the_secret_was_replaced_costs_no_rollback() {
    let site = site();
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--failure-timeout 10s");
    let fronts = ["w0", "w1"].map(|name| {
        let address = private_address();
        let front = Proxy::to(address);
        cluster.add_worker(name, &format!("--threads 1 --listen {address} --advertise {}", front.address()));
        front
    });
    cluster.await_workers(2);
    let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out --workers 2 --repeatable"));
    let before = cluster.await_status(&job, |status| status.superstep > 0);
    cluster.coordinators.clear();
    fs::remove_file(site.path("store/secret")).unwrap();
    cluster.add_coordinator("--failure-timeout 10s");
    cluster.workers.values().for_each(|worker| worker.await_log("the store has a new secret"));
    let replacements = || cluster.workers["w0"].log().matches("replaced the connection").count();
    let earlier = replacements();
    fronts.iter().for_each(Proxy::cut);
    let after = cluster.await_status(&job, |it| it.attempt > before.attempt || replacements() > earlier);
    assert_eq!(after.attempt, before.attempt);
}

#[test]
fn a_new_secret_ends_the_connections_of_the_old_and_costs_no_rollback() {
    const TIMEOUT: Duration = Duration::from_secs(60);
    let (site, address) = (site(), private_address());
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--failure-timeout 20s");
    cluster.add_worker("w0", &format!("--threads 1 --listen {address}"));
    cluster.add_worker("w1", "--threads 1");
    cluster.await_workers(2);
    let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out --workers 2 --repeatable"));
    let before = cluster.await_status(&job, |status| status.superstep > 0);
    let old = Identity::of(&Secret::read(&site.store("store")).unwrap(), Tls::Auto);
    let handshake = Handshake::as_client(&old, TcpStream::connect(address).unwrap()).unwrap();
    let stream = handshake.complete(TIMEOUT).unwrap().ask_for_files("former", TIMEOUT).unwrap();
    let ask = || {
        channel::send(&stream, &FileRequest::WantRoom).and_then(|()| channel::receive::<FileReply>(&stream))
    };
    ask().unwrap();
    let replacements =
        |cluster: &Cluster| cluster.workers["w0"].log().matches("replaced the connection").count();
    let earlier = replacements(&cluster);

    cluster.coordinators.clear();
    fs::remove_file(site.path("store/secret")).unwrap();
    cluster.add_coordinator("--failure-timeout 20s");
    cluster.workers["w0"].await_log("the store has a new secret");
    assert!(ask().is_err());
    let relinked =
        cluster.await_status(&job, |it| it.attempt > before.attempt || replacements(&cluster) > earlier);
    assert_eq!(
        cluster.await_status(&job, |it| it.superstep > relinked.superstep + 1).attempt,
        before.attempt
    );
}
