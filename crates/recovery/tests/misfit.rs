//! Members whose tasks all succeed at once, except where a test says that something does not fit.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{
    Attempt, AttemptPlan, CheckpointId, InputSpec, JobId, JobKey, JobSetup, JobSpec, Orders, PartitionId,
    Position, ProgramSpec, Rank, Salvage, Trouble,
};
use lockstep_recovery::inventory::Numbering;
use lockstep_recovery::{Changes, Data, Event, Item, Member, Next, Outcome, State, Task};

const NOW: Duration = Duration::ZERO;

thread_local! {
    /// The partition whose snapshots cannot be read.
    static SPOILT: Cell<Option<PartitionId>> = const { Cell::new(None) };
}

/// The nth member owns the nth partition, and holds the other's copies.
struct Pair([Member<Pair>; 2]);

impl Data for Pair {
    type Partition = ();
    type Snapshot = PartitionId;
    type Copy = ();

    const GRAPH_FILE_BYTES: usize = 1;

    fn bytes_of((): &()) -> usize {
        1
    }

    fn partitions_in(snapshot: &PartitionId) -> Vec<PartitionId> {
        vec![*snapshot]
    }

    fn is_spoilt(snapshot: &PartitionId) -> bool {
        SPOILT.get() == Some(*snapshot)
    }

    fn changes_in(_: &PartitionId) -> Changes {
        Changes::ALL
    }
}

impl Pair {
    fn new() -> Pair {
        let job = Arc::new(JobSetup {
            id: JobId("job".into()),
            key: JobKey(1),
            spec: JobSpec::new(ProgramSpec::named("wcc"), InputSpec::default(), "out".into()),
            folder: String::new(),
            listing: String::new(),
            prepared: None,
            staging_url: String::new(),
            partitions: 2,
            failure_timeout: Duration::from_secs(1),
        });
        Pair([Member::new(job.clone()), Member::new(job)])
    }

    fn announce(&mut self, attempt: u32, owners: [Rank; 2]) {
        let plan = Arc::new(AttemptPlan {
            attempt: Attempt(attempt),
            author: Default::default(),
            members: 2,
            machines: [0, 1].into(),
            rows: 1,
            addresses: BTreeMap::new(),
            owners: owners.into(),
            graph: Vec::new(),
            restore: None,
            may_ask_for_donors: false,
            keeps_segments: false,
            resume_from: None,
        });
        (0..).zip(&mut self.0).for_each(|(rank, member)| _ = member.handle_begin(plan.clone(), Rank(rank)));
    }

    /// Begins an attempt, and returns the checkpoint that its members are then about to restore.
    fn begin(&mut self, attempt: u32) -> Option<CheckpointId> {
        self.announce(attempt, [Rank(0), Rank(1)]);
        match self.run_until(|task| matches!(task, Task::Restore(_))) {
            Task::Restore(restore) => restore.map(|restore| restore.id),
            _ => unreachable!(),
        }
    }

    fn tell(&mut self, rank: usize, event: Event<Pair>) {
        let attempt = self.0[rank].progress().attempt;
        self.0[rank].handle(NOW, attempt, event);
    }

    fn run_until(&mut self, is_awaited: impl Fn(&Task<Pair>) -> bool) -> Task<Pair> {
        loop {
            let [first, second] =
                self.0.each_mut().map(|member| match member.poll_task(NOW, member.progress().attempt) {
                    Next::Run(task) => task,
                    _ => panic!("a member has no task"),
                });
            if is_awaited(&first) {
                return first;
            }
            let tasks = [first, second];
            for rank in 0..2 {
                let event = self.perform(rank, &tasks);
                self.tell(rank, event);
            }
        }
    }

    fn perform(&mut self, rank: usize, tasks: &[Task<Pair>; 2]) -> Event<Pair> {
        let (partition, numbering) = (PartitionId(rank as u32), Numbering(None));
        match (&tasks[rank], &tasks[1 - rank]) {
            (Task::Link, _) => {
                let holders = vec![Rank(1 - rank as u32)];
                Event::Linked { uses_prepared: false, state_holders: holders.clone(), holders, capacity: 1 }
            }
            (Task::Adopt(copies), _) => Event::Adopted {
                numbering: Some(numbering),
                partitions: vec![(partition, ())],
                states: copies.iter().copied().filter(|(item, ())| matches!(item, Item::State(..))).collect(),
            },
            (Task::Exchange(own), Task::Exchange(other)) => {
                let mut all = [own.clone(), other.clone()];
                all.rotate_left(rank);
                Event::Inventories(all.into())
            }
            (_, Task::Transfer(outgoing) | Task::Copy { outgoing, .. }) => Event::Received {
                copies: outgoing.iter().map(|it| (it.item, ())).collect(),
                has_kept_all: true,
                damaged: Vec::new(),
                sent_bytes: 1,
            },
            (Task::Conclude(own), Task::Conclude(other)) => {
                Event::Concluded(Outcome::merge(own.clone(), other.clone()))
            }
            (Task::Plan { .. }, _) => Event::Planned { has_spare_memory: true },
            (Task::Snapshot, _) => Event::SnapshotTaken(partition),
            _ => panic!("the members have an unexpected task"),
        }
    }
}

