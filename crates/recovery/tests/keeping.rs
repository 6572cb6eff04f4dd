//! What two members do about their graph when they are lost, stopped, or short of memory.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{
    Attempt, AttemptPlan, CheckpointName, CoordinatorId, FailureReason, Footprint, InputSpec, JobId, JobKey,
    JobSetup, JobSpec, Orders, PartitionId, Position, ProgramSpec, Rank, ResumeFrom, SavedFile, Stop, Totals,
};
use lockstep_recovery::inventory::{self, Numbering};
use lockstep_recovery::{Data, Event, InputCosts, Item, Member, Next, Outcome, Task, Upload};

const NUMBERING: Numbering = Numbering(None);
const REBUILDING: Duration = Duration::from_secs(1);
const PARTITIONS_A_MEMBER: u32 = 4;

/// Two members. Their tasks succeed at once, unless a field says otherwise.
struct Cluster {
    job: Arc<JobSetup>,
    members: [Member<Cluster>; 2],
    plan: Arc<AttemptPlan>,
    orders: Orders,
    now: Duration,
    superstep: u64,
    /// The newest checkpoint that both members have written, which the next attempt resumes from.
    written: Option<CheckpointName>,
    capacity: usize,
    has_room_for_copies: bool,
}

thread_local! {
    static PARTITION_BYTES: Cell<usize> = const { Cell::new(1) };
}

impl Data for Cluster {
    type Partition = ();
    type Copy = ();

    const GRAPH_FILE_BYTES: usize = 1000;

    fn bytes_of((): &()) -> usize {
        PARTITION_BYTES.get()
    }
}

fn own(rank: usize) -> Vec<PartitionId> {
    (0..PARTITIONS_A_MEMBER).map(|nth| PartitionId(rank as u32 * PARTITIONS_A_MEMBER + nth)).collect()
}

fn is_superstep(task: &Task<Cluster>) -> bool {
    matches!(task, Task::Superstep)
}

fn is_loading(task: &Task<Cluster>) -> bool {
    matches!(task, Task::Build(_) | Task::ReadGraph { .. })
}

impl Cluster {
    /// The job takes a checkpoint after every superstep, and is about to run its first.
    fn start() -> Cluster {
        let spec = JobSpec::new(ProgramSpec::named("wcc"), InputSpec::default(), "out".into());
        let job = Arc::new(JobSetup {
            id: JobId("job".into()),
            key: JobKey(1),
            spec: JobSpec { checkpoint_every: Some(1), ..spec },
            folder: String::new(),
            listing: String::new(),
            prepared: None,
            staging: Default::default(),
            partitions: 2 * PARTITIONS_A_MEMBER,
            failure_timeout: Duration::from_secs(1),
        });
        let plan = Arc::new(AttemptPlan {
            members: 2,
            machines: [0, 1].into(),
            owners: (0..job.partitions).map(|id| Rank(id / PARTITIONS_A_MEMBER)).collect(),
            ..AttemptPlan::default()
        });
        let mut cluster = Cluster {
            members: [Member::new(job.clone()), Member::new(job.clone())],
            job,
            plan,
            orders: Orders::default(),
            now: Duration::ZERO,
            superstep: 0,
            written: None,
            capacity: usize::MAX,
            has_room_for_copies: true,
        };
        cluster.begin();
        cluster.run_until(is_superstep);
        cluster
    }

    fn begin(&mut self) {
        let attempt = Attempt(self.plan.attempt.0 + 1);
        let plan = Arc::make_mut(&mut self.plan);
        plan.attempt = attempt;
        plan.resume_from = self.written.map(|checkpoint| ResumeFrom { checkpoint, segments: Vec::new() });
        for (rank, member) in (0..).map(Rank).zip(&mut self.members) {
            member.handle_begin(self.plan.clone(), rank);
        }
        self.order(|orders| orders.attempt = attempt);
    }

    /// A spare takes this member's place in a new attempt.
    fn lose(&mut self, rank: usize) {
        self.members[rank] = Member::new(self.job.clone());
        self.begin();
    }

    /// If they are to stop, the second member leaves.
    fn order(&mut self, change: impl FnOnce(&mut Orders)) {
        change(&mut self.orders);
        for (rank, member) in self.members.iter_mut().enumerate() {
            let stop = self.orders.stop.map(|stop| Stop { is_leaving: rank == 1, ..stop });
            member.handle_orders(Orders { stop, ..self.orders });
        }
    }

