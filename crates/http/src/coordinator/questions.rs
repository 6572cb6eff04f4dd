//! Puts readers' questions to the coordinator's machine at a bounded rate, however many readers there are.
//!
//! Those who ask the same thing share one reply, but only if they asked before the question was put. So
//! nothing is cached, and a reader sees all that happened before its request.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use lockstep_protocol::{Reply, Request};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::discretion::without_content;
use super::handle::Coordinator;
use crate::answer::{TIMEOUT, await_answer};
use crate::server::pace;

/// The cluster's status holds that of every job, so it costs the machine most.
const CLUSTER_GAP: Duration = Duration::from_millis(100);
const JOB_GAP: Duration = Duration::from_millis(10);

/// A reply, with room for the first of its readers to leave its JSON for the rest.
pub(super) struct Told {
    pub reply: Reply,
    pub json: OnceLock<Bytes>,
    /// The same for readers without the token.
    discreet: OnceLock<Arc<Told>>,
}

impl Told {
    pub fn new(reply: Reply) -> Told {
        Told { reply, json: OnceLock::new(), discreet: OnceLock::new() }
    }
}

pub(super) struct Questions {
    about_cluster: Arc<Queue>,
    about_jobs: Arc<Queue>,
}

impl Questions {
    pub fn start(coordinator: &Arc<dyn Coordinator>) -> Questions {
        let start = |gap| {
            let queue = Arc::<Queue>::default();
            tokio::spawn(queue.clone().put_all(coordinator.clone(), gap));
            queue
        };
        Questions { about_cluster: start(CLUSTER_GAP), about_jobs: start(JOB_GAP) }
    }

    /// Returns `None` if the machine does not answer in time.
    pub async fn ask(&self, request: Request, has_token: bool) -> Option<Arc<Told>> {
        let queue = if request == Request::Cluster { &self.about_cluster } else { &self.about_jobs };
        let told = queue.join(request).await.ok()?;
        let discreet = || Arc::new(Told::new(without_content(told.reply.clone())));
        Some(if has_token { told.clone() } else { told.discreet.get_or_init(discreet).clone() })
    }
}

type Reader = oneshot::Sender<Arc<Told>>;

/// Readers who have left are forgotten, so it is never longer than the server has connections.
#[derive(Default)]
struct Queue {
    waiting: Mutex<VecDeque<(Request, Vec<Reader>)>>,
    joined: Notify,
}

impl Queue {
    fn join(&self, request: Request) -> oneshot::Receiver<Arc<Told>> {
        let (reader, told) = oneshot::channel();
        let mut waiting = self.waiting.lock();
        waiting.retain_mut(|(_, readers)| {
            readers.retain(|reader| !reader.is_closed());
            !readers.is_empty()
        });
        match waiting.iter_mut().find(|(other, _)| *other == request) {
            Some((_, readers)) => readers.push(reader),
            None => waiting.push_back((request, vec![reader])),
        }
        self.joined.notify_one();
        told
    }

    async fn put_all(self: Arc<Self>, coordinator: Arc<dyn Coordinator>, gap: Duration) {
        let mut turns = pace(gap);
        loop {
            while self.waiting.lock().is_empty() {
                self.joined.notified().await;
            }
            turns.tick().await;
            if let Some((request, readers)) = self.waiting.lock().pop_front() {
                // "No such job" waits for the store, and must hold up no other question.
                tokio::spawn(put(coordinator.clone(), request, readers));
            }
        }
    }
}

async fn put(coordinator: Arc<dyn Coordinator>, request: Request, readers: Vec<Reader>) {
    if let Some(reply) = await_answer(TIMEOUT, |answer| coordinator.call(request, answer)).await {
        let told = Arc::new(Told::new(reply));
        readers.into_iter().for_each(|reader| drop(reader.send(told.clone())));
    }
}
