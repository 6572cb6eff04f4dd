//! A model of `lockstep-node`'s client: it asks whoever seems to lead, until one answers.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use lockstep_control::io::{Answer, StoreCall};
use lockstep_protocol::{Beacon, CoordinatorId, FromCoordinator, Reply, Request, ToCoordinator};
use lockstep_store::Error;

use crate::checks::ReplyChecker;
use crate::scenario::STORES;
use crate::world::network::Socket;
use crate::world::{Process, millis, seconds, storage, until};

const LOOKUP_TIMEOUT: Duration = seconds(1);

type Lookup = Rc<Cell<Option<Result<Option<Beacon>, Error>>>>;

/// Deals with one job.
pub struct Client {
    process: Rc<Process>,
    store_url: &'static str,
    reply_checker: ReplyChecker,
    leader: Option<Beacon>,
    lookup: Option<Lookup>,
    connection: Option<(CoordinatorId, Socket<ToCoordinator, FromCoordinator>)>,
}

impl Client {
    pub fn new(process: &Rc<Process>, job: usize) -> Client {
        Client {
            process: process.clone(),
            store_url: STORES[process.world.scenario.jobs[job].cluster],
            reply_checker: ReplyChecker::new(job),
            leader: None,
            lookup: None,
            connection: None,
        }
    }

    pub async fn call(&mut self, request: Request) -> Reply {
        let (process, began) = (self.process.clone(), self.process.now());
        loop {
            if let Some(leader) = self.leader.clone() {
                let timeout = ((process.now() - began) / 2).clamp(seconds(2), seconds(30));
                self.reply_checker.asks(&process.world);
                if let Some(reply) = self.exchange(&leader, &request, timeout).await
                    && reply != Reply::NotLeader
                    && !self.is_superseded(&reply, &leader).await
                {
                    process.trace(format_args!("hears {}", summary(&reply)));
                    self.reply_checker.hears(
                        &process.world,
                        &request,
                        &reply,
                        leader.term.expect("it leads"),
                    );
                    return reply;
                }
            }
            process.sleep(((process.now() - began) / 8).clamp(millis(20), millis(500))).await;
            self.look().await;
        }
    }

    async fn exchange(&mut self, leader: &Beacon, request: &Request, timeout: Duration) -> Option<Reply> {
        let socket = match self.connection.take() {
            Some((coordinator, socket)) if coordinator == leader.coordinator => socket,
            _ => self.process.world.network.coordinators.dial(&self.process, &leader.address),
        };
        socket.send(ToCoordinator::Request(leader.coordinator, Box::new(request.clone())));
        let FromCoordinator::Reply(reply) = socket.next(&self.process, timeout).await? else { return None };
        self.connection = Some((leader.coordinator, socket));
        Some(*reply)
    }

    async fn is_superseded(&mut self, reply: &Reply, sender: &Beacon) -> bool {
        matches!(reply, Reply::Job { in_doubt: true, .. })
            && self.look().await
            && self.leader.as_ref().is_none_or(|leader| leader.term != sender.term)
    }

    /// Says whether the store answered in time.
    async fn look(&mut self) -> bool {
        let lookup = self.lookup.take().unwrap_or_else(|| {
            let (lookup, process, store_url) = (Lookup::default(), self.process.clone(), self.store_url);
            let result = lookup.clone();
            self.process.spawn(async move {
                result.set(Some(newest_leader(&process, store_url).await));
                process.wake();
            });
            lookup
        });
        let deadline = self.process.now() + LOOKUP_TIMEOUT;
        let result =
            until(|| lookup.take().map(Some).or_else(|| self.process.has_reached(deadline).then_some(None)));
        let Some(found) = result.await else {
            self.lookup = Some(lookup);
            return false;
        };
        found.map(|leader| self.leader = leader).is_ok()
    }
}

async fn newest_leader(process: &Rc<Process>, store_url: &str) -> Result<Option<Beacon>, Error> {
    let Answer::Objects(objects) = storage::call(process, store_url, Beacon::FOLDER, StoreCall::List).await?
    else {
        unreachable!("a list gives objects")
    };
    let mut beacons = Vec::new();
    for object in objects {
        match storage::get(process, store_url, &object.path).await {
            Err(Error::NotFound(_)) => {}
            content => beacons.extend(Beacon::decode(&content?)),
        }
    }
    Ok(beacons.into_iter().filter(|beacon| beacon.term.is_some()).max_by_key(|beacon| beacon.term))
}

fn summary(reply: &Reply) -> impl std::fmt::Display {
    std::fmt::from_fn(move |f| match reply {
        Reply::Job { status, .. } => {
            let (state, reason) = (status.state, status.reason.as_deref().unwrap_or_default());
            write!(f, "{state:?} in attempt {} at superstep {} {reason}", status.attempt, status.superstep)
        }
        other => write!(f, "{other:?}"),
    })
}
