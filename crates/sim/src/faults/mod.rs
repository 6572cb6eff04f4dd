//! What goes wrong, and when. Each fault is a thread that strikes, waits, and undoes what it did.

mod bad_disks;
mod control_connections;
mod disks;
mod divide;
mod evictions;
mod fallback;
mod lasting;
mod log_files;
mod lost_parts;
mod notice;
mod passing;
mod peers;
mod restore;
mod rivals;
mod silences;
mod upgrade;
mod wide;

use std::rc::Rc;
use std::time::Duration;

use crate::coverage::Seen;
use crate::node::{Node, Role};
use crate::scenario::Theme;
use crate::world::{Dice, Host, Process, World, millis, seconds};

/// The moments after which faults come. The later ones follow only from other faults.
const MOMENTS: [Seen; 18] = [
    Seen::Submitted,
    Seen::Started,
    Seen::InputRead,
    Seen::MemberRunning,
    Seen::Superstep,
    Seen::CheckpointFileSaved,
    Seen::CheckpointLogged,
    Seen::OldCheckpointDeleted,
    Seen::MemberWriting,
    Seen::MemberFinished,
    Seen::Committed,
    Seen::PartPublished,
    Seen::Success,
    Seen::Stopping,
    Seen::Rollback,
    Seen::RestoredFromStore,
    Seen::Paused,
    Seen::Takeover,
];

/// Waits for some point in a job's life, and a little longer.
pub async fn await_moment(process: &Process) {
    let (world, dice) = (&process.world, &process.world.dice);
    world.await_seeing(process, dice.pick(&MOMENTS), dice.up_to(seconds(12))).await;
    process.sleep(dice.at_any_scale(millis(200))).await;
}

/// Acts on the first cluster.
#[derive(Clone)]
pub struct Saboteur {
    process: Rc<Process>,
    nodes: Vec<Rc<Node>>,
}

impl Saboteur {
    pub fn new(process: &Rc<Process>, nodes: Vec<Rc<Node>>) -> Saboteur {
        Saboteur { process: process.clone(), nodes }
    }

    /// Returns once no more will change.
    pub async fn run(&self) {
        let (world, dice) = (self.world(), self.dice());
        let (threads, most_faults) = match world.scenario.theme {
            Theme::Calm
            | Theme::Rift
            | Theme::Storm
            | Theme::Wide
            | Theme::Moves
            | Theme::Outage
            | Theme::Disks
            | Theme::BadDisks
            | Theme::Upgrade
            | Theme::Divide
            | Theme::HungWrite
            | Theme::FullDisks
            | Theme::Abandonment
            | Theme::OldDisks
            | Theme::Fallback
            | Theme::FalseStart
            | Theme::Unled
            | Theme::Restore => (0, 0),
            Theme::Peers => (dice.among(1..=2), 3),
            Theme::Zombie => (dice.among(0..=1), 2),
            Theme::Faults if world.scenario.starves_jobs => (0, 0),
            Theme::Faults => (dice.among(1..=4), 3),
        };
        for _ in 0..threads {
            let saboteur = self.clone();
            self.process.spawn(async move {
                for _ in 0..saboteur.dice().among(1..=most_faults) {
                    match saboteur.world().scenario.theme {
                        Theme::Peers => saboteur.aimed_fault().await,
                        _ => saboteur.passing_fault().await,
                    }
                }
                saboteur.world().see(Seen::FaultsPassed);
            });
        }
        if world.scenario.has_bad_control_connections {
            self.spoil_control_connections();
        }
        if world.scenario.loses_parts {
            self.process.spawn(self.clone().lose_parts());
        }
        if world.scenario.spoils_log {
            self.process.spawn(self.clone().spoil_log_files());
        }
        match world.scenario.theme {
            Theme::Zombie => self.sleep_into_next_job().await,
            Theme::Rift => self.open_rift().await,
            Theme::Divide => self.divide_coordinators().await,
            Theme::Disks => self.lose_disks().await,
            Theme::BadDisks => self.try_the_checkpoints().await,
            Theme::Upgrade => self.upgrade_and_go_back().await,
            Theme::Outage => self.cause_outage().await,
            Theme::HungWrite => self.hang_a_write().await,
            Theme::FullDisks => self.fill_disks().await,
            Theme::Abandonment => self.bring_back_an_abandoned_checkpoint().await,
            Theme::OldDisks => self.restart_on_old_disks().await,
            Theme::Fallback => self.damage_the_newest_checkpoint(2..=3).await,
            Theme::FalseStart => self.damage_the_newest_checkpoint(1..=1).await,
            Theme::Unled => self.leave_dropped_members_unled().await,
            Theme::Restore => self.restore_store().await,
            Theme::Storm => self.storm().await,
            Theme::Wide if world.scenario.has_one_silence => self.silence_a_member().await,
            Theme::Wide if world.scenario.links.have_queues => {}
            Theme::Wide => self.strike_wide().await,
            Theme::Peers | Theme::Moves => self.cause_moves().await,
            Theme::Faults if world.scenario.starves_jobs => self.starve_jobs().await,
            Theme::Calm | Theme::Faults => {}
        }
        let others = u64::from(world.scenario.loses_parts) + u64::from(world.scenario.spoils_log);
        while world.times_seen(Seen::FaultsPassed) < threads as u64 + others {
            world.await_seeing(&self.process, Seen::FaultsPassed, seconds(60)).await;
        }
    }

    fn world(&self) -> &World {
        &self.process.world
    }

    fn dice(&self) -> &Dice {
        &self.world().dice
    }

    fn coordinators(&self) -> &[Rc<Node>] {
        &self.nodes[..self.nodes.partition_point(|node| node.role == Role::Coordinator)]
    }

    fn workers(&self) -> &[Rc<Node>] {
        &self.nodes[self.coordinators().len()..]
    }

    /// Any coordinator, if the leader is dead.
    fn leader(&self) -> Rc<Node> {
        let leads = |node: &&Rc<Node>| node.process().map(|it| it.id) == self.world().checks.leader();
        self.coordinators()
            .iter()
            .find(leads)
            .cloned()
            .unwrap_or_else(|| self.dice().pick(self.coordinators()))
    }

    fn worker(&self) -> Rc<Node> {
        self.dice().pick(self.workers())
    }

    fn victim(&self) -> Rc<Node> {
        match self.dice().among(1..=5) {
            1 | 2 => self.leader(),
            3 | 4 => self.worker(),
            _ => self.dice().pick(&self.nodes),
        }
    }

    /// Mostly near the failure timeout, where verdicts are closest.
    fn duration(&self) -> Duration {
        let timeout = self.world().scenario.failure_timeout;
        match self.dice().among(1..=12) {
            1 => seconds(30),
            2..=5 => self.dice().at_any_scale(timeout),
            _ => self.dice().between(timeout / 2..timeout * 3),
        }
    }

    /// The links between one host and some others: towards them, from them, or both.
    fn links(&self, host: Host, others: impl IntoIterator<Item = Host>) -> Vec<(Host, Host)> {
        let ways = self.dice().pick(&[0..1, 1..2, 0..2]);
        let others = others.into_iter().filter(|other| *other != host);
        others.flat_map(|other| [(host, other), (other, host)][ways.clone()].to_vec()).collect()
    }

    fn heal(&self, (from, to): (Host, Host)) {
        self.world().network.heal(from, to);
        self.world().checks.reach.heal(self.world(), (from, to));
    }

    fn cut(&self, links: &[(Host, Host)]) {
        self.process.trace(format_args!("cuts {links:?}"));
        links.iter().for_each(|&(from, to)| self.world().network.cut(from, to));
    }
}