    fn tell(&mut self, rank: usize, event: Event<Cluster>) {
        self.members[rank].handle(self.now, self.plan.attempt, event);
    }

    /// Returns the first member's next task, if it has one.
    fn run_until(&mut self, is_awaited: impl Fn(&Task<Cluster>) -> bool) -> Option<Task<Cluster>> {
        loop {
            let next = self.members.each_mut().map(|member| member.poll_task(self.now, self.plan.attempt));
            let [Next::Run(first), Next::Run(second)] = next else { return None };
            if is_awaited(&first) {
                return Some(first);
            }
            let tasks = [first, second];
            self.now += Duration::from_secs(1);
            for rank in 0..2 {
                let event = self.perform(rank, &tasks);
                self.tell(rank, event);
            }
        }
    }

    fn perform(&mut self, rank: usize, tasks: &[Task<Cluster>; 2]) -> Event<Cluster> {
        match (&tasks[rank], &tasks[1 - rank]) {
            (Task::Link, _) => {
                let holders = vec![Rank(1 - rank as u32); PARTITIONS_A_MEMBER as usize];
                Event::Linked { uses_prepared: false, holders, capacity: self.capacity }
            }
            (Task::Adopt(copies), _) => {
                let partition =
                    |&(item, ()): &_| if let Item::Graph(id) = item { Some((id, ())) } else { None };
                Event::Adopted {
                    numbering: Some(NUMBERING),
                    partitions: copies.iter().filter_map(partition).collect(),
                }
            }
            (Task::Exchange(own), Task::Exchange(other)) => {
                let mut all = [own.clone(), other.clone()];
                all.rotate_left(rank);
                all[0].spooled = vec![0, 1];
                Event::Inventories(all.into())
            }
            (_, Task::Transfer(outgoing) | Task::Copy(outgoing)) => Event::Received {
                copies: outgoing
                    .iter()
                    .map(|it| (it.item, ()))
                    .filter(|_| self.has_room_for_copies)
                    .collect(),
                damaged: Vec::new(),
            },
            (Task::Conclude(own), Task::Conclude(other)) => {
                Event::Concluded(Outcome::merge(own.clone(), other.clone()))
            }
            (Task::Build(all), _) => {
                let wanted = inventory::wanted(all, &self.plan.owners, NUMBERING);
                for id in own(rank).into_iter().filter(|id| wanted[id.index()]) {
                    self.tell(rank, Event::PartitionBuilt(id, ()));
                }
                Event::Built { rebuilding: REBUILDING, shuffling: REBUILDING }
            }
            // The store shows these members no files.
            (Task::ReadGraph { files, .. }, _) => {
                let progress = self.members[rank].progress_of(self.plan.attempt).unwrap();
                progress.graph_missed_by = (!files.is_empty()).then_some(Rank(rank as u32));
                Event::GraphRead { numbering: Some(NUMBERING), partitions: Vec::new() }
            }
            (Task::Plan { .. }, _) => Event::Planned,
            (Task::Restore, _) => {
                self.superstep = self.written.map_or(0, |name| name.superstep);
                Event::Restored(Position { superstep: self.superstep, ..Position::default() })
            }
            (Task::Checkpoint(segment), _) => {
                self.written = Some(segment.checkpoint);
                Event::CheckpointWritten
            }
            (Task::DropSpools, _) => Event::SpoolsDropped,
            _ => panic!("the members have an unexpected task"),
        }
    }

    /// Ends the superstep that the members are running.
    fn step(&mut self) {
        let is_unanimous = self.members.iter().all(|member| member.vote(self.now, self.plan.attempt));
        self.superstep += 1;
        let position = Position { superstep: self.superstep, ..Position::default() };
        (0..2).for_each(|rank| self.tell(rank, Event::Stepped { position, is_unanimous }));
    }

    fn run(&mut self, supersteps: u32) {
        for _ in 0..supersteps {
            self.step();
            self.run_until(is_superstep);
        }
    }

    fn next_upload(&mut self, rank: usize) -> Option<Upload<Cluster>> {
        match self.members[rank].poll_upload(self.now, self.plan.attempt) {
            Next::Run(upload) => Some(upload),
            _ => None,
        }
    }

    /// The store takes far longer than a rebuild would. The members are not told yet that the whole graph is there.
    fn save_graph(&mut self) {
        for rank in 0..2 {
            while let Some(Upload { path, partitions }) = self.next_upload(rank) {
                let partitions = partitions.into_iter().map(|(id, ())| id).collect();
                let file = SavedFile { path, partitions, bytes: 1 << 30 };
                Arc::make_mut(&mut self.plan).graph.push(file.clone());
                self.now += Duration::from_secs(1000);
                self.tell(rank, Event::GraphSaved(file));
            }
        }
    }

