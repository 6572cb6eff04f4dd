//! A cluster wired for faults: each process has its own place on a [`Network`] and, with a bucket, its
//! own [`Tap`] on the store. Its [`Job`]s are recorded, and held to the [promises](super::promises).
//!
//! Coordinators are named `c0`, `c1`..., and workers `w0`, `w1`... A job stands still unless the test
//! advances it, so it cannot end before its fault has landed, however fast or slow the machine.

mod job;
mod network;
mod rows;

use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;
use std::ops::{Deref, DerefMut};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use lockstep_node::Client;
use lockstep_protocol::ClusterStatus;
use lockstep_security::Secret;
use lockstep_store::Store;
use lockstep_testkit::Proxy;

pub use self::job::{
    CHECKSUM, CHECKSUM_UNCOMBINED, Job, OFTEN, Order, PAGERANK, PLAIN_WCC, SSSP, SUPERSTEPS, WCC,
};
pub use self::network::{CLIENT, Mishap, Network, Stall};
pub use super::cluster::Target;
use super::tap::{Outage, Tap};
use crate::support::{Cluster, Process, Signal, Site, Storage, eventually, kept_files, private_address};

pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);

/// What clients need, on any thread.
pub struct Place {
    pub site: Site,
    pub network: Arc<Network>,
    root: String,
}

/// It is also its [`Cluster`], which kills and signals the nodes.
pub struct NetworkRig {
    cluster: Cluster,
    nodes: BTreeMap<String, Node>,
    failure_timeout: String,
    most_threads: u32,
    pub storage: Storage,
    pub place: Arc<Place>,
}

/// What outlasts a restart.
struct Node {
    port: SocketAddr,
    addresses: String,
    tap: Tap,
}

impl Place {
    pub fn url(&self, name: &str) -> String {
        format!("{}{name}", self.root)
    }

    /// Opens a folder of this name, wherever the rig keeps them.
    pub fn store(&self, name: &str) -> Store {
        self.site.store(&self.url(name))
    }

    /// Starts a command with the cluster's `--store`.
    pub fn spawn(&self, line: &str) -> Process {
        self.site.spawn(&format!("{line} --store {}", self.url("store")))
    }

    /// Polls the cluster's status until `wanted` holds.
    #[track_caller]
    pub fn await_cluster(&self, wanted: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
        let mut client = Client::of(self.store("store"));
        eventually(|| {
            let status = client.cluster_status().map_err(|error| error.to_string())?;
            if wanted(&status) {
                return Ok(status);
            }
            thread::sleep(Duration::from_millis(15));
            Err(format!("{status:?}"))
        })
    }
}

impl NetworkRig {
    /// A leading coordinator, workers that have all joined, and the graph that [`NetworkRig::submit`] uses.
    pub fn start(storage: Storage, workers: usize) -> NetworkRig {
        NetworkRig::with_timeout(storage, workers, FAILURE_TIMEOUT).with_graph()
    }

    pub fn with_graph(self) -> NetworkRig {
        self.put_edges(job::graph().tsv());
        self
    }

    /// Sets the input of [`NetworkRig::submit`].
    pub fn put_edges(&self, tsv: String) {
        self.place.store("edges").put("edges.tsv", tsv.into()).unwrap();
    }

    pub fn with_timeout(storage: Storage, workers: usize, failure_timeout: Duration) -> NetworkRig {
        NetworkRig::with_threads(storage, workers, failure_timeout, 1)
    }

    /// The workers have from one thread to `most_threads`, in turn.
    pub fn with_threads(
        storage: Storage,
        workers: usize,
        failure_timeout: Duration,
        most_threads: u32,
    ) -> NetworkRig {
        NetworkRig::with_timeout_option(
            storage,
            workers,
            &format!("{}ms", failure_timeout.as_millis()),
            most_threads,
        )
    }

    /// Takes the value of `--failure-timeout`, which may be a range.
    pub fn with_timeout_option(
        storage: Storage,
        workers: usize,
        option: &str,
        most_threads: u32,
    ) -> NetworkRig {
        let failure_timeout = option.to_owned();
        let (site, bucket) = storage.site();
        let root = bucket.map(|url| url + "/").unwrap_or_default();
        let secret = Secret::read_or_create(&site.store(&format!("{root}store"))).unwrap();
        let place = Arc::new(Place { site, network: Network::new(&secret).into(), root });
        let cluster = Cluster::new(&place.site, &place.url("store"));
        let mut rig =
            NetworkRig { cluster, nodes: BTreeMap::new(), failure_timeout, most_threads, storage, place };
        rig.launch("c0");
        (0..workers).for_each(|number| rig.launch(&format!("w{number}")));
        rig.await_workers(workers);
        rig
    }

    pub fn network(&self) -> &Network {
        &self.place.network
    }

    /// Starts a node, or starts it again with the address and the scratch folder that it had. It dies
    /// with the calling thread.
    pub fn launch(&mut self, name: &str) {
        self.launch_with(name, "");
    }

    pub fn launch_with(&mut self, name: &str, options: &str) {
        self.launch_in(name, options, &[]);
    }

