//! A recorded job that advances only when the test lets it, and can be compared with a run without faults.

use std::ops::Deref;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use lockstep_node::Client;
use lockstep_protocol::{Engine, JobId, JobState, JobStatus};

use super::{Place, rows};
use crate::support::graphs::{self, Graph};
use crate::support::promises::{self, CleanRun, Record};
use crate::support::recorded_job::RecordedJob;
use crate::support::{OutputWatcher, Process, Site, eventually, own_programs};

/// Every program but those for components takes about this many on the rig's graph.
pub const SUPERSTEPS: u64 = 300;

/// Programs for that graph, each with its choice of combiner. With this damping PageRank does not settle.
pub const PAGERANK: (&str, &str) = ("pagerank --iterations 300 --damping 0.99", "");
pub const CHECKSUM: (&str, &str) = ("checksum --iterations 300", "");
pub const CHECKSUM_UNCOMBINED: (&str, &str) = (CHECKSUM.0, "--no-combiner");
pub const SSSP: (&str, &str) = ("sssp --source 0", "--strict");
pub const WCC: (&str, &str) = ("wcc", "");
/// The example that finds components as a plain vertex program, with requests and messages to ids.
pub const PLAIN_WCC: (&str, &str) = ("components", "");

/// As [`Job::advance_past_checkpoint`] needs.
pub const OFTEN: &str = "--checkpoint-every 10";

const TICK: Duration = Duration::from_millis(8);

/// Random edges, and from vertex 0 a long tail that winds through all partitions.
pub(super) fn graph() -> Graph {
    let tail = graphs::chain(SUPERSTEPS).renamed(|place| place * 337 % 1000 * 10 + place.min(1));
    graphs::random(1000, 5000).renamed(|id| id * 10).and(tail)
}

#[derive(Clone, Debug)]
pub struct Order {
    pub id: String,
    /// The program and the input, with their options.
    pub question: String,
    /// A name in the rig's folder or bucket.
    pub output: String,
    pub workers: u32,
    pub min_workers: u32,
    /// Options that must not change the answer.
    pub how: String,
}

pub struct Job {
    recorded: RecordedJob,
    place: Arc<Place>,
    order: Order,
    replies_to_submit: Vec<String>,
    /// One `lockstep wait` lasts through all that happens to the job.
    wait: Option<Process>,
}

impl Order {
    fn line(&self, output_url: &str) -> String {
        let Order { question, workers, min_workers, how, .. } = self;
        format!("{question} --output {output_url} --workers {workers} --min-workers {min_workers} {how}")
    }

    /// Whether its output is a prepared graph, rather than an answer.
    pub fn prepares(&self) -> bool {
        self.question.starts_with("prepare")
    }

    /// A built-in program, `NAME.so` in the site, or one of the example binaries.
    pub fn program(&self) -> &str {
        self.question.split(' ').next().unwrap()
    }

    fn is_a_binary(&self) -> bool {
        ["katz", "routes", PLAIN_WCC.0].contains(&self.program())
    }

    fn has_a_reference(&self) -> bool {
        !["katz", "routes", "kcore.so", "stirred.so", "tolled.so"].contains(&self.program())
    }

    /// Whether its rows are more than numbers that the reference can read. It must then write TSV.
    pub fn is_compared_as_text(&self) -> bool {
        !self.has_a_reference() || self.question.contains("--ids string")
    }

    fn digest(&self, site: &Site, output_url: &str) -> Option<u64> {
        match self.is_compared_as_text() {
            true => rows::digest_of_text(site, output_url),
            false => rows::digest(site, output_url),
        }
    }

    /// Starts `run` or `submit` for this order.
    fn spawn(&self, site: &Site, command: &str, output_url: &str, options: &str) -> Process {
        let line = format!("{} {options}", self.line(output_url));
        if !self.is_a_binary() {
            return site.spawn(&format!("{command} {line}"));
        }
        let binary = own_programs::binary(self.program());
        own_programs::spawn(site, &binary, &line.replacen(self.program(), command, 1))
    }

    fn may_settle(&self) -> bool {
        (self.question.starts_with("sssp") || self.program() == "bfs")
            && !self.how.contains("--strict")
            && !self.how.contains("--no-combiner")
    }

