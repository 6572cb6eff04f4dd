//! Options of the commands that start processes.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use lockstep_node::Submission;
use lockstep_protocol::{JobId, JobSpec, Tls};

use super::values;

#[derive(Args)]
pub struct StoreArg {
    /// The folder or bucket through which a cluster's processes find each other
    #[arg(long = "store", value_name = "URL", value_parser = values::store_url)]
    pub url: String,
}

#[derive(Args)]
pub struct FoundingArg {
    /// Begin a new store if the folder has none; give this only at a cluster's first start
    // It is off because the mount point of a missing disk looks just like a new store, and jobs that were accepted there would
    // vanish when the disk returns. See journal/bugs/unlisted-disk-of-a-store-is-not-missed.md.
    #[arg(long, env = "LOCKSTEP_CREATE_STORE", value_parser = clap::builder::FalseyValueParser::new())]
    pub create_store: bool,
}

#[derive(Args)]
pub struct FstabArg {
    /// Accept a path on a disk that /etc/fstab lists, although it is not mounted
    // This lets a machine with a stale line in that table use the folder under it. It is off because a missing disk may
    // uncover an old input, or later hide an output. See journal/pinned-input.md.
    #[arg(long = "ignore-fstab")]
    is_ignored: bool,
}

impl FstabArg {
    /// Makes the choice hold for this process, its children and the jobs that it submits.
    pub fn apply(&self) {
        if self.is_ignored {
            lockstep_store::fstab::ignore();
        }
    }

    /// Returns a submission whose input this command lists.
    pub fn submission(&self, id: Option<JobId>, spec: JobSpec) -> Submission {
        self.apply();
        let inspector = Some(crate::own_build::of_command());
        Submission { inspector, ..Submission::new(id, spec) }
    }
}

#[derive(Args)]
pub struct ClusterArgs {
    #[command(flatten)]
    pub store: StoreArg,
    #[command(flatten)]
    pub fstab: FstabArg,
    /// How many workers to start
    #[arg(long, value_name = "N", value_parser = values::count)]
    pub workers: u32,
    #[command(flatten)]
    pub resources: ResourceArgs,
    #[command(flatten)]
    pub policy: PolicyArgs,
}

#[derive(Args)]
pub struct CoordinatorArgs {
    #[command(flatten)]
    pub store: StoreArg,
    #[command(flatten)]
    pub fstab: FstabArg,
    #[command(flatten)]
    pub address: AddressArgs,
    #[command(flatten)]
    pub founding: FoundingArg,
    /// The store will not outlive this coordinator's parent
    // This frees the cluster's claims on outputs once its parent is gone, a gain that was not measured. It is
    // off because a lasting store's jobs outlive their coordinator. Only a local cluster with a temporary
    // store turns it on. journal/local-cluster.md describes that cluster, though not this option.
    #[arg(long, hide = true)]
    pub ephemeral: bool,
    /// How many workers this coordinator's parent has started
    #[arg(long, hide = true, default_value = "0")]
    pub started_workers: u32,
    #[command(flatten)]
    pub policy: PolicyArgs,
}