    pub fn launch_in(&mut self, name: &str, options: &str, env: &[(&str, &str)]) {
        let (place, is_coordinator) = (&self.place, name.starts_with('c'));
        let node = self.nodes.entry(name.into()).or_insert_with(|| {
            let listen = private_address();
            let front = place.network.front(name, listen, is_coordinator);
            Node {
                port: listen,
                addresses: format!("--listen {listen} --advertise {front}"),
                tap: Tap::new(self.storage),
            }
        });
        assert!(!self.cluster.is_running(name), "{name} is running already");
        let options = format!("{options} {}", node.addresses);
        let given = env.iter().map(|&(name, value)| (name.into(), value.into()));
        let env = Vec::from_iter(given.chain(node.tap.bucket_env()));
        if is_coordinator {
            let options = format!("--failure-timeout {} {options}", self.failure_timeout);
            self.cluster.add_coordinator_in(name, &options, &env);
        } else {
            let threads = 1 + name[1..].parse::<u32>().unwrap() % self.most_threads;
            let options = format!("--threads {threads} --scratch scratch-{name} {options}");
            self.cluster.add_worker_in(name, &options, &env);
        }
    }

    /// Starts `c1`, and waits until it stands by.
    pub fn add_standby(&mut self) {
        self.launch("c1");
        self.await_log("c1", "standing by");
    }

    /// Where a node itself listens, behind its front.
    pub fn port(&self, name: &str) -> SocketAddr {
        self.nodes[name].port
    }

    pub fn scratch(&self, name: &str) -> PathBuf {
        self.place.site.path(&format!("scratch-{name}"))
    }

    /// The checkpoint files on a worker's disk.
    pub fn kept_files(&self, name: &str) -> Vec<PathBuf> {
        kept_files(&self.scratch(name))
    }

    /// Overwrites each of them, in place.
    pub fn damage_kept_files(&self, name: &str) {
        let files =
            self.kept_files(name).into_iter().filter_map(|it| File::options().write(true).open(it).ok());
        let damage =
            |file: &File| file.write_all_at(&vec![7; file.metadata().unwrap().len() as usize], 0).unwrap();
        assert!(files.inspect(damage).count() > 0);
    }

    /// Kills workers at one moment, and empties their disks.
    pub fn lose_with_disks(&mut self, names: &[impl AsRef<str>]) {
        names.iter().for_each(|name| assert!(self.signal(name.as_ref(), Target::Both, Signal::STOP)));
        self.kill_together(names, Target::Both);
        names.iter().for_each(|name| std::fs::remove_dir_all(self.scratch(name.as_ref())).unwrap());
    }

    pub fn names(&self) -> Vec<String> {
        self.nodes.keys().cloned().collect()
    }

    /// Both ways between a node and everyone else.
    pub fn routes_of(&self, name: &str) -> Vec<[String; 2]> {
        let others = self.names().into_iter().chain([CLIENT.into()]).filter(|other| other != name);
        others.flat_map(|other| [[name.into(), other.clone()], [other, name.into()]]).collect()
    }

    /// From every other process for good, and from the store too if that is across the network.
    pub fn cut_off(&self, name: &str) {
        self.routes_of(name).iter().for_each(|[from, to]| self.network().block(from, to));
        self.nodes[name].tap.take_down(Outage::Silent);
    }

    /// What lies between a node and the bucket.
    pub fn store_proxy(&self, name: &str) -> &Proxy {
        self.nodes[name].tap.proxy()
    }

    /// Keeps a node's writes to paths that contain `part` from the bucket, until its proxy is healed.
    pub fn hold_writes(&self, name: &str, part: &str) {
        assert_eq!(self.storage, Storage::Bucket);
        self.nodes[name].tap.hold_writes(part);
    }

    /// Of a node's writes to paths that contain `part`, held or not.
    pub fn count_writes(&self, name: &str, part: &str) -> usize {
        self.nodes[name].tap.count_writes(part)
    }

    #[track_caller]
    pub fn await_write(&self, name: &str, part: &str) {
        eventually(|| (self.count_writes(name, part) > 0).then_some(()).ok_or(format!("no write to {part}")));
    }

    /// As [`Self::put_edges`], in so many `files`.
    pub fn put_edges_in(&self, files: usize, tsv: &str) {
        let (rows, store) = (Vec::from_iter(tsv.split_inclusive('\n')), self.place.store("edges"));
        for (nth, rows) in rows.chunks(rows.len().div_ceil(files)).enumerate() {
            store.put(&format!("{nth:03}.tsv"), rows.concat().into()).unwrap();
        }
    }

    /// Runs a program on the rig's graph, into the folder `out`. `how` is more options.
    pub fn submit(&self, id: &str, (program, combiner): (&str, &str), workers: [u32; 2], how: &str) -> Job {
        let ([min_workers, workers], input) = (workers, self.place.url("edges"));
        let (question, how) = (format!("{program} --input {input}"), format!("{combiner} {how}"));
        self.network().set_gate_open(false);
        Job::submit(
            &self.place,
            Order { id: id.into(), question, output: "out".into(), workers, min_workers, how },
        )
    }
}

impl Deref for NetworkRig {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for NetworkRig {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Drop for NetworkRig {
    fn drop(&mut self) {
        if !thread::panicking() {
            self.assert_no_crashes();
        }
        self.place.network.dismantle();
    }
}