    /// Runs the same job on a cluster of its own, without faults. One that may settle runs strictly as well.
    pub fn run_clean(&self, place: &Place) -> CleanRun {
        let (site, name) = (&place.site, format!("clean-{}", self.id));
        let run = |name: &str, how: &str| {
            let options = format!("--threads 1 --report {name}.json {how}");
            self.spawn(site, "run", name, &options).finish().succeeded();
            site.report(&format!("{name}.json"))
        };
        let report = run(&name, "");
        let listing = OutputWatcher::start(site, &name).now();
        let strict_name = if self.may_settle() { format!("strict-{}", self.id) } else { name };
        let strict = if self.may_settle() { &run(&strict_name, "--strict") } else { &report };
        let is_exact = !self.question.starts_with("pagerank") && self.program() != "katz";
        CleanRun {
            strict_messages: strict.messages_sent,
            supersteps: report.superstep,
            listing,
            strict_rows: is_exact.then(|| self.digest(site, &strict_name).unwrap()),
        }
    }
}

impl Deref for Job {
    type Target = RecordedJob;

    fn deref(&self) -> &RecordedJob {
        &self.recorded
    }
}

impl Job {
    /// Submits twice, as a client does that has missed the first reply.
    pub fn submit(place: &Arc<Place>, order: Order) -> Job {
        let (id, output_url) = (&order.id, place.url(&order.output));
        let output = OutputWatcher::start(&place.site, &output_url);
        let recorded = RecordedJob::start(&place.site, &place.url("store"), id, output);
        let line = format!("{} --job-id {id}", order.line(&output_url));
        let options = format!("--job-id {id} --store {}", place.url("store"));
        let submit =
            |()| order.spawn(&place.site, "submit", &output_url, &options).finish().succeeded().stdout;
        let (replies_to_submit, wait) = match order.prepares() {
            // That command both submits and waits.
            true => (Vec::new(), line),
            false => ([(); 2].map(submit).into(), format!("wait {id}")),
        };
        let wait = Some(place.spawn(&format!("{wait} --report {id}.json")));
        Job { recorded, place: place.clone(), order, replies_to_submit, wait }
    }

    /// Lets the job go on until a status is seen. That may be ten or twenty supersteps after it was true.
    #[track_caller]
    pub fn advance_until(&self, wanted: impl FnMut(&JobStatus) -> bool) -> JobStatus {
        self.advance_by(usize::MAX, wanted)
    }

    /// As [`Job::advance_until`], with each link delivering no more than `tick_bytes` in a tick.
    #[track_caller]
    pub fn advance_by(&self, tick_bytes: usize, wanted: impl FnMut(&JobStatus) -> bool) -> JobStatus {
        self.advance_at(|_| tick_bytes, wanted)
    }

    /// As [`Self::advance_by`], at a pace that depends on the latest status.
    #[track_caller]
    pub fn advance_at(
        &self,
        tick_bytes: impl Fn(Option<&JobStatus>) -> usize,
        wanted: impl FnMut(&JobStatus) -> bool,
    ) -> JobStatus {
        let (mut last, mut changed_at) = (None, Instant::now());
        let tick = |status: Option<&JobStatus>| {
            if status != last.as_ref() {
                (last, changed_at) = (status.cloned(), Instant::now());
            }
            self.place.network.tick(tick_bytes(status));
            // The staler the status, the slower the job, so that it cannot get far unseen.
            thread::sleep((changed_at.elapsed() / 16).max(TICK));
        };
        self.statuses.until_while(tick, wanted)
    }

    /// Like [`Job::advance_until`], but slower: `bytes` says how much each link delivers in a tick.
    #[track_caller]
    pub fn creep_until(
        &self,
        bytes: impl Fn(&JobStatus) -> u64,
        wanted: impl FnMut(&JobStatus) -> bool,
    ) -> JobStatus {
        let tick = |status: Option<&JobStatus>| {
            self.place.network.tick(status.map_or(1, &bytes) as usize);
            thread::sleep(TICK);
        };
        self.statuses.until_while(tick, wanted)
    }

