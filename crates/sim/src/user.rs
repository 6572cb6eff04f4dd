//! The owner of one job: submits it, sometimes twice at once, waits for it, and sometimes cancels it.

use std::rc::Rc;

use lockstep_protocol::{Refusal, Reply, Request, SubmissionKey, Submitter};
use lockstep_store::outputs;
use xxhash_rust::xxh3::xxh3_64;

use crate::client::Client;
use crate::coverage::Seen;
use crate::faults::await_moment;
use crate::scenario::Theme;
use crate::world::{Host, Process, World, millis, seconds};

pub fn start(world: &Rc<World>, job: usize) {
    let process = world.start_process(format!("user{job}"), Host::OUTSIDE);
    process.spawn(own(process.clone(), job));
}

async fn own(process: Rc<Process>, job: usize) {
    let (world, mut client) = (&process.world, Client::new(&process, job));
    let plan = &world.scenario.jobs[job];
    process.sleep(world.dice.at_any_scale(seconds(3))).await;
    if !matches!(world.scenario.theme, Theme::Zombie | Theme::Wide) && world.dice.one_in(8) {
        process.spawn(cancel(process.clone(), job));
    }
    while !submit(&process, &mut client, job).await {
        process.sleep(seconds(1)).await;
    }
    for (next, _) in world.scenario.jobs.iter().enumerate().filter(|(_, next)| next.follows == Some(job)) {
        for (path, _) in world.storage.list(&plan.spec.output) {
            world.storage.tamper(&path, None, world.now());
        }
        world.see(Seen::OutputEmptied);
        start(world, next);
    }
    world.see(Seen::UserLeft);
}

/// Returns false if the queue is full, and otherwise returns once the job is refused or has ended.
async fn submit(process: &Rc<Process>, client: &mut Client, job: usize) -> bool {
    let (dice, plan) = (&process.world.dice, &process.world.scenario.jobs[job]);
    let submitter = Submitter {
        key: SubmissionKey(xxh3_64(format!("{} {}", plan.cluster, plan.id).as_bytes())),
        ignore_fstab: false,
        may_retry: false,
    };
    let (parent, _) = plan.spec.output.rsplit_once('/').expect("it is absolute");
    process.world.storage.tokens.borrow_mut().insert(format!("{parent}/{}", outputs::token(submitter.key.0)));
    let request = Request::Submit(plan.id.clone(), plan.spec.clone().into(), submitter, Default::default());
    if !process.world.scenario.has_rival(job) && dice.one_in(4) {
        let (mut twin, request) = (Client::new(process, job), request.clone());
        process.spawn(async move { drop(twin.call(request).await) });
    }
    if let Reply::Refused(refusal, _) = client.call(request).await {
        return refusal != Refusal::QueueFull;
    }
    while let Reply::Job { status, .. } = client.call(Request::Watch(plan.id.clone().into())).await
        && !status.state.has_ended()
    {
        process.sleep(dice.up_to(millis(600))).await;
    }
    // Whoever leads now must tell the same end.
    client.call(Request::Status(plan.id.clone().into())).await;
    true
}

async fn cancel(process: Rc<Process>, job: usize) {
    let world = &process.world;
    await_moment(&process).await;
    world.checks.cancelled.borrow_mut().insert(job);
    Client::new(&process, job).call(Request::Cancel(world.scenario.jobs[job].id.clone().into())).await;
}
