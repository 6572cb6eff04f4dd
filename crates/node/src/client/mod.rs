//! Submits, watches and cancels jobs.
//!
//! Every request is safe to repeat, so a call simply asks whoever seems to lead until one answers. A call that makes
//! several requests, or changes a job, names the job by its key, since a retry may take the id at any moment.

mod finder;
mod log_check;
mod pin;
mod places;
mod submission;
mod timeouts;
mod token;

use std::io;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use self::timeouts::{CHANGE_TIMEOUT, STATUS_TIMEOUT};
use lockstep_protocol::{
    Beacon, ClusterStatus, CodeKind, CoordinatorId, Finding, Fingerprint, FromCoordinator, InputSpec,
    JobHistory, JobId, JobRef, JobState, JobStatus, OptionValue, Reply, Request, Submitter, ToCoordinator,
    VERSION, channel,
};
use lockstep_security::{Introduction, Stream};
use lockstep_store::{Store, cluster, fstab, own_files};
use submission::upload_code;
pub use submission::{Comparison, Submission, Submitted};
use timeouts::{LONGEST_RETRY_DELAY, SHORTEST_RETRY_DELAY, outlast_outage};

use self::finder::Finder;
use self::log_check::LogCheck;
pub use self::log_check::workers_of_open_job;
use self::pin::Pin;
use self::token::Token;
use crate::slow_calls::{COMPLAINT_INTERVAL, FIRST_COMPLAINT, announcing};
use crate::{Error, connection, http, mounts};

/// A silent leader may be frozen, and soon replaced, or merely be waiting for a slow store.
const FIRST_REPLY_TIMEOUT: Duration = Duration::from_secs(2);
const LONGEST_REPLY_TIMEOUT: Duration = Duration::from_secs(30);

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

/// Beyond these, a job that is submitted again may be overlooked, and then its input's first rows are read for nothing.
const MOST_FILES_OF_OPEN_JOBS: usize = 5000;

/// The remedy for a job that is done, but has not left what the user wants.
pub const RUN_ANEW: &str =
    "a job that is done never runs again, so to compute it anew, submit it under another --job-id";

/// Where the leader shows a job, or the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageLink {
    pub url: String,
    /// The other machine on which alone the URL works, as it is on loopback there.
    pub confined_to: Option<String>,
}

/// A handle on the cluster that uses one store. Each call finds the leader, and rides through its loss.
pub struct Client {
    finder: Finder,
    connection: Option<(CoordinatorId, Stream)>,
    /// In the present call.
    has_sent_a_change: bool,
}

impl Client {
    /// Contacts nobody yet, so the cluster may still be starting.
    pub fn connect(store_url: &str) -> Result<Client, Error> {
        Ok(Client::of(cluster::open(store_url)?))
    }

    /// Like [`Client::connect`], for a store that is already open.
    pub fn of(store: Store) -> Client {
        Client { finder: Finder::new(store), connection: None, has_sent_a_change: false }
    }

