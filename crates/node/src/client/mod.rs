//! Submits, watches and cancels jobs.
//!
//! Every request is safe to repeat, so a call simply asks whoever seems to lead until one answers.

mod finder;
mod places;

use std::io;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use lockstep_protocol::{
    Beacon, ClusterStatus, CodeKind, CoordinatorId, FromCoordinator, JobHistory, JobId, JobSpec, JobStatus,
    Reply, Request, ToCoordinator, VERSION, channel,
};
use lockstep_security::{Introduction, Stream};
use lockstep_store::{Bytes, Store, code};

use self::finder::Finder;
use crate::{Error, connection, host, http};

/// Long enough for a standby to take over, at the default failure timeout.
const STATUS_PATIENCE: Duration = Duration::from_secs(15);

/// Long enough to outlast a store that is down for a minute.
const CHANGE_PATIENCE: Duration = Duration::from_secs(90);

/// A silent leader may be frozen, and soon replaced, or merely be waiting for a slow store.
const FIRST_REPLY_PATIENCE: Duration = Duration::from_secs(2);
const LONGEST_REPLY_PATIENCE: Duration = Duration::from_secs(30);

const LOOKUP_PATIENCE: Duration = Duration::from_secs(1);
const SHORTEST_RETRY_DELAY: Duration = Duration::from_millis(2);
const LONGEST_RETRY_DELAY: Duration = Duration::from_millis(250);

pub struct Submission {
    /// `None` draws a new one.
    pub id: Option<JobId>,
    pub spec: JobSpec,
    /// What the spec names by [`code::hash`], if anything. It is in the store before the job is in the log.
    pub code: Option<Bytes>,
}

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
}

impl Client {
    /// Contacts nobody yet, so the cluster may still be starting.
    pub fn connect(store_url: &str) -> Result<Client, Error> {
        Ok(Client::of(Store::open(store_url)?))
    }

    /// Like [`Client::connect`], for a store that is already open.
    pub fn of(store: Store) -> Client {
        Client { finder: Finder::new(store), connection: None }
    }

    fn upload_code(&self, job: &JobId, bytes: &Bytes) -> Result<(), Error> {
        let began = Instant::now();
        loop {
            match code::upload(self.finder.store(), &job.folder(), bytes) {
                Err(lockstep_store::Error::Unavailable(_)) if began.elapsed() < CHANGE_PATIENCE => {
                    std::thread::sleep(LONGEST_RETRY_DELAY)
                }
                result => return Ok(result?),
            }
        }
    }

    /// Returns once the job is in the log. The same id with the same spec gives that job, not a second.
    pub fn submit(&mut self, submission: Submission) -> Result<JobId, Error> {
        let Submission { id, mut spec, code } = submission;
        let id = id.unwrap_or_else(|| JobId(format!("job-{:012x}", host::random() >> 16)));
        id.check().map_err(Error::Refused)?;
        spec.output = places::resolve_output(self.finder.store().url(), &spec)?;
        if let Some(code) = code {
            self.upload_code(&id, &code)?;
        }
        match self.call(Request::Submit(id.clone(), Box::new(spec)), Some(CHANGE_PATIENCE)) {
            Ok(Reply::Submitted) => Ok(id),
            Ok(other) => Err(unexpected(&other)),
            Err(Error::Unavailable(why)) => Err(Error::Unavailable(format!(
                "{why}. To be sure of one job, submit again with --job-id {id}"
            ))),
            Err(error) => Err(error),
        }
    }

    pub fn cluster_status(&mut self) -> Result<ClusterStatus, Error> {
        match self.call(Request::Cluster, Some(STATUS_PATIENCE))? {
            Reply::Cluster { status, .. } => Ok(status),
            other => Err(unexpected(&other)),
        }
    }

    pub fn status(&mut self, job: &JobId) -> Result<JobStatus, Error> {
        self.call_about(job, Request::Status, Some(STATUS_PATIENCE))
    }

    /// By the leader that answered the last call, so it asks nobody. Without a job, to the cluster's page.
    pub fn link(&self, job: Option<&JobId>) -> Option<PageLink> {
        let leader = self.finder.leader()?;
        let url = lockstep_http::page_url(&leader.url, job);
        Some(PageLink { url, confined_to: http::confined_to(leader).map(Into::into) })
    }

    pub fn history(&mut self, job: &JobId) -> Result<JobHistory, Error> {
        match self.call(Request::History(job.clone()), Some(STATUS_PATIENCE))? {
            Reply::History { history, .. } => Ok(*history),
            Reply::NoSuchJob => Err(Error::NoSuchJob(job.clone())),
            other => Err(unexpected(&other)),
        }
    }