#[derive(Args)]
pub struct WorkerArgs {
    #[command(flatten)]
    pub store: StoreArg,
    #[command(flatten)]
    pub fstab: FstabArg,
    #[command(flatten)]
    pub address: AddressArgs,
    #[command(flatten)]
    pub founding: FoundingArg,
    /// Where to serve /healthz and /metrics [default: nowhere]
    // This gives a worker a probe and metrics of its own, a gain that was not measured. No reason for leaving
    // it off is recorded, but no alert in deploy/prometheus needs it. Turn it on where an orchestrator probes
    // workers, as Kubernetes does. journal/http.md covers the server, and docs/monitoring.md this option.
    #[arg(long, value_name = "ADDR")]
    pub http: Option<String>,
    /// What status and logs call this worker
    #[arg(long)]
    pub name: Option<String>,
    /// Workers with the same machine share a network link and fail together [default: the host's name and address]
    #[arg(long, value_name = "NAME")]
    pub machine: Option<String>,
    /// The rack or availability zone of this machine; checkpoints then survive the loss of any one zone
    #[arg(long, value_name = "NAME")]
    pub zone: Option<String>,
    /// How long it has after SIGTERM to pass its state on, before it must be gone
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = values::duration)]
    pub notice: Duration,
    /// Its checkpoints vanish when it ends
    // This leaves nothing in the scratch folder, however the process ends. It is off because a lasting worker finds its
    // checkpoints again after a restart. Only a local cluster turns it on. See journal/kept-files.md.
    #[arg(long, hide = true)]
    pub ephemeral: bool,
    /// Keep no graph for a later job
    // This spares a single route the copying of its graph. It is off because a lasting worker's next job may use that copy.
    // Only a cluster without a lasting store turns it on. See journal/many-routes.md.
    #[arg(long, hide = true)]
    pub one_job: bool,
    /// Take over the checkpoints of earlier workers that had this option, whatever their names
    // This is for launchers that draw new names at every start. It is off because a lasting name finds its own files at once.
    #[arg(long, hide = true)]
    pub one_off_name: bool,
    /// Serve no job but this one
    // This keeps a run's workers from the other jobs in its store, a gain that is no matter of speed. It is off because a
    // lasting worker serves any job. Only `run --store` turns it on. See
    // journal/bugs/second-run-loses-its-worker-to-a-stopped-job.md.
    #[arg(long, hide = true, value_parser = values::job_id)]
    pub only_job: Option<JobId>,
    #[command(flatten)]
    pub resources: ResourceArgs,
}

#[derive(Args)]
pub struct AddressArgs {
    /// Where to accept connections; port 0 is any free one
    // Other machines can reach this process only if it listens off loopback, so give an address for a cluster
    // of several machines. The default lets no other machine reach the port. There is no measured gain, and
    // no journal entry on the default; see docs/operations.md and docs/security.md.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0")]
    pub listen: String,
    /// Where others reach this process, if not at the address it listens on
    #[arg(long, value_name = "ADDR")]
    // Give this if others cannot reach the address that is listened on, as behind address translation. It is off
    // because it needs an address. There is no measured gain, and no journal entry on it; see docs/operations.md.
    pub advertise: Option<String>,
}

#[derive(Args, Default)]
#[command(next_help_heading = "Resources of a worker")]
pub struct ResourceArgs {
    /// Threads that compute [default: its share of the cores]
    #[arg(long, value_name = "T", value_parser = values::count)]
    pub threads: Option<u32>,
    /// The limit on its resident memory [default: its share of the machine's, less room for the kernel]
    #[arg(long = "memory", value_name = "SIZE", value_parser = values::size_bytes)]
    pub memory_bytes: Option<u64>,
    /// Where it spills what does not fit [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    pub scratch: Option<PathBuf>,
    /// The most that a job may keep there [default: what the disk has free]
    // A limit keeps room for the disk's other users, and lets the coordinator assign each worker only what it can hold. Set
    // it if workers share a disk. It is off because no size suits every disk. See journal/larger-than-memory.md.
    #[arg(long = "scratch-limit", value_name = "SIZE", value_parser = values::size_bytes)]
    pub scratch_limit_bytes: Option<u64>,
    /// When its links to other workers are encrypted [default: auto, if they leave the machine]
    // `always` also encrypts links within a machine; turn it on if policy asks for that. It is off because
    // such a link never reaches the network, and encrypting it added 9 to 11% to the main job (16 one-core
    // workers of one machine, medians of three, docs/security.md). `never` saves what TLS costs between
    // machines, which was 8% of a PageRank job on 16 of them (journal/earlier-figures.md). It is off because
    // whoever is on a link's path can then read and change it, so use it only on a network that you trust. See
    // journal/authentication.md.
    #[arg(long, value_name = "WHEN", value_parser = values::tls())]
    pub tls: Option<Tls>,
}