    /// Returns a cluster whose graph is in a slow store, and which has a checkpoint.
    fn with_saved_graph() -> Cluster {
        let mut cluster = Cluster::start();
        cluster.save_graph();
        cluster.order(|orders| orders.is_graph_saved = true);
        cluster.run(1);
        cluster
    }

    /// Begins the next attempt, and returns the first member's first inventory in it.
    fn next_inventory(&mut self) -> inventory::Inventory {
        self.begin();
        match self.run_until(|task| matches!(task, Task::Exchange(_))) {
            Some(Task::Exchange(inventory)) => inventory,
            _ => panic!("the members exchange inventories"),
        }
    }

    /// The first member gives up the rebuild that follows the loss of the second. Returns what it reports.
    fn fail_rebuild(&mut self, failure: FailureReason) -> Option<FailureReason> {
        assert!(matches!(self.run_until(is_loading), Some(Task::Build(_))));
        self.tell(0, Event::GaveUp(failure));
        let reported = self.members[0].progress().failure.clone();
        self.begin();
        reported
    }
}

const OUT_OF_MEMORY: FailureReason = FailureReason::OutOfMemory(Footprint::in_memory(1, 1));

#[test]
fn each_attempt_that_finds_the_graph_unsaved_writes_smaller_files_even_on_a_spare() {
    let mut cluster = Cluster::start();
    for expected in [4, 2, 1, 1] {
        for rank in 0..2 {
            let upload = cluster.next_upload(rank);
            assert!(matches!(upload, Some(Upload { partitions, .. }) if partitions.len() == expected));
        }
        cluster.lose(1);
        cluster.run_until(is_superstep);
    }
}

#[test]
fn partitions_that_the_store_has_are_not_saved_again_ahead_of_a_checkpoint_after_a_rebuild() {
    let mut cluster = Cluster::with_saved_graph();
    cluster.lose(1);
    assert!(matches!(cluster.run_until(is_loading), Some(Task::Build(_))));
    cluster.run_until(is_superstep);
    cluster.run(1);
    assert!(cluster.next_upload(1).is_none());
}

#[test]
fn after_a_rebuild_that_was_chosen_for_its_speed_has_failed_the_saved_graph_is_read() {
    for failure in [FailureReason::Fatal("the input is gone".into()), OUT_OF_MEMORY] {
        let mut cluster = Cluster::with_saved_graph();
        cluster.lose(1);
        assert!(matches!(cluster.fail_rebuild(failure), Some(FailureReason::RebuildFailed(_))));
        assert!(matches!(cluster.run_until(is_loading), Some(Task::ReadGraph { .. })));
    }
}

#[test]
fn a_rebuild_that_does_not_fit_beside_the_graph_is_tried_once_more_as_the_first_load_was() {
    let mut cluster = Cluster::start();
    cluster.run(3);
    cluster.lose(1);
    assert!(matches!(cluster.fail_rebuild(OUT_OF_MEMORY), Some(FailureReason::RebuildFailed(_))));
    let Some(Task::Build(all)) = cluster.run_until(is_loading) else { panic!("the members build") };
    assert_eq!([&all[0].missing, &all[1].missing], [&own(0), &own(1)]);
    assert_eq!(cluster.fail_rebuild(OUT_OF_MEMORY), Some(OUT_OF_MEMORY));
    cluster.run_until(is_superstep);
    assert_eq!(cluster.superstep, 3);
}

#[test]
fn a_rebuild_that_has_run_out_of_memory_assigns_the_input_as_the_first_load_did() {
    let mut cluster = Cluster::start();
    cluster.run(3);
    cluster.lose(1);
    let spooled = |cluster: &mut Cluster| match cluster.run_until(is_loading) {
        Some(Task::Build(all)) => Vec::from_iter(all.iter().flat_map(|it| it.spooled.clone())),
        _ => panic!("the members build"),
    };
    assert_eq!(spooled(&mut cluster), [0, 1]);
    cluster.tell(0, Event::GaveUp(OUT_OF_MEMORY));
    cluster.begin();
    assert_eq!(spooled(&mut cluster), [0; 0]);
}

