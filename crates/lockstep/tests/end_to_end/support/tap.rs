//! Some processes' way to storage and to the time of day, with switches for faults.
//!
//! A bucket is reached through a [`Proxy`], and a folder and the clock through `shim.c`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use lockstep_testkit::{Direction, Proxy, S3Server};
use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempDir};

use super::storage::Storage;
use super::waiting::eventually;

/// A fragment of the path of every staged part.
pub const STAGING: &str = "/staging-";
const WRITES: &[&str] = &["PUT", "POST"];

static SHIM: LazyLock<PathBuf> = LazyLock::new(|| build_shim("support/shim.c"));

/// Makes a library to preload from a C file among these tests.
pub fn build_shim(name: &str) -> PathBuf {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR"));
    let built = NamedTempFile::new_in(folder).unwrap().into_temp_path();
    let source = &format!("{}/tests/end_to_end/{name}", env!("CARGO_MANIFEST_DIR"));
    let mut cc = Command::new("cc");
    assert!(
        cc.args(["-shared", "-fPIC", "-O1", source, "-ldl", "-o"]).arg(&built).status().unwrap().success()
    );
    let library = folder.join(Path::new(name).with_extension("so").file_name().unwrap());
    built.persist(&library).unwrap();
    library
}

/// Faults add up until [`Tap::heal`]. Each `fragment` chooses the paths that contain it.
pub struct Tap {
    folder: TempDir,
    proxy: Option<Proxy>,
    struck_requests: Arc<Mutex<BTreeSet<String>>>,
}

#[derive(Clone, Copy, Debug)]
pub enum Outage {
    /// Every call fails at once.
    Loud,
    /// No call is answered.
    Silent,
}

impl Tap {
    pub fn new(storage: Storage) -> Tap {
        Tap { folder: tempfile::tempdir().unwrap(), proxy: storage.proxy(), struck_requests: Arc::default() }
    }

    /// Returns the environment that sends a process and its children through this tap.
    pub fn env(&self) -> Vec<(String, String)> {
        let paths = [
            ("LD_PRELOAD", &*SHIM),
            ("FAULT_RULES", &self.file("rules")),
            ("FAULT_LOG", &self.file("struck")),
        ];
        [paths.map(|(name, path)| (name.into(), path.display().to_string())).into(), self.bucket_env()]
            .concat()
    }

    /// Like [`Tap::env`], but leaves the process its own folders and clock.
    pub fn bucket_env(&self) -> Vec<(String, String)> {
        self.proxy.iter().flat_map(|proxy| S3Server::shared().env_through(proxy.address())).collect()
    }

    pub fn attach(&self, command: &mut Command) {
        command.envs(self.env());
    }

    /// Counts the writes to paths in the bucket that have this fragment, whether or not they were held.
    pub fn count_writes(&self, fragment: &str) -> usize {
        self.proxy().requests().iter().filter(|line| is_request(line, WRITES, fragment)).count()
    }

    pub fn proxy(&self) -> &Proxy {
        self.proxy.as_ref().expect("the storage is a bucket")
    }

    /// Replaces any other hold.
    pub fn hold_reads(&self, fragment: &str) {
        self.hold("hold-reads", &["GET", "HEAD"], fragment);
    }

    /// Replaces any other hold.
    pub fn hold_writes(&self, fragment: &str) {
        self.hold("hold-writes", WRITES, fragment);
    }

    /// Of a folder. It adds to the other holds.
    pub fn hold_reads_too(&self, fragment: &str) {
        self.add_rule(&format!("hold-reads {fragment}"));
    }

    fn hold(&self, fault: &str, methods: &'static [&str], fragment: &str) {
        let Some(proxy) = &self.proxy else {
            return self.set_rules(&format!("{fault} {fragment}\n{}", self.rules_but_holds()));
        };
        let (struck, fragment) = (self.struck_requests.clone(), fragment.to_owned());
        proxy.hold_requests(move |line| {
            let is_held = is_request(line, methods, &fragment);
            struck.lock().extend(is_held.then(|| line.to_owned()));
            is_held
        });
    }

    /// Of a folder, leaving its other faults.
    pub fn release_holds(&self) {
        self.set_rules(&self.rules_but_holds());
    }

