//! A cluster whose storage can be made to fail, and whose jobs can be kept from finishing.
//!
//! The input, the store and the output lie in one *volume*: a folder or a bucket. The coordinator and the
//! workers each reach it through a [`Tap`], while the test and its clients go directly. Links between
//! workers have a *brake*, a delay that makes a job last a minute at almost no cost until it is released.
//! It holds no job that has only one worker.

mod job;

use std::fmt::Debug;
use std::time::Duration;

use lockstep_store::Store;
use lockstep_testkit::Proxy;

pub use self::job::Job;
use super::cluster::Target;
pub use super::tap::{Outage, STAGING, Tap, build_shim};
use crate::support::graphs::{self, Graph};
use crate::support::{self, Cluster, Process, Storage, private_address};

const BRAKE: Duration = Duration::from_millis(150);
const ITERATIONS: u32 = 400;

pub const INPUT: &str = "input/edges.tsv";
/// Fragments of paths in the volume.
pub const GRAPH: &str = "/graph/";
pub const CHECKPOINTS: &str = "/checkpoints/";
pub const OUTPUT: &str = "/results/out/";

/// A kind of storage and a program.
pub type Setting = (Storage, &'static str);

pub const FOLDER: Setting = (Storage::Folder, "checksum");
pub const BUCKET: Setting = (Storage::Bucket, "checksum");
pub const SETTINGS: [Setting; 4] =
    [FOLDER, BUCKET, (Storage::Folder, "pagerank"), (Storage::Bucket, "pagerank")];

pub struct StorageRig {
    pub cluster: Cluster,
    pub volume: Store,
    pub coordinator_tap: Tap,
    pub worker_tap: Tap,
    pub storage: Storage,
    /// With its options.
    pub program: String,
    links: Vec<Proxy>,
    brake: Duration,
}

/// Runs the cases side by side, each with a rig that has no processes yet.
pub fn in_each_case<Case: Debug + Send>(
    cases: impl IntoIterator<Item = (Setting, Case)>,
    test: impl Fn(&mut StorageRig, Case) + Sync,
) {
    support::side_by_side(cases, |((storage, program), case)| {
        let (site, bucket) = storage.site();
        let volume = site.store(bucket.as_deref().unwrap_or("volume"));
        let mut rig = StorageRig {
            cluster: Cluster::new(&site, &format!("{}/store", volume.url())),
            coordinator_tap: Tap::new(storage),
            worker_tap: Tap::new(storage),
            program: format!("{program} --iterations {ITERATIONS}"),
            links: Vec::new(),
            brake: BRAKE,
            volume,
            storage,
        };
        rig.put_input(&graphs::random(700, 3_000));
        test(&mut rig, case);
        rig.cluster.assert_no_panics();
    });
}

pub fn in_each(settings: impl IntoIterator<Item = Setting>, test: impl Fn(&mut StorageRig) + Sync) {
    in_each_case(settings.into_iter().map(|setting| (setting, ())), |rig, ()| test(rig));
}

/// Each case on both kinds of storage: `checksum` on one, and PageRank on the other, by turns.
pub fn on_each_storage<Case: Copy>(cases: impl IntoIterator<Item = Case>) -> Vec<(Setting, Case)> {
    let turns = [[SETTINGS[0], SETTINGS[3]], [SETTINGS[1], SETTINGS[2]]].into_iter().cycle();
    turns.zip(cases).flat_map(|(settings, case)| settings.map(|setting| (setting, case))).collect()
}

impl StorageRig {
    pub fn put_input(&self, graph: &Graph) {
        self.volume.put(INPUT, graph.tsv().into()).unwrap();
    }

    /// Adds a coordinator with these options, and workers `w0`, `w1`...
    pub fn start(&mut self, policy: &str, workers: usize) {
        let name = format!("c{}", self.cluster.coordinators.len());
        self.cluster.add_coordinator_in(&name, policy, &self.coordinator_tap.env());
        (0..workers).for_each(|number| self.add_worker(&format!("w{number}"), ""));
        self.cluster.await_workers(workers);
    }

    /// Kills any earlier worker of this name.
    pub fn add_worker(&mut self, name: &str, options: &str) {
        self.add_braked_worker(name, options, &self.worker_tap.env());
    }

    pub fn add_worker_through(&mut self, tap: &Tap, name: &str) {
        self.add_worker_through_with(tap, name, "");
    }

    pub fn add_worker_through_with(&mut self, tap: &Tap, name: &str, options: &str) {
        self.add_braked_worker(name, options, &tap.env());
    }

    fn add_braked_worker(&mut self, name: &str, options: &str, env: &[(String, String)]) {
        let address = private_address();
        let link = self.links.push_mut(Proxy::to(address));
        link.delay(self.brake);
        let options = format!("--listen {address} --advertise {} --threads 1 {options}", link.address());
        self.cluster.add_worker_in(name, &options, env);
    }

    pub fn spawn(&self, line: &str, tap: &Tap) -> Process {
        self.cluster.spawn_in(line, &tap.env())
    }

    pub fn kill_worker(&mut self, name: &str) {
        self.cluster.kill(name, Target::Both);
    }

    pub fn kill_everything(&mut self) {
        self.cluster.coordinators.clear();
        self.cluster.workers.clear();
    }

    /// Deletes the checkpoints of all workers that use the temporary folder for scratch. Those that live find them gone.
    pub fn empty_disks(&self) {
        let files = support::kept_files(&self.cluster.site.path("tmp"));
        files.into_iter().for_each(|path| _ = std::fs::remove_file(path));
    }

    pub fn taps(&self) -> [&Tap; 2] {
        [&self.coordinator_tap, &self.worker_tap]
    }

    /// The least time that a superstep takes from now on.
    pub fn set_brake(&mut self, brake: Duration) {
        self.brake = brake;
        self.links.iter().for_each(|link| link.delay(brake));
    }

    pub fn release_brake(&mut self) {
        self.set_brake(Duration::ZERO);
    }

    /// The objects under a folder of the volume, without that folder's name.
    pub fn paths_in(&self, folder: &str) -> Vec<String> {
        let objects = self.volume.list(folder).unwrap();
        objects.iter().map(|object| object.path[folder.len() + 1..].to_owned()).collect()
    }
}