#[test]
fn an_input_that_the_rebuild_cannot_do_without_is_fatal_at_once() {
    let (mut cluster, gone) = (Cluster::start(), FailureReason::Fatal("the input is gone".into()));
    cluster.run(1);
    cluster.lose(1);
    assert_eq!(cluster.fail_rebuild(gone.clone()), Some(gone));
}

fn graph_file(upload: Option<Upload<Cluster>>) -> SavedFile {
    let Some(Upload { path, partitions }) = upload else { panic!("the graph is not being saved") };
    SavedFile { path, partitions: partitions.into_iter().map(|(id, ())| id).collect(), bytes: 1 }
}

#[test]
fn a_graph_file_that_the_store_has_lost_is_saved_again_once_under_another_name() {
    let mut cluster = Cluster::start();
    let lost = graph_file(cluster.next_upload(0));
    cluster.tell(0, Event::GraphSaved(lost.clone()));
    assert!(cluster.next_upload(0).is_none());
    cluster.order(|orders| orders.lost_graph_file = Some(lost.path_hash()));
    let again = graph_file(cluster.next_upload(0));
    assert!(again.partitions == lost.partitions && again.path != lost.path);
    cluster.tell(0, Event::GraphSaved(again.clone()));
    cluster.order(|_| {});
    assert!(cluster.next_upload(0).is_none());
    assert_eq!(cluster.members[0].take_report().graph, [again]);
}

#[test]
fn attempts_that_have_one_number_and_different_authors_write_no_file_in_common() {
    let [first, second] = [1, 2].map(|author| {
        let mut cluster = Cluster::start();
        Arc::make_mut(&mut cluster.plan).author = CoordinatorId(author);
        cluster.members[0] = Member::new(cluster.job.clone());
        cluster.lose(1);
        cluster.run_until(is_superstep);
        cluster.save_graph();
        cluster.order(|orders| orders.is_graph_saved = true);
        cluster.run(1);
        (cluster.plan.graph[0].path.clone(), cluster.written.unwrap())
    });
    assert!(first.0 != second.0 && first.1 != second.1, "{first:?}, {second:?}");
}

#[test]
fn every_member_of_a_rebuild_names_the_one_that_has_missed_the_saved_graph() {
    let mut cluster = Cluster::start();
    cluster.save_graph();
    cluster.lose(1);
    cluster.fail_rebuild(OUT_OF_MEMORY);
    assert!(matches!(cluster.run_until(is_loading), Some(Task::ReadGraph { .. })));
    assert!(cluster.run_until(|task| matches!(task, Task::Build(_))).is_some());
    assert_eq!(cluster.members.each_ref().map(|it| it.progress().graph_missed_by), [Some(Rank(1)); 2]);
    cluster.begin();
    cluster.run_until(is_loading);
    assert_eq!(cluster.members.each_ref().map(|it| it.progress().graph_missed_by), [None; 2]);
}

#[test]
fn a_checkpoint_goes_to_the_store_before_the_rest_of_the_graph() {
    let mut cluster = Cluster::start();
    assert!(cluster.next_upload(0).is_some());
    let ends_file = |cluster: &Cluster, seconds| {
        cluster.members[0].ends_graph_file(cluster.now + Duration::from_secs(seconds), cluster.plan.attempt)
    };
    assert!(!ends_file(&cluster, 100));
    cluster.order(|orders| orders.graph_gives_way = true);
    assert!(!ends_file(&cluster, 0) && ends_file(&cluster, 1));
}

#[test]
fn members_that_have_no_room_for_a_leavers_partitions_stop_all_the_same() {
    for has_room_for_copies in [true, false] {
        let mut cluster = Cluster { has_room_for_copies, ..Cluster::with_saved_graph() };
        cluster.order(|orders| orders.stop = Some(Stop { id: 7, is_leaving: false }));
        cluster.run(1);
        assert_eq!(
            cluster.members.each_ref().map(|it| it.progress().stopped.map(|it| it.superstep)),
            [Some(2); 2]
        );
        assert_eq!(
            cluster.next_inventory().graph_copies,
            if has_room_for_copies { own(1) } else { Vec::new() }
        );
    }
}

#[test]
fn partitions_that_were_handed_over_for_a_move_that_is_called_off_give_way_when_scratch_is_full() {
    let graph_copies_after = |take_scratch| {
        let mut cluster = Cluster::start();
        cluster.order(|orders| orders.stop = Some(Stop { id: 7, is_leaving: false }));
        cluster.run(1);
        cluster.order(|orders| orders.stop = None);
        cluster.run_until(is_superstep);
        assert!(cluster.members[0].shed_scratch(cluster.plan.attempt, |()| take_scratch));
        cluster.next_inventory().graph_copies
    };
    assert_eq!([false, true].map(graph_copies_after), [own(1), Vec::new()]);
}