    pub fn take_down(&self, outage: Outage) {
        match (&self.proxy, outage) {
            (Some(proxy), Outage::Loud) => proxy.refuse(),
            (Some(proxy), Outage::Silent) => proxy.black_hole(Direction::Both),
            (None, Outage::Loud) => self.add_rule("fail /"),
            (None, Outage::Silent) => self.add_rule("hold-reads /\nhold-writes /"),
        }
    }

    /// Adds about this much to each request, or to each opening of a file or folder.
    pub fn delay(&self, delay: Duration) {
        match &self.proxy {
            Some(proxy) => proxy.delay(delay / 2),
            None => self.add_rule(&format!("delay {}", delay.as_millis())),
        }
    }

    /// The first try at each write takes effect, and is reported as failed.
    pub fn lose_replies(&self) {
        let Some(proxy) = &self.proxy else { return self.add_rule("lose-replies /volume/") };
        let struck = self.struck_requests.clone();
        proxy.swallow_replies(usize::MAX, move |line| {
            // In staging each try has a name of its own, but for the part's number.
            let write = match line.split_once(STAGING) {
                Some((_, name)) => {
                    let (_, part) = name.split_once("/part-").unwrap_or_default();
                    STAGING.to_owned()
                        + part.split_once(".lockstep-upload-").map_or(part, |(part, _tag)| part)
                }
                None => line.to_owned(),
            };
            let is_completion = line.starts_with("POST") && line.contains("uploadId=");
            (line.starts_with("PUT") || is_completion) && struck.lock().insert(write)
        });
    }

    /// Makes opening a file fail, as on a broken mount.
    pub fn break_files(&self, fragment: &str) {
        self.add_rule(&format!("fail {fragment}"));
    }

    /// Makes looking at a file or folder fail, as when a mount has gone stale.
    pub fn make_stale(&self, fragment: &str) {
        self.add_rule(&format!("stale {fragment}"));
    }

    /// Makes looking at a file or folder fail for want of the right.
    pub fn deny_looks(&self, fragment: &str) {
        self.add_rule(&format!("deny {fragment}"));
    }

    /// Makes looking at a file hang. On a dead mount that comes before opening it.
    pub fn hold_looks(&self, fragment: &str) {
        self.add_rule(&format!("hold-looks {fragment}"));
    }

    /// Like [`Tap::make_stale`], but only for the first two looks of each process.
    pub fn make_stale_at_first(&self, fragment: &str) {
        self.add_rule("stale-looks 2");
        self.make_stale(fragment);
    }

    /// Makes creating a file fail for want of space.
    pub fn refuse_space(&self, fragment: &str) {
        self.add_rule(&format!("full {fragment}"));
    }

    pub fn set_clock_ahead(&self, hours: i64) {
        self.add_rule(&format!("clock {}", hours * 3600));
    }

    /// What was held goes ahead.
    pub fn heal(&self) {
        self.set_rules("");
        self.proxy.iter().for_each(Proxy::heal);
    }

    /// What was held for a process that has ended never arrives.
    pub fn reset(&self) {
        self.proxy.iter().for_each(Proxy::cut);
        self.heal();
    }

    /// The paths or requests, with this fragment, that were held or whose replies were lost.
    pub fn struck(&self, fragment: &str) -> BTreeSet<String> {
        let paths = fs::read_to_string(self.file("struck")).unwrap_or_default();
        let requests = self.struck_requests.lock().clone();
        paths.lines().map(str::to_owned).chain(requests).filter(|it| it.contains(fragment)).collect()
    }

    #[track_caller]
    pub fn await_struck(&self, fragment: &str) {
        eventually(|| self.struck(fragment).first().map(drop).ok_or(format!("no fault struck {fragment}")));
    }

    fn rules(&self) -> String {
        fs::read_to_string(self.file("rules")).unwrap_or_default()
    }

    fn rules_but_holds(&self) -> String {
        self.rules().split_inclusive('\n').filter(|rule| !rule.starts_with("hold-")).collect()
    }

    /// It overrides earlier rules for the same fault.
    fn add_rule(&self, rule: &str) {
        self.set_rules(&format!("{rule}\n{}", self.rules()));
    }

    fn set_rules(&self, rules: &str) {
        fs::write(self.file("next"), rules).unwrap();
        fs::rename(self.file("next"), self.file("rules")).unwrap();
    }

    fn file(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }
}

fn is_request(line: &str, methods: &[&str], fragment: &str) -> bool {
    methods.iter().any(|method| line.starts_with(method)) && line.contains(fragment)
}