    /// Returns once the job is in the log. The same id with the same spec gives that job, not a second.
    pub fn submit(&mut self, submission: Submission) -> Result<Submitted, Error> {
        let Submission { id, mut spec, code, inspector, may_retry, infers_ids } = submission;
        let (is_named, id) = (id.is_some(), id.unwrap_or_else(Submission::new_id));
        id.check().map_err(Error::Refused)?;
        let what = format!("the file systems of the output {}, the input and the store", spec.output);
        let store_url = &self.finder.store().url().to_owned();
        let output = announcing(what, || {
            mounts::check_job(store_url, &spec).map_err(Error::Refused)?;
            places::resolve_output(store_url, &spec)
        })?;
        let is_in_store = own_files::path_of(&spec.output).is_some();
        if !is_in_store {
            spec.output.clone_from(&output);
        }
        let key = token::draw_key(&output);
        let submitter = Submitter { key, ignore_fstab: fstab::is_ignored(), may_retry };
        let folder = submitter.folder(&id);
        let pin = match inspector {
            Some(build) => announcing(format!("the listing of the input {}", spec.input.edges), || {
                let infer = |input: &mut InputSpec| {
                    let ids = if infers_ids { crate::declared_ids(input, store_url) } else { input.ids };
                    std::mem::replace(&mut input.ids, ids) != ids
                };
                if let Some(open) = is_named.then(|| self.open_job(&id)).flatten() {
                    if open.options.get("ids") == Some(&Some(OptionValue::Text("string".into()))) {
                        infer(&mut spec.input);
                    }
                    if let Some(pin) = Pin::without_reading(store_url, &spec.input, build) {
                        return Ok(pin);
                    }
                }
                let take = |input: &_| Pin::take(store_url, (&folder, key), input, build);
                let pin = take(&spec.input)?;
                // Asking only after a refusal spares a job of numbers a second listing.
                if pin.is_refused() && infer(&mut spec.input) { take(&spec.input) } else { Ok(pin) }
            })?,
            None => Pin::left_to_the_coordinator(&spec.input),
        };
        let (request, mut token) =
            (Request::Submit(id.clone(), Box::new(spec), submitter, Default::default()), None);
        let prepare = |store: &Store, request: &mut Request| {
            code.iter().try_for_each(|code| upload_code(store, &folder, code))?;
            let Request::Submit(.., input) = request else { unreachable!("it was made above") };
            let what = format!("the file system of the output {output}");
            token = outlast_outage(&what, || Token::leave(&output, is_in_store, key))?;
            *input = pin.store(store);
            Ok(())
        };
        let reply = self.call_after(prepare, request, Some(CHANGE_TIMEOUT));
        if let (Ok(Reply::SubmittedBefore(earlier, _)), Some(token)) = (&reply, &token)
            && !earlier.state.has_ended()
        {
            token.renew(earlier.key);
        }
        // After an error the job may yet be in the log, and need its token and its listing.
        if let Ok(Reply::Refused(..) | Reply::SubmittedBefore(..)) = reply {
            token.into_iter().for_each(Token::remove);
            pin.discard(self.finder.store(), &folder);
        } else if reply.is_ok() {
            token.into_iter().for_each(Token::hand_over);
        }
        match reply {
            Ok(Reply::Refused(refusal, reason)) => Err(Error::Declined(refusal, reason)),
            Ok(Reply::Submitted) => {
                Ok(Submitted { job: JobRef { id, key: Some(key) }, earlier: None, input: None })
            }
            Ok(Reply::SubmittedBefore(status, files)) => {
                let job = JobRef::from(&*status);
                let has_stopped = matches!(status.state, JobState::Failed | JobState::Cancelled);
                let input = (!has_stopped).then(|| pin.compare(store_url, files, || self.find_input(&job)));
                Ok(Submitted { job, earlier: Some(*status), input })
            }
            Ok(other) => Err(unexpected(&other)),
            Err(Error::Unconfirmed(why)) => Err(Error::Unconfirmed(format!(
                "{why}. To be sure of one job, submit again with --job-id {id}"
            ))),
            Err(error) => Err(error),
        }
    }

    /// Returns the job of this id, if it is known to be open. Only such a job has a folder, so a new one waits for no leader here.
    fn open_job(&mut self, id: &JobId) -> Option<JobStatus> {
        let folders = self.finder.store().sample_names(JobId::FOLDER, MOST_FILES_OF_OPEN_JOBS).ok()?;
        folders.iter().find(|name| JobId::of_folder(name) == *id)?;
        self.status(id).ok().filter(|status| !status.state.has_ended())
    }

    pub fn cluster_status(&mut self) -> Result<ClusterStatus, Error> {
        match self.call(Request::Cluster, Some(STATUS_TIMEOUT))? {
            Reply::Cluster { status, .. } => Ok(status),
            other => Err(unexpected(&other)),
        }
    }

    pub fn status(&mut self, job: impl Into<JobRef>) -> Result<JobStatus, Error> {
        self.call_about(&job.into(), Request::Status, Some(STATUS_TIMEOUT))
    }

    /// By the leader that answered the last call, so it asks nobody. Without a job, to the cluster's page.
    pub fn link(&self, job: Option<&JobId>) -> Option<PageLink> {
        let leader = self.finder.leader()?;
        let url = lockstep_http::page_url(&leader.url, job);
        Some(PageLink { url, confined_to: http::confined_to(leader).map(Into::into) })
    }

    pub fn history(&mut self, job: impl Into<JobRef>) -> Result<JobHistory, Error> {
        let job = job.into();
        match self.call(Request::History(job.clone()), Some(STATUS_TIMEOUT))? {
            Reply::History { history, .. } => Ok(*history),
            Reply::NoSuchJob => Err(Error::NoSuchJob(job.clone())),
            other => Err(unexpected(&other)),
        }
    }