#[test]
fn a_member_keeps_a_partition_for_its_new_owner_only_if_that_fits_beside_its_own() {
    let offered = |owners: [u32; 2], capacity| {
        let mut cluster = Cluster { capacity, ..Cluster::start() };
        Arc::make_mut(&mut cluster.plan).owners = owners.iter().flat_map(|&it| [Rank(it); 4]).collect();
        cluster.next_inventory().graph.len()
    };
    assert_eq!([offered([1, 0], 8), offered([1, 0], 4)], [4, 0]);
    // A member that takes nothing needs no more memory than it has used so far.
    assert_eq!([offered([1, 1], 0), offered([0, 1], 0)], [4, 4]);
}

#[test]
fn a_member_that_is_held_begins_no_superstep_until_it_is_released() {
    let mut cluster = Cluster::start();
    let computes = [true, false].map(|hold| {
        cluster.order(|orders| orders.hold = hold);
        matches!(cluster.members[0].poll_task(cluster.now, cluster.plan.attempt), Next::Run(Task::Superstep))
    });
    assert_eq!(computes, [false, true]);
}

#[test]
fn a_large_graph_is_saved_only_by_a_long_job_and_sooner_on_idle_links() {
    PARTITION_BYTES.set(1 << 30);
    // Each superstep takes as long as loading did.
    let saved_after = |supersteps: u64, blocked_percent: u64| {
        let mut cluster = Cluster::start();
        let loading = cluster.now;
        (1..supersteps).find(|&superstep| {
            cluster.now += loading;
            let progress = cluster.members[0].progress_of(cluster.plan.attempt).unwrap();
            let own = &mut progress.own;
            [own.busy, own.blocked] = [100 - blocked_percent, blocked_percent].map(Duration::from_secs);
            (own.timing.supersteps, own.timing.superstep_micros) = (1, loading.as_micros() as u64);
            progress.last_superstep = Some(supersteps - 1);
            let position = Position { superstep, ..Position::default() };
            cluster.tell(0, Event::Stepped { position, is_unanimous: false });
            cluster.next_upload(0).is_some()
        })
    };
    assert_eq!([saved_after(3, 0), saved_after(10, 90)], [None, None]);
    assert_eq!([saved_after(10, 20), saved_after(30, 90)], [Some(2), Some(2)]);
    PARTITION_BYTES.set(1);
}

#[test]
fn lost_partitions_are_built_only_if_the_attempt_goes_back_beyond_the_final_checkpoint() {
    let mut cluster = Cluster::start();
    cluster.run(1);
    let (earlier, position) =
        (cluster.written, Position { superstep: 2, finished: true, ..Position::default() });
    (0..2).for_each(|rank| cluster.tell(rank, Event::Stepped { position, is_unanimous: false }));
    assert!(cluster.run_until(|_| false).is_none() && cluster.written != earlier);

    cluster.lose(0);
    let plans_or_loads = |task: &Task<Cluster>| is_loading(task) || matches!(task, Task::Plan { .. });
    let task = cluster.run_until(plans_or_loads);
    assert!(matches!(task, Some(Task::Plan { partitions, only_writes: true }) if partitions.is_empty()));

    cluster.written = earlier;
    cluster.begin();
    let Some(Task::Build(all)) = cluster.run_until(plans_or_loads) else { panic!("the spare has no edges") };
    assert_eq!([&all[0].missing, &all[1].missing], [&own(0), &Vec::new()]);
}

#[test]
fn a_large_graph_is_saved_at_once_and_to_the_end_if_a_rebuild_would_read_the_whole_input() {
    PARTITION_BYTES.set(1 << 30);
    // The job has so many seconds left before each file, and a file holds one of the four partitions.
    let saved_files = |rereading_seconds, seconds_left: [u64; 4]| {
        let (mut cluster, rereading) = (Cluster::start(), Duration::from_secs(rereading_seconds));
        cluster.tell(0, Event::InputTimed(InputCosts { reading: Duration::from_secs(400), rereading }));
        let save = |&supersteps: &u64| {
            let progress = cluster.members[0].progress_of(cluster.plan.attempt).unwrap();
            (progress.own.timing.supersteps, progress.own.timing.superstep_micros) = (1, 1_000_000);
            progress.last_superstep = Some(supersteps - 1);
            let Upload { path, partitions } = cluster.next_upload(0)?;
            cluster
                .tell(0, Event::GraphSaved(SavedFile { path, partitions: vec![partitions[0].0], bytes: 1 }));
            Some(())
        };
        seconds_left.iter().map_while(save).count()
    };
    assert_eq!(saved_files(400, [450, 350, 250, 150]), 4);
    assert_eq!([saved_files(1, [450; 4]), saved_files(400, [350; 4])], [0, 0]);
    PARTITION_BYTES.set(1);
}