    /// Lets each link deliver `tick_bytes` for each report of the members, so that the job cannot get ahead of its
    /// status however late that is. Unlike the recorded statuses, these may differ in nothing but their times.
    #[track_caller]
    pub fn step_until(&self, tick_bytes: usize, wanted: impl Fn(&JobStatus) -> bool) -> JobStatus {
        let (mut client, id) = (Client::of(self.place.store("store")), JobId(self.order.id.clone()));
        let mut reported = None;
        eventually(|| {
            let status = client.status(&id).map_err(|error| error.to_string())?;
            if wanted(&status) {
                return Ok(status);
            }
            if reported.replace(status.phases) != Some(status.phases) {
                self.place.network.tick(tick_bytes);
            }
            thread::sleep(TICK);
            Err(promises::brief(&status))
        })
    }

    /// Stops the job when all of the input has been read, and too little has been sent to shuffle it.
    #[track_caller]
    pub fn hold_while_loading(&self) -> JobStatus {
        let input_bytes = self.place.store("edges").head("edges.tsv").unwrap().bytes;
        let status = self.creep_until(|_| 4, |status| status.input_bytes_read >= input_bytes);
        assert_eq!(status.state, JobState::Loading);
        status
    }

    /// Brings the job to a standstill some way past a complete checkpoint of `superstep` or later.
    /// The job must take one every 10 supersteps.
    #[track_caller]
    pub fn advance_past_checkpoint(&self, superstep: u64) -> JobStatus {
        self.advance_until(|status| status.superstep >= superstep);
        // A snapshot is skipped while the last is still on its way to the store, so more may be needed.
        self.creep_until(|_| 256, |status| status.checkpoint_superstep >= Some(superstep))
    }

    /// Waits, with the job standing still, for a later attempt than that of `before`, and lets it run.
    #[track_caller]
    pub fn await_recovery(&self, before: &JobStatus) -> JobStatus {
        self.until(|status| status.attempt > before.attempt);
        self.advance_until(|status| status.state == JobState::Running)
    }

    /// Lets the job run to its end, asserts every promise, and gives the report.
    #[track_caller]
    pub fn finish(&mut self) -> JobStatus {
        self.finish_beside(None, false)
    }

    /// Also asserts that the output has the very bytes of a run without faults.
    #[track_caller]
    pub fn finish_with_the_same_bits(&mut self) -> JobStatus {
        let clean = self.order.run_clean(&self.place);
        self.finish_beside(Some(clean), true)
    }

    /// Also asserts that the output has the rows of a strict run without faults, in whichever parts.
    #[track_caller]
    pub fn finish_with_the_same_rows(&mut self) -> JobStatus {
        let clean = self.order.run_clean(&self.place);
        self.finish_beside(Some(clean), false)
    }

    #[track_caller]
    fn finish_beside(&mut self, clean: Option<CleanRun>, must_keep_bits: bool) -> JobStatus {
        self.place.network.set_gate_open(true);
        Record { must_keep_bits, clean, ..self.record() }.assert_kept()
    }

    /// Waits for the job's end.
    pub fn record(&mut self) -> Record {
        let (site, Order { question, output, min_workers, .. }) = (&self.place.site, &self.order);
        // A prepared graph is judged by the answers of the jobs that take it.
        let answer = (!self.order.prepares()).then(|| self.place.url(output));
        // A compiled program is held to the reference of the built-in one whose name it has.
        let question = question.replacen(".so ", " ", 1);
        let question =
            question.strip_prefix(PLAIN_WCC.0).map_or(question.clone(), |rest| format!("wcc{rest}"));
        let verified = answer.as_ref().filter(|_| self.order.has_a_reference());
        let to_verify = verified.map(|url| format!("{question} --output {url}"));
        let end = self.recorded.record_end(self.wait.take().expect("a job ends once"), to_verify.as_deref());
        Record {
            submitted: self.order.line(&self.place.url(output)),
            prepares: self.order.prepares(),
            min_workers: *min_workers,
            replies_to_submit: self.replies_to_submit.clone(),
            rows: answer.and_then(|url| self.order.digest(site, &url)),
            has_settled: self.has_settled(),
            has_contracted: self.order.program() == WCC.0,
            ..end
        }
    }

    /// Where the graph has too little locality, a job that may settle runs strictly.
    fn has_settled(&self) -> bool {
        self.order.may_settle() && self.history().engine != Some(Engine::Strict)
    }

    /// Empties the output folder, as whoever means to use it again does.
    pub fn empty_output(self) {
        let folder = self.place.store(&self.order.output);
        self.output.assert_sound().keys().for_each(|name| folder.delete(name).unwrap());
    }
}