    /// Shows about ten statuses a second until the job has ended. Returns the last, or the one that
    /// `on_status` breaks at. If the store has ever had a coordinator, it waits for one for as long as it takes, and the link follows the leader.
    ///
    /// A job that is done is given with a `reason` if its output is not there: see [`Client::output_fault`].
    pub fn wait(
        &mut self,
        job: &JobRef,
        mut on_status: impl FnMut(&JobStatus, Option<PageLink>) -> ControlFlow<()>,
    ) -> Result<JobStatus, Error> {
        let job = &self.resolve(job, None)?;
        let mut status = self.call_about(job, Request::Status, None)?;
        loop {
            if status.state == JobState::Done {
                match self.find_output(job)? {
                    Ok(copy) => {
                        status.output_digest = copy.map(Fingerprint::to_text).or(status.output_digest)
                    }
                    Err(fault) => status.reason = Some(fault),
                }
            }
            if on_status(&status, self.link(Some(&job.id))).is_break() || status.state.has_ended() {
                return Ok(status);
            }
            status = self.call_about(job, Request::Watch, None)?;
        }
    }

    /// For a job that is done: why its output cannot be relied on, unless it is still as it was published.
    /// The coordinator looks, so this process need not reach the output's storage.
    pub fn output_fault(&mut self, job: &JobRef) -> Result<Option<String>, Error> {
        Ok(self.find_output(job)?.err())
    }

    /// Gives the fault of the output, or else its present fingerprint if it is a copy of what was published.
    fn find_output(&mut self, job: &JobRef) -> Result<Result<Option<Fingerprint>, String>, Error> {
        let mut first_failure = None;
        loop {
            match self.check_output(job)? {
                Finding::Unchanged => return Ok(Ok(None)),
                Finding::Copied(files) => return Ok(Ok(Some(files))),
                Finding::Changed(how) => return Ok(Err(format!("{how}; {RUN_ANEW}"))),
                Finding::Unknown(why) => {
                    if first_failure.is_none() {
                        tracing::warn!("cannot yet check the output of job {}: {why}; trying again", job.id);
                    }
                    if first_failure.get_or_insert_with(Instant::now).elapsed() > CHANGE_TIMEOUT {
                        return Ok(Err(format!(
                            "the coordinator cannot check that its output is there: {why}"
                        )));
                    }
                    std::thread::sleep(LONGEST_RETRY_DELAY);
                }
            }
        }
    }

    fn find_input(&mut self, job: &JobRef) -> Result<Fingerprint, String> {
        match self.call(Request::FindInput(job.clone()), Some(CHANGE_TIMEOUT)) {
            Ok(Reply::InputFound(files)) => files,
            Ok(other) => Err(unexpected(&other).to_string()),
            Err(error) => Err(error.to_string()),
        }
    }

    fn check_output(&mut self, job: &JobRef) -> Result<Finding, Error> {
        match self.call(Request::CheckOutput(job.clone()), None)? {
            Reply::Checked(finding) => Ok(finding),
            other => Err(unexpected(&other)),
        }
    }

    /// Returns the job's last status once it has ended: cancelled, or failed if that came first.
    /// A job whose output is committed is [`Error::Declined`].
    pub fn cancel(&mut self, job: &JobRef) -> Result<JobStatus, Error> {
        let job = &self.resolve(job, Some(CHANGE_TIMEOUT))?;
        self.call_about(job, Request::Cancel, Some(CHANGE_TIMEOUT))
    }

    /// Releases a job that an adopted store holds, and returns its status.
    pub fn resume(&mut self, job: &JobRef) -> Result<JobStatus, Error> {
        let job = &self.resolve(job, Some(CHANGE_TIMEOUT))?;
        self.call_about(job, Request::Resume, Some(CHANGE_TIMEOUT))
    }

    /// Adds the key of the job that has the id now, unless there is one.
    fn resolve(&mut self, job: &JobRef, timeout: Option<Duration>) -> Result<JobRef, Error> {
        match job.key {
            Some(_) => Ok(job.clone()),
            None => Ok((&self.call_about(job, Request::Resolve, timeout)?).into()),
        }
    }

    fn call_about(
        &mut self,
        job: &JobRef,
        request: fn(JobRef) -> Request,
        timeout: Option<Duration>,
    ) -> Result<JobStatus, Error> {
        match self.call(request(job.clone()), timeout)? {
            Reply::Job { status, .. } => {
                let own_url = own_files::resolve_in(self.finder.store().url(), &status.output);
                Ok(JobStatus { output: own_url.unwrap_or_else(|| status.output.clone()), ..*status })
            }
            Reply::NoSuchJob => Err(Error::NoSuchJob(job.clone())),
            other => Err(unexpected(&other)),
        }
    }