    /// Shows about ten statuses a second, and the last at once. Gives the last, or the one that
    /// `on_status` breaks at. It waits for a coordinator for as long as it takes, and the link follows the leader.
    pub fn wait(
        &mut self,
        job: &JobId,
        mut on_status: impl FnMut(&JobStatus, Option<PageLink>) -> ControlFlow<()>,
    ) -> Result<JobStatus, Error> {
        let mut status = self.call_about(job, Request::Status, None)?;
        while on_status(&status, self.link(Some(job))).is_continue() && !status.state.has_ended() {
            status = self.call_about(job, Request::Watch, None)?;
        }
        Ok(status)
    }

    /// Gives the job's last status once it has ended: cancelled, or failed if that came first.
    /// A job whose output is committed is [`Error::Refused`].
    pub fn cancel(&mut self, job: &JobId) -> Result<JobStatus, Error> {
        self.call_about(job, Request::Cancel, Some(CHANGE_PATIENCE))
    }

    fn call_about(
        &mut self,
        job: &JobId,
        request: fn(JobId) -> Request,
        patience: Option<Duration>,
    ) -> Result<JobStatus, Error> {
        match self.call(request(job.clone()), patience)? {
            Reply::Job { status, .. } => Ok(*status),
            Reply::NoSuchJob => Err(Error::NoSuchJob(job.clone())),
            other => Err(unexpected(&other)),
        }
    }

    fn call(&mut self, request: Request, patience: Option<Duration>) -> Result<Reply, Error> {
        let began = Instant::now();
        let mut trouble = "none has announced itself there".to_owned();
        let mut has_looked = false;
        loop {
            if let Some(leader) = self.finder.leader().cloned() {
                check_version(&request, &leader)?;
                let reply_patience =
                    (began.elapsed() / 2).clamp(FIRST_REPLY_PATIENCE, LONGEST_REPLY_PATIENCE);
                match self.exchange(&leader, &request, reply_patience) {
                    Ok(Reply::Refused(reason)) => return Err(Error::Refused(reason)),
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
                    Err(error) => trouble = format!("the last leader, at {}: {error}", leader.address),
                }
            }
            if std::mem::replace(&mut has_looked, true) {
                std::thread::sleep((began.elapsed() / 8).clamp(SHORTEST_RETRY_DELAY, LONGEST_RETRY_DELAY));
            }
            match self.finder.look(LOOKUP_PATIENCE) {
                Err(lockstep_store::Error::Refused(reason))
                    if patience.is_some() || self.finder.leader().is_none() =>
                {
                    return Err(Error::Refused(reason));
                }
                Err(error) => trouble = error.to_string(),
                Ok(()) => {}
            }
            // A store that has never named a coordinator is more likely a slip than an outage.
            let patience =
                patience.map(|long| if self.finder.leader().is_some() { long } else { STATUS_PATIENCE });
            if patience.is_some_and(|patience| began.elapsed() > patience) {
                let url = self.finder.store().url();
                return Err(Error::Unavailable(format!(
                    "no coordinator answers for the store {url} ({trouble}); check the URL, or start one with \
                     `lockstep coordinator --store {url}`"
                )));
            }
        }
    }

    /// A leader in doubt is believed unless the store names a newer one.
    fn is_superseded(&mut self, reply: &Reply, sender: &Beacon) -> bool {
        matches!(
            reply,
            Reply::Job { in_doubt: true, .. }
                | Reply::Cluster { in_doubt: true, .. }
                | Reply::History { in_doubt: true, .. }
        ) && self.finder.look(LOOKUP_PATIENCE).is_ok()
            && self.finder.leader().is_none_or(|leader| leader.term != sender.term)
    }

    /// The connection is kept only after a whole exchange, so a late reply is never taken for the next.
    fn exchange(
        &mut self,
        leader: &Beacon,
        request: &Request,
        patience: Duration,
    ) -> Result<Reply, lockstep_security::Error> {
        let stream = match self.connection.take() {
            Some((coordinator, stream)) if coordinator == leader.coordinator => stream,
            _ => self.dial(leader, patience)?,
        };
        stream.socket().set_read_timeout(Some(patience))?;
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

    fn dial(&self, leader: &Beacon, patience: Duration) -> Result<Stream, lockstep_security::Error> {
        let keyring = self.finder.keyring();
        let identity =
            keyring.known().ok_or_else(|| io::Error::other("its secret is gone from the store"))?;
        let socket = connection::dial(&leader.address, FIRST_REPLY_PATIENCE)?;
        connection::secure(socket, &identity, Introduction::default(), patience)
            .inspect_err(|failure| keyring.heed(failure))
    }
}

/// A user's binary is built apart from its cluster, which could not even read the request of another version.
fn check_version(request: &Request, leader: &Beacon) -> Result<(), Error> {
    let Request::Submit(_, spec) = request else { return Ok(()) };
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