#[derive(Args)]
#[command(next_help_heading = "Policy of the cluster")]
pub struct PolicyArgs {
    /// How long a process may be silent before the cluster goes on without it. With a range, a worker that none of
    /// its peers hears either may go after the shorter time
    // One time in place of a range lets a worker pause for that long and keep its place, a gain that was not
    // measured. Use it if your workers do pause. It is off because a frozen worker then holds its job up for
    // the whole time: 4.91 to 4.93 s against 1.05 to 1.11 (one of 8 workers on one machine, a timeout of 5 s,
    // before and after ranges came). See journal/noticing-failures.md.
    #[arg(long, value_name = "TIME", value_parser = values::failure_timeout, default_value = "1s..5s")]
    pub failure_timeout: values::FailureTimeout,
    /// How many jobs may wait for workers before more are refused
    #[arg(long, value_name = "N", default_value = "16")]
    pub max_queued_jobs: u32,
    /// How many workers may save or restore at the same time [default: follows the store's measured speed]
    // A fixed bound has no measured gain over the present default, and is off because no number suits every
    // store. At full size the graph and a first checkpoint were saved in 52 s with a fixed 200, and in 39 to
    // 46 s by default, though that checkpoint was much smaller. Set it if the store must never have more
    // writers than some number. See journal/store-writers.md.
    #[arg(long, value_name = "N", value_parser = values::count)]
    pub max_store_transfers: Option<u32>,
    /// Bytes a second that all saving and restoring may take together [default: no limit]
    // A limit leaves room for the store's other users, so set one on a shared store. That gain was not
    // measured. No reason for having none is recorded, but a slow store makes checkpoints rarer. No journal
    // entry covers the choice; docs/operations.md and docs/guarantees.md describe the option.
    #[arg(long = "store-bandwidth", value_name = "SIZE", value_parser = values::size_bytes)]
    pub store_bytes_per_second: Option<u64>,
    /// Where the coordinator serves the job page, the API and metrics; off loopback they need the token
    // An address off loopback lets Prometheus and browsers on other machines in, and makes local readers need
    // the token too. That gain was not measured. It is off because HTTP is not encrypted, so give one only on
    // a network that you trust. See docs/security.md for the default, and journal/http.md for the server.
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0")]
    pub http: String,
    /// How long an ended job stays listed, with its history. Outputs are never removed
    #[arg(long, value_name = "TIME", value_parser = values::duration, default_value = "30d")]
    pub retention: Duration,
}

impl ResourceArgs {
    /// The words that give a child process these same options.
    pub fn to_words(&self) -> Vec<OsString> {
        words([
            ("--threads", self.threads.map(word)),
            ("--memory", self.memory_bytes.map(word)),
            ("--scratch", self.scratch.clone().map(PathBuf::into_os_string)),
            ("--scratch-limit", self.scratch_limit_bytes.map(word)),
            ("--tls", self.tls.map(|tls| word(format!("{tls:?}").to_lowercase()))),
        ])
    }
}

impl PolicyArgs {
    /// The words that give a child process these same options.
    pub fn to_words(&self) -> Vec<OsString> {
        words([
            ("--failure-timeout", Some(word(self.failure_timeout))),
            ("--max-queued-jobs", Some(word(self.max_queued_jobs))),
            ("--max-store-transfers", self.max_store_transfers.map(word)),
            ("--retention", Some(word(humantime::format_duration(self.retention)))),
            ("--store-bandwidth", self.store_bytes_per_second.map(word)),
            ("--http", Some(word(&self.http))),
        ])
    }
}

fn word(value: impl ToString) -> OsString {
    value.to_string().into()
}

fn words<const N: usize>(options: [(&str, Option<OsString>); N]) -> Vec<OsString> {
    options.into_iter().filter_map(|(name, value)| Some([name.into(), value?])).flatten().collect()
}