    fn call(&mut self, request: Request, timeout: Option<Duration>) -> Result<Reply, Error> {
        match self.call_after(|_, _| Ok(()), request, timeout)? {
            Reply::Refused(refusal, reason) => Err(Error::Declined(refusal, reason)),
            reply => Ok(reply),
        }
    }

    /// `prepare` is called once the store has named a leader, so a client writes nothing where there is no cluster.
    fn call_after(
        &mut self,
        prepare: impl FnOnce(&Store, &mut Request) -> Result<(), Error>,
        request: Request,
        timeout: Option<Duration>,
    ) -> Result<Reply, Error> {
        self.has_sent_a_change = false;
        self.ask_until_answered(prepare, request, timeout).map_err(|error| match self.has_sent_a_change {
            true => Error::Unconfirmed(format!("{error}. The request may have taken effect")),
            false => error,
        })
    }

    fn ask_until_answered(
        &mut self,
        prepare: impl FnOnce(&Store, &mut Request) -> Result<(), Error>,
        mut request: Request,
        timeout: Option<Duration>,
    ) -> Result<Reply, Error> {
        let (mut began, mut prepare) = (Instant::now(), Some(prepare));
        let mut trouble = "none has announced itself there".to_owned();
        let (mut has_looked, mut next_complaint) = (false, FIRST_COMPLAINT);
        let (mut log_check, mut refused_since) = (LogCheck::new(), None);
        loop {
            // A process that turns this one away is alive, and its refusal says more than the log could.
            let (mut is_turned_away, mut delay) = (false, None);
            if let Some(leader) = self.finder.leader().cloned() {
                check_version(&request, &leader)?;
                if let Some(prepare) = prepare.take() {
                    let preparing = Instant::now();
                    prepare(self.finder.store(), &mut request)?;
                    began += preparing.elapsed();
                }
                let is_confirmed = self.finder.is_confirmed_for(&request);
                let reply_timeout = (began.elapsed() / 2).clamp(FIRST_REPLY_TIMEOUT, LONGEST_REPLY_TIMEOUT);
                let beat = Request::Beat(leader.beat);
                let asked = if is_confirmed { &request } else { &beat };
                match self.exchange(&leader, asked, reply_timeout) {
                    Ok(Reply::Beat { is_current }) => {
                        self.finder.heed(is_current);
                        if self.finder.is_confirmed_for(&request) {
                            continue;
                        }
                        trouble = format!(
                            "the one at {} writes its beacon elsewhere, so this may be a copy of its store",
                            leader.address
                        )
                    }
                    Ok(Reply::NotLeader) => {
                        trouble = format!("the one at {} no longer leads", leader.address)
                    }
                    Ok(reply) if !self.is_superseded(&reply, &leader) => return Ok(reply),
                    Ok(_) => continue,
                    Err(error @ lockstep_security::Error::OtherVersion(_)) => {
                        return Err(Error::Refused(format!(
                            "the coordinator at {}: {error}",
                            leader.address
                        )));
                    }
                    Err(error) => {
                        is_turned_away = error.is_refusal();
                        trouble = format!("the last leader, at {}: {error}", leader.address);
                        delay = self.explain_delay(&leader, &request, &error);
                    }
                }
            }
            if std::mem::replace(&mut has_looked, true) {
                std::thread::sleep((began.elapsed() / 8).clamp(SHORTEST_RETRY_DELAY, LONGEST_RETRY_DELAY));
            }
            match self.finder.look(LOOKUP_TIMEOUT) {
                // A call that has no time limit, or has sent a change, outlasts the renewal of credentials, but no refusal that stays.
                Err(lockstep_store::Error::Refused(reason))
                    if timeout.is_some() && !self.has_sent_a_change
                        || self.finder.leader().is_none()
                        || refused_since.get_or_insert_with(Instant::now).elapsed() > STATUS_TIMEOUT =>
                {
                    return Err(Error::Refused(reason.into()));
                }
                Err(error) => trouble = error.to_string(),
                Ok(()) => refused_since = None,
            }
            if !is_turned_away && let Some(fault) = log_check.poll(self.finder.store()) {
                return Err(Error::Unavailable(format!("no coordinator answers, and {fault}")));
            }
            // A store that has never named a coordinator is more likely a slip than an outage.
            let timeout = match timeout {
                Some(_) if self.finder.leader().is_none() => Some(STATUS_TIMEOUT),
                None if self.finder.is_store_unused() => Some(STATUS_TIMEOUT),
                timeout => timeout,
            };
            let url = self.finder.store().url();
            if timeout.is_some_and(|timeout| began.elapsed() > timeout) {
                return Err(Error::Unavailable(delay.unwrap_or_else(|| {
                    format!(
                        "no coordinator answers for the store {url} ({trouble}); check the URL, or start one with \
                         `lockstep coordinator --store {url}`"
                    )
                })));
            }
            if began.elapsed() > next_complaint {
                next_complaint += COMPLAINT_INTERVAL;
                let why = delay
                    .unwrap_or_else(|| format!("waiting for a coordinator of the store {url} ({trouble})"));
                tracing::warn!("{why}");
            }
        }
    }