#[test]
fn a_checkpoint_that_one_member_cannot_restore_is_not_fetched_again_from_its_holder() {
    let mut pair = Pair::new();
    assert_eq!(pair.begin(1), None);
    for rank in 0..2 {
        pair.tell(rank, Event::Restored(Position::default()));
        let position = Position { superstep: 1, ..Position::default() };
        pair.tell(rank, Event::Stepped { position, is_unanimous: true });
    }
    pair.run_until(|task| matches!(task, Task::Superstep));

    assert_eq!(pair.begin(2), Some(CheckpointId { attempt: Attempt(1), superstep: 1 }));
    pair.tell(1, Event::GaveUp(Trouble::CheckpointDamaged("it does not decode".into())));
    assert!(matches!(pair.0[1].progress().trouble, Some(Trouble::Broken(_))));
    assert_eq!(pair.begin(3), None);
}

#[test]
fn a_member_whose_own_snapshot_is_spoilt_takes_its_states_from_their_holder() {
    let mut pair = Pair::new();
    pair.begin(1);
    for rank in 0..2 {
        pair.tell(rank, Event::Restored(Position::default()));
        let position = Position { superstep: 1, ..Position::default() };
        pair.tell(rank, Event::Stepped { position, is_unanimous: true });
    }
    pair.run_until(|task| matches!(task, Task::Superstep));

    SPOILT.set(Some(PartitionId(0)));
    pair.announce(2, [Rank(0), Rank(1)]);
    let Task::Restore(Some(restore)) = pair.run_until(|task| matches!(task, Task::Restore(_))) else {
        panic!("the checkpoint is lost")
    };
    assert!(matches!(restore.in_memory[..], [(PartitionId(0), State::Copy(()))]));
}

#[test]
fn a_member_whose_own_snapshot_is_spoilt_still_salvages_its_copies() {
    let mut pair = Pair::new();
    pair.begin(1);
    for rank in 0..2 {
        pair.tell(rank, Event::Restored(Position::default()));
        let position = Position { superstep: 1, ..Position::default() };
        pair.tell(rank, Event::Stepped { position, is_unanimous: true });
    }
    pair.run_until(|task| matches!(task, Task::Superstep));
    let (member, attempt) = (&mut pair.0[0], Attempt(1));
    let salvage = Some(Salvage::Save(CheckpointId { attempt, superstep: 1 }));
    member.handle_orders(Orders { attempt, halt: true, salvage, ..Orders::default() });
    assert!(matches!(member.poll_salvage(attempt), Next::Run(upload) if upload.states.len() == 2));

    SPOILT.set(Some(PartitionId(0)));
    member.handle_damage(&[]);
    let Next::Run(upload) = member.poll_salvage(attempt) else { panic!("it saves nothing") };
    assert!(matches!(upload.states[..], [(PartitionId(1), State::Copy(()))]));
    assert_eq!(member.take_report().holdings.unwrap().parts[0].partitions, [PartitionId(1)]);
}

#[test]
fn a_member_keeps_a_partition_for_its_new_owner_only_if_that_fits_beside_its_own() {
    let offered = |owners: [u32; 2], capacity| {
        let mut pair = Pair::new();
        pair.begin(1);
        pair.announce(2, owners.map(Rank));
        pair.tell(
            0,
            Event::Linked {
                uses_prepared: false,
                holders: vec![Rank(1)],
                state_holders: vec![Rank(1)],
                capacity,
            },
        );
        let numbering = Some(Numbering(None));
        pair.tell(0, Event::Adopted { numbering, partitions: Vec::new(), states: Vec::new() });
        match pair.0[0].poll_task(NOW, Attempt(2)) {
            Next::Run(Task::Exchange(inventory)) => inventory.graph.len(),
            _ => panic!("the inventories are exchanged next"),
        }
    };
    assert_eq!([offered([1, 0], 2), offered([1, 0], 1)], [1, 0]);
    // A member that takes nothing needs no more memory than it has used so far.
    assert_eq!([offered([1, 1], 0), offered([0, 1], 0)], [1, 1]);
}

#[test]
fn a_member_that_is_held_begins_no_superstep_until_it_is_released() {
    let mut pair = Pair::new();
    pair.begin(1);
    pair.tell(0, Event::Restored(Position::default()));
    let computes = [true, false].map(|hold| {
        pair.0[0].handle_orders(Orders { attempt: Attempt(1), hold, ..Orders::default() });
        matches!(pair.0[0].poll_task(NOW, Attempt(1)), Next::Run(Task::Superstep))
    });
    assert_eq!(computes, [false, true]);
}

#[test]
fn a_checkpoint_outlasts_one_full_scratch_disk_and_any_number_while_it_is_being_uploaded() {
    let resumed = |full_disks: usize, checkpoint_due| {
        let mut pair = Pair::new();
        pair.begin(1);
        for rank in 0..2 {
            pair.0[rank].handle_orders(Orders { attempt: Attempt(1), checkpoint_due, ..Orders::default() });
            pair.tell(rank, Event::Restored(Position::default()));
            let position = Position { superstep: 1, ..Position::default() };
            pair.tell(rank, Event::Stepped { position, is_unanimous: true });
        }
        let shed = |member: &mut Member<Pair>| member.shed_scratch(Attempt(1), |_| true, |()| true);
        pair.run_until(|task| matches!(task, Task::Copy { .. }));
        assert!(!shed(&mut pair.0[0]));
        pair.run_until(|task| matches!(task, Task::Superstep));
        assert!(pair.0[..full_disks].iter_mut().all(shed));
        assert_eq!(pair.0[0].is_uploading(Attempt(1)), checkpoint_due);
        pair.begin(2).map(|id| id.superstep)
    };
    assert_eq!([resumed(1, false), resumed(2, true), resumed(2, false)], [Some(1), Some(1), None]);
}