#[test]
fn a_large_graph_is_saved_at_once_if_it_took_long_to_renumber() {
    PARTITION_BYTES.set(1 << 30);
    let is_saved = |seconds: [u64; 2], supersteps: u64| {
        let (mut cluster, [rebuilding, shuffling]) = (Cluster::start(), seconds.map(Duration::from_secs));
        cluster.lose(1);
        cluster.run_until(is_loading);
        own(1).into_iter().for_each(|id| cluster.tell(1, Event::PartitionBuilt(id, ())));
        (0..2).for_each(|rank| cluster.tell(rank, Event::Built { rebuilding, shuffling }));
        cluster.run_until(is_superstep);
        let progress = cluster.members[1].progress_of(cluster.plan.attempt).unwrap();
        (progress.own.timing.supersteps, progress.own.timing.superstep_micros) = (1, 1_000_000);
        progress.last_superstep = Some(supersteps - 1);
        cluster.next_upload(1).is_some()
    };
    assert!(is_saved([60, 9], 20));
    assert_eq!([is_saved([60, 9], 8), is_saved([10, 9], 20), is_saved([4, 0], 20)], [false; 3]);
    PARTITION_BYTES.set(1);
}

#[test]
fn a_partition_that_has_arrived_is_kept_although_the_transfer_is_interrupted() {
    let mut cluster = Cluster::start();
    Arc::make_mut(&mut cluster.plan).owners = [0, 0, 0, 0, 0, 0, 1, 1].map(Rank).into();
    cluster.begin();
    assert!(cluster.run_until(|task| matches!(task, Task::Transfer(_))).is_some());
    cluster.tell(0, Event::Adopted { numbering: Some(NUMBERING), partitions: vec![(PartitionId(4), ())] });
    assert!(matches!(cluster.run_until(|_| true), Some(Task::Transfer(_))));
    assert_eq!(cluster.next_inventory().missing, [PartitionId(5)]);
}

#[test]
fn the_output_waits_for_the_last_checkpoint_only_if_that_is_quickly_protected() {
    let writes = |cluster: &mut Cluster| cluster.run_until(|task| matches!(task, Task::Write)).is_some();
    for (vertices, protection_seconds, waits) in [(10, 0, true), (1 << 23, 1, true), (1 << 23, 15, false)] {
        let mut cluster = Cluster::start();
        cluster.begin();
        cluster.run_until(|task| matches!(task, Task::Restore));
        let start = Position { totals: Totals { vertices, ..Totals::default() }, ..Position::default() };
        (0..2).for_each(|rank| cluster.tell(rank, Event::Restored(start)));
        cluster.order(|orders| orders.protection_time = Some(Duration::from_secs(protection_seconds)));
        let position = Position { superstep: 1, finished: true, ..start };
        (0..2).for_each(|rank| cluster.tell(rank, Event::Stepped { position, is_unanimous: false }));
        assert_eq!(writes(&mut cluster), !waits, "{vertices} vertices, {protection_seconds} s");
        assert!(cluster.written.is_some(), "the last checkpoint is skipped");
        cluster.now += Duration::from_secs(1);
        assert!(!waits || writes(&mut cluster));
    }
}

#[test]
fn a_task_that_ends_after_its_attempt_does_not_advance_the_next() {
    let mut cluster = Cluster::start();
    let ended = cluster.plan.attempt;
    cluster.begin();
    let member = &mut cluster.members[0];
    member.handle(cluster.now, ended, Event::Planned);
    assert!(matches!(member.poll_task(cluster.now, cluster.plan.attempt), Next::Run(Task::Link)));
}

#[test]
fn a_member_that_has_forgotten_its_graph_loads_all_of_its_partitions_again() {
    let mut cluster = Cluster::start();
    cluster.run(2);
    cluster.tell(0, Event::GraphForgotten);
    let inventory = cluster.next_inventory();
    assert_eq!((inventory.graph, inventory.missing), (Vec::new(), own(0)));
}