    /// A leader that has not answered a request for a change may be well, and be waiting for its storage.
    fn explain_delay(
        &mut self,
        leader: &Beacon,
        request: &Request,
        failure: &lockstep_security::Error,
    ) -> Option<String> {
        let is_late = matches!(failure, lockstep_security::Error::Broken(error) if error.kind() == io::ErrorKind::TimedOut);
        if !is_late || !matches!(request, Request::Submit(..) | Request::Cancel(_)) {
            return None;
        }
        let Ok(Reply::Obstacle(obstacle)) = self.exchange(leader, &Request::Obstacle, LOOKUP_TIMEOUT) else {
            return None;
        };
        let why = obstacle.unwrap_or_else(|| "still at work on the request".to_owned());
        Some(format!("the coordinator at {} is {why}", leader.address))
    }

    /// A leader in doubt is believed unless the store names a newer one.
    fn is_superseded(&mut self, reply: &Reply, sender: &Beacon) -> bool {
        matches!(
            reply,
            Reply::Job { in_doubt: true, .. }
                | Reply::Cluster { in_doubt: true, .. }
                | Reply::History { in_doubt: true, .. }
        ) && self.finder.look(LOOKUP_TIMEOUT).is_ok()
            && self.finder.leader().is_none_or(|leader| leader.term != sender.term)
    }

    /// The connection is kept only after a whole exchange, so a late reply is never taken for the next.
    fn exchange(
        &mut self,
        leader: &Beacon,
        request: &Request,
        timeout: Duration,
    ) -> Result<Reply, lockstep_security::Error> {
        let stream = match self.connection.take() {
            Some((coordinator, stream)) if coordinator == leader.coordinator => stream,
            _ => self.dial(leader, timeout)?,
        };
        stream.socket().set_read_timeout(Some(timeout))?;
        self.has_sent_a_change |= request.is_a_change();
        channel::send(&stream, &ToCoordinator::Request(leader.coordinator, Box::new(request.clone())))?;
        let message = channel::receive(&stream).map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => io::ErrorKind::TimedOut.into(),
            _ => error,
        })?;
        let FromCoordinator::Reply(reply) = message else {
            return Err(io::Error::from(io::ErrorKind::InvalidData).into());
        };
        self.connection = Some((leader.coordinator, stream));
        Ok(*reply)
    }

    fn dial(&self, leader: &Beacon, timeout: Duration) -> Result<Stream, lockstep_security::Error> {
        let keyring = self.finder.keyring();
        let identity =
            keyring.known().ok_or_else(|| io::Error::other("its secret is gone from the store"))?;
        let socket = connection::dial(&leader.address, FIRST_REPLY_TIMEOUT)?;
        connection::secure(socket, &identity, Introduction::default(), timeout)
            .inspect_err(|failure| keyring.heed(failure))
    }
}

/// A user's binary is built apart from its cluster, which could not even read the request of another version.
fn check_version(request: &Request, leader: &Beacon) -> Result<(), Error> {
    let Request::Submit(_, spec, ..) = request else { return Ok(()) };
    if leader.version != VERSION && spec.program.code.is_some_and(|code| code.kind == CodeKind::Executable) {
        return Err(Error::Refused(format!(
            "this program speaks protocol {VERSION}, and the cluster {}; build it with the cluster's version \
             of Lockstep",
            leader.version
        )));
    }
    Ok(())
}

fn unexpected(reply: &Reply) -> Error {
    Error::Refused(format!("the coordinator replied {reply:?}; is it another version of Lockstep?"))
}
