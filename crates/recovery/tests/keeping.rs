//! What members keep, copy and upload when memory, scratch or the store is short.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{
    Attempt, AttemptPlan, CheckpointId, CoordinatorId, Footprint, InputSpec, JobId, JobKey, JobSetup,
    JobSpec, Orders, PartitionId, Position, ProgramSpec, Rank, SavedFile, Stop, Trouble,
};
use lockstep_recovery::inventory::{self, Numbering};
use lockstep_recovery::{Changes, Data, Event, Item, Member, Need, Next, Outcome, Task, Upload};

const NUMBERING: Numbering = Numbering(None);
const REBUILDING: Duration = Duration::from_secs(1);
const PARTITIONS_A_MEMBER: u32 = 4;

/// Two members that hold each other's copies. Their tasks succeed at once, unless a field says otherwise.
struct Team {
    job: Arc<JobSetup>,
    members: [Member<Team>; 2],
    plan: Arc<AttemptPlan>,
    orders: Orders,
    now: Duration,
    superstep: u64,
    has_spare_memory: bool,
    has_scratch: bool,
    has_room_for_copies: bool,
    shuffling: Duration,
}

impl Data for Team {
    type Partition = ();
    type Snapshot = Vec<PartitionId>;
    type Copy = ();

    const GRAPH_FILE_BYTES: usize = 1000;

    fn bytes_of((): &()) -> usize {
        1
    }

    fn partitions_in(snapshot: &Vec<PartitionId>) -> Vec<PartitionId> {
        snapshot.clone()
    }

    fn changes_in(_: &Vec<PartitionId>) -> Changes {
        Changes::ALL
    }
}

fn own(rank: usize) -> Vec<PartitionId> {
    (0..PARTITIONS_A_MEMBER).map(|nth| PartitionId(rank as u32 * PARTITIONS_A_MEMBER + nth)).collect()
}

fn is_superstep(task: &Task<Team>) -> bool {
    matches!(task, Task::Superstep)
}

fn is_loading(task: &Task<Team>) -> bool {
    matches!(task, Task::Build(_) | Task::ReadGraph { .. })
}

impl Team {
    /// The job takes a checkpoint after every superstep, and is about to run its first.
    fn start(has_spare_memory: bool) -> Team {
        Team::with_shuffle(has_spare_memory, REBUILDING)
    }

    /// The graph is copied if its shuffle takes much less time than a rebuild.
    fn with_shuffle(has_spare_memory: bool, shuffling: Duration) -> Team {
        let spec = JobSpec::new(ProgramSpec::named("wcc"), InputSpec::default(), "out".into());
        let job = Arc::new(JobSetup {
            id: JobId("job".into()),
            key: JobKey(1),
            spec: JobSpec { checkpoint_every: Some(1), ..spec },
            folder: String::new(),
            listing: String::new(),
            prepared: None,
            staging_url: String::new(),
            partitions: 2 * PARTITIONS_A_MEMBER,
            failure_timeout: Duration::from_secs(1),
        });
        let plan = Arc::new(AttemptPlan {
            attempt: Attempt(0),
            author: Default::default(),
            members: 2,
            machines: [0, 1].into(),
            rows: 1,
            addresses: BTreeMap::new(),
            owners: (0..job.partitions).map(|id| Rank(id / PARTITIONS_A_MEMBER)).collect(),
            graph: Vec::new(),
            restore: None,
            may_ask_for_donors: false,
            keeps_segments: false,
            resume_from: None,
        });
        let mut team = Team {
            members: [Member::new(job.clone()), Member::new(job.clone())],
            job,
            plan,
            orders: Orders::default(),
            now: Duration::ZERO,
            superstep: 0,
            has_spare_memory,
            has_scratch: true,
            has_room_for_copies: true,
            shuffling,
        };
        team.begin();
        team.run_until(is_superstep);
        team
    }

    fn begin(&mut self) {
        let attempt = Attempt(self.plan.attempt.0 + 1);
        Arc::make_mut(&mut self.plan).attempt = attempt;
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

    fn tell(&mut self, rank: usize, event: Event<Team>) {
        self.members[rank].handle(self.now, self.plan.attempt, event);
    }

    /// Returns the first member's next task, if it has one.
    fn run_until(&mut self, is_awaited: impl Fn(&Task<Team>) -> bool) -> Option<Task<Team>> {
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

    fn perform(&mut self, rank: usize, tasks: &[Task<Team>; 2]) -> Event<Team> {
        match (&tasks[rank], &tasks[1 - rank]) {
            (Task::Link, _) => {
                let holders = vec![Rank(1 - rank as u32); PARTITIONS_A_MEMBER as usize];
                Event::Linked {
                    uses_prepared: false,
                    state_holders: holders.clone(),
                    holders,
                    capacity: usize::MAX,
                }
            }
            (Task::Adopt(copies), _) => {
                let states = copies.iter().copied().filter(|(item, ())| matches!(item, Item::State(..)));
                Event::Adopted {
                    numbering: Some(NUMBERING),
                    partitions: Vec::new(),
                    states: states.collect(),
                }
            }
            (Task::Exchange(own), Task::Exchange(other)) => {
                let mut all = [own.clone(), other.clone()];
                all.rotate_left(rank);
                all[0].spooled = vec![0, 1];
                Event::Inventories(all.into())
            }
            (_, Task::Transfer(outgoing) | Task::Copy { outgoing, .. }) => Event::Received {
                copies: outgoing
                    .iter()
                    .map(|it| (it.item, ()))
                    .filter(|_| self.has_room_for_copies)
                    .collect(),
                has_kept_all: self.has_room_for_copies || outgoing.is_empty(),
                damaged: Vec::new(),
                sent_bytes: 1,
            },
            (Task::Conclude(own), Task::Conclude(other)) => {
                Event::Concluded(Outcome::merge(own.clone(), other.clone()))
            }
            (Task::Build(all), _) => {
                let wanted = inventory::wanted(all, &self.plan.owners, NUMBERING);
                for id in own(rank).into_iter().filter(|id| wanted[id.index()]) {
                    self.tell(rank, Event::PartitionBuilt(id, ()));
                }
                Event::Built { rebuilding: REBUILDING, shuffling: self.shuffling }
            }
            // The store shows these members no files.
            (Task::ReadGraph { files, .. }, _) => {
                let progress = self.members[rank].progress_of(self.plan.attempt).unwrap();
                progress.graph_missed_by = (!files.is_empty()).then_some(Rank(rank as u32));
                Event::GraphRead { numbering: Some(NUMBERING), partitions: Vec::new() }
            }
            (Task::Spill(states), _) => {
                Event::Spilled(self.has_scratch.then(|| states.iter().map(|(item, _)| (*item, ())).collect()))
            }
            (Task::Plan { .. }, _) => Event::Planned { has_spare_memory: self.has_spare_memory },
            (Task::Restore(restore), _) => {
                self.superstep = restore.as_ref().map_or(0, |restore| restore.id.superstep);
                Event::Restored(Position { superstep: self.superstep, ..Position::default() })
            }
            (Task::Snapshot, _) => Event::SnapshotTaken(own(rank)),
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

    fn next_upload(&mut self, rank: usize) -> Option<Upload<Team>> {
        match self.members[rank].poll_upload(self.now, self.plan.attempt) {
            Next::Run(upload) => Some(upload),
            _ => None,
        }
    }

    fn uploaded_checkpoint(&mut self, rank: usize) -> Option<CheckpointId> {
        match self.next_upload(rank)? {
            Upload::Snapshot { id, .. } => Some(id),
            Upload::Graph { .. } => None,
        }
    }

    /// The store takes far longer than a rebuild would. The members are not told yet that the whole graph is there.
    fn save_graph(&mut self) {
        for rank in 0..2 {
            while let Some(Upload::Graph { path, partitions }) = self.next_upload(rank) {
                let partitions = partitions.into_iter().map(|(id, ())| id).collect();
                let file = SavedFile { path, partitions, bytes: 1 };
                Arc::make_mut(&mut self.plan).graph.push(file.clone());
                self.now += Duration::from_secs(1000);
                self.tell(rank, Event::GraphSaved(file));
            }
        }
    }

    /// Returns a team whose upload of the checkpoint of superstep 1 never ends.
    fn with_a_stuck_upload(has_spare_memory: bool) -> Team {
        let mut team = Team::start(has_spare_memory);
        team.save_graph();
        team.order(|orders| orders.is_graph_saved = true);
        team.run(1);
        assert_eq!(team.uploaded_checkpoint(0).map(|id| id.superstep), Some(1));
        team
    }

    /// The first member gives up the rebuild that follows the loss of the second. Returns what it reports.
    fn fail_rebuild(&mut self, trouble: Trouble) -> Option<Trouble> {
        assert!(matches!(self.run_until(is_loading), Some(Task::Build(_))));
        self.tell(0, Event::GaveUp(trouble));
        let reported = self.members[0].progress().trouble.clone();
        self.begin();
        reported
    }
}

const OUT_OF_MEMORY: Trouble = Trouble::OutOfMemory(Footprint::in_memory(1, 1));

#[test]
fn the_last_upload_waits_for_the_output_unless_it_is_hurried() {
    let mut team = Team::start(true);
    team.save_graph();
    team.order(|orders| orders.is_graph_saved = true);
    let position = Position { superstep: 1, finished: true, ..Position::default() };
    (0..2).for_each(|rank| team.tell(rank, Event::Stepped { position, is_unanimous: true }));
    assert!(team.run_until(|task| matches!(task, Task::Write)).is_some());
    assert_eq!(team.uploaded_checkpoint(0), None);
    team.order(|orders| orders.hurries_upload = true);
    assert_eq!([0, 1].map(|rank| team.uploaded_checkpoint(rank).map(|id| id.superstep)), [Some(1); 2]);
}

#[test]
fn a_checkpoint_goes_to_the_store_before_the_rest_of_the_graph() {
    let mut team = Team::start(true);
    assert!(matches!(team.next_upload(0), Some(Upload::Graph { .. })));
    let ends_file = |team: &Team, seconds| {
        team.members[0].ends_graph_file(team.now + Duration::from_secs(seconds), team.plan.attempt)
    };
    assert!(!ends_file(&team, 100));
    team.run(1);
    assert!(ends_file(&team, 1));
    assert!([0, 1].iter().all(|&rank| matches!(team.next_upload(rank), Some(Upload::Snapshot { .. }))));
}

#[test]
fn each_attempt_that_finds_the_graph_unsaved_writes_smaller_files_even_on_a_spare() {
    let mut team = Team::start(true);
    for expected in [4, 2, 1, 1] {
        for rank in 0..2 {
            let upload = team.next_upload(rank);
            assert!(matches!(upload, Some(Upload::Graph { partitions, .. }) if partitions.len() == expected));
        }
        team.lose(1);
        team.run_until(is_superstep);
    }
}

#[test]
fn partitions_that_the_store_has_are_not_saved_again_ahead_of_a_checkpoint_after_a_rebuild() {
    let mut team = Team::with_a_stuck_upload(true);
    team.lose(1);
    assert!(matches!(team.run_until(is_loading), Some(Task::Build(_))));
    team.run_until(is_superstep);
    team.run(1);
    assert_eq!(team.uploaded_checkpoint(1).map(|id| id.superstep), Some(2));
}

#[test]
fn without_spare_memory_a_loss_during_a_checkpoint_goes_back_to_the_one_before() {
    let mut team = Team::with_a_stuck_upload(false);
    team.run(2);
    team.step();
    team.run_until(|task| matches!(task, Task::Copy { .. }));
    team.lose(1);
    team.run_until(is_superstep);
    assert_eq!(team.superstep, 3);
}

#[test]
fn without_spare_memory_or_scratch_the_next_checkpoint_waits_for_the_upload() {
    let mut team = Team::with_a_stuck_upload(false);
    team.has_scratch = false;
    team.run(4);
    assert_eq!(team.members[0].progress().peer_checkpoint, Some(2));
    team.order(|orders| orders.complete = Some(CheckpointId { attempt: Attempt(1), superstep: 1 }));
    team.run(1);
    assert_eq!(team.members[0].progress().peer_checkpoint, Some(6));
}

#[test]
fn a_second_loss_during_a_rebuild_resumes_from_the_same_checkpoint() {
    let mut team = Team::start(true);
    team.run(3);
    team.lose(1);
    team.run_until(is_loading);
    team.lose(0);
    team.run_until(is_superstep);
    assert_eq!(team.superstep, 3);
}

#[test]
fn after_a_rebuild_that_was_chosen_for_its_speed_has_failed_the_saved_graph_is_read() {
    for trouble in [Trouble::Fatal("the input is gone".into()), OUT_OF_MEMORY] {
        let mut team = Team::with_a_stuck_upload(true);
        team.lose(1);
        assert!(matches!(team.fail_rebuild(trouble), Some(Trouble::RebuildFailed(_))));
        assert!(matches!(team.run_until(is_loading), Some(Task::ReadGraph { .. })));
    }
}

#[test]
fn a_rebuild_that_does_not_fit_beside_the_graph_is_tried_once_more_as_the_first_load_was() {
    let mut team = Team::start(true);
    team.run(3);
    team.lose(1);
    assert!(matches!(team.fail_rebuild(OUT_OF_MEMORY), Some(Trouble::RebuildFailed(_))));
    assert!(matches!(
        team.run_until(|task| is_loading(task) || matches!(task, Task::Spill(_))),
        Some(Task::Spill(_))
    ));
    let Some(Task::Build(all)) = team.run_until(is_loading) else { panic!("the members build") };
    assert_eq!([&all[0].missing, &all[1].missing], [&own(0), &own(1)]);
    assert_eq!(team.fail_rebuild(OUT_OF_MEMORY), Some(OUT_OF_MEMORY));
    team.run_until(is_superstep);
    assert_eq!(team.superstep, 3);
}

#[test]
fn a_rebuild_that_has_run_out_of_memory_deals_the_input_as_the_first_load_did() {
    let mut team = Team::start(true);
    team.run(3);
    team.lose(1);
    let spooled = |team: &mut Team| match team.run_until(is_loading) {
        Some(Task::Build(all)) => Vec::from_iter(all.iter().flat_map(|it| it.spooled.clone())),
        _ => panic!("the members build"),
    };
    assert_eq!(spooled(&mut team), [0, 1]);
    team.tell(0, Event::GaveUp(OUT_OF_MEMORY));
    team.begin();
    assert_eq!(spooled(&mut team), [0; 0]);
}

#[test]
fn an_input_that_the_rebuild_cannot_do_without_is_fatal_at_once() {
    let (mut team, gone) = (Team::start(true), Trouble::Fatal("the input is gone".into()));
    team.run(1);
    team.lose(1);
    assert_eq!(team.fail_rebuild(gone.clone()), Some(gone));
}

#[test]
fn members_that_have_no_room_for_a_leavers_state_stop_only_once_the_store_has_it() {
    let mut team = Team::with_a_stuck_upload(true);
    team.has_room_for_copies = false;
    team.order(|orders| orders.stop = Some(Stop { id: 7, is_leaving: false }));
    team.run(1);
    let stopped_at =
        |team: &Team| team.members.each_ref().map(|it| it.progress().stopped.map(|it| it.superstep));
    assert_eq!(stopped_at(&team), [None; 2]);
    let uploaded = team.uploaded_checkpoint(1);
    assert_eq!(uploaded.map(|id| id.superstep), Some(2));
    team.order(|orders| orders.complete = uploaded);
    team.run_until(is_superstep);
    assert_eq!(stopped_at(&team), [Some(2); 2]);
}

#[test]
fn the_members_of_a_move_ask_for_donors_and_keep_their_part_if_they_lack_some_of_the_newest_checkpoint() {
    let mut team = Team::start(true);
    team.run(2);
    team.step();
    team.run_until(|task| matches!(task, Task::Copy { .. }));
    Arc::make_mut(&mut team.plan).may_ask_for_donors = true;
    team.lose(1);
    assert!(team.run_until(is_superstep).is_none(), "they have gone back to superstep {}", team.superstep);
    let words =
        team.members.each_ref().map(|it| (it.progress().wants_donors, it.progress().resumed_superstep));
    assert_eq!(words, [(true, None); 2]);
    team.begin();
    let Some(Task::Exchange(inventory)) = team.run_until(|task| matches!(task, Task::Exchange(_))) else {
        panic!("the members exchange inventories")
    };
    assert_eq!(inventory.states.last(), Some(&(CheckpointId { attempt: Attempt(1), superstep: 3 }, own(0))));
}

#[test]
fn the_members_of_a_move_need_no_donors_if_they_have_all_of_the_newest_checkpoint() {
    let mut team = Team::start(true);
    team.run(2);
    Arc::make_mut(&mut team.plan).may_ask_for_donors = true;
    team.lose(1);
    assert!(team.run_until(is_superstep).is_some());
    assert_eq!(team.members[0].progress().resumed_superstep, Some(2));
}

#[test]
fn copies_of_the_graph_give_way_to_a_checkpoint_that_has_no_room() {
    let graph_copies_after = |has_room_for_copies| {
        let mut team = Team::with_shuffle(true, Duration::ZERO);
        team.run(1);
        team.has_room_for_copies = has_room_for_copies;
        team.run(1);
        team.begin();
        let Some(Task::Exchange(inventory)) = team.run_until(|task| matches!(task, Task::Exchange(_))) else {
            panic!("the members exchange inventories")
        };
        inventory.graph_copies
    };
    assert_eq!([true, false].map(graph_copies_after), [own(1), Vec::new()]);
}

#[test]
fn a_complete_checkpoint_outlasts_an_attempt_that_resumes_from_a_newer_one_without_copies() {
    let mut team = Team::start(true);
    team.run(2);
    team.has_room_for_copies = false;
    team.run(1);
    team.begin();
    team.run_until(is_superstep);
    assert_eq!(team.superstep, 3);
    team.run(1);
    team.has_room_for_copies = true;
    team.lose(1);
    team.run_until(is_superstep);
    assert_eq!(team.superstep, 2);
}

fn graph_file(upload: Option<Upload<Team>>) -> SavedFile {
    let Some(Upload::Graph { path, partitions }) = upload else { panic!("the graph is not being saved") };
    SavedFile { path, partitions: partitions.into_iter().map(|(id, ())| id).collect(), bytes: 1 }
}

#[test]
fn a_graph_file_that_the_store_has_lost_is_saved_again_once_under_another_name() {
    let mut team = Team::start(true);
    let lost = graph_file(team.next_upload(0));
    team.tell(0, Event::GraphSaved(lost.clone()));
    assert!(team.next_upload(0).is_none());
    team.order(|orders| orders.lost_graph_file = Some(lost.path_hash()));
    let again = graph_file(team.next_upload(0));
    assert!(again.partitions == lost.partitions && again.path != lost.path);
    team.tell(0, Event::GraphSaved(again.clone()));
    team.order(|_| {});
    assert!(team.next_upload(0).is_none());
    assert_eq!(team.members[0].take_report().graph, [again]);
}

#[test]
fn attempts_that_have_one_number_and_different_authors_write_no_file_in_common() {
    let [first, second] = [1, 2].map(|author| {
        let mut team = Team::start(true);
        Arc::make_mut(&mut team.plan).author = CoordinatorId(author);
        team.members[0] = Member::new(team.job.clone());
        team.lose(1);
        team.run_until(is_superstep);
        team.save_graph();
        team.order(|orders| orders.is_graph_saved = true);
        team.run(1);
        let Some(Upload::Snapshot { path, .. }) = team.next_upload(0) else {
            panic!("no checkpoint is saved")
        };
        [team.plan.graph[0].path.clone(), path]
    });
    assert!(first[0] != second[0] && first[1] != second[1], "{first:?}, {second:?}");
}

#[test]
fn a_checkpoint_that_a_loss_has_left_without_copies_outlasts_a_newer_one_that_has_never_had_them() {
    let mut team = Team::start(true);
    team.run(2);
    team.has_room_for_copies = false;
    team.run(1);
    team.begin();
    team.run_until(is_superstep);
    team.members[0].shed_scratch(team.plan.attempt, |_| false, |()| true);
    team.begin();
    team.run_until(is_superstep);
    assert_eq!(team.superstep, 3);
    team.has_room_for_copies = true;
    team.lose(0);
    team.run_until(is_superstep);
    assert_eq!(team.superstep, 2);
}

#[test]
fn a_member_that_lets_go_of_copies_says_so_at_once() {
    let mut team = Team::start(true);
    team.run(2);
    team.members[0].take_report();
    team.members[0].shed_scratch(team.plan.attempt, |_| false, |()| true);
    assert!(team.members[0].is_report_urgent());
    assert_eq!(team.members[0].progress().shed_checkpoint, Some(2));

    team.begin();
    team.run_until(|task| matches!(task, Task::Exchange(_)));
    team.members[1].shed_copies(team.plan.attempt);
    team.begin();
    team.run_until(|task| matches!(task, Task::Plan { .. }));
    assert_eq!(team.members[1].progress().shed_checkpoint, None);
    team.members[1].shed_copies(team.plan.attempt);
    assert_eq!(team.members[1].progress().shed_checkpoint, Some(2));
}

#[test]
fn a_checkpoint_that_the_store_refuses_gives_way_to_the_newest_unless_a_member_is_getting_through() {
    let uploaded_after_outage = |refused: usize| {
        let mut team = Team::with_a_stuck_upload(true);
        for member in &mut team.members[..refused] {
            let mut retry = member.begin_retry(team.now, Need::Background);
            member.handle_outage(team.now + Duration::from_secs(3), team.plan.attempt, &mut retry, "down");
        }
        team.run(3);
        [0, 1].map(|rank| team.uploaded_checkpoint(rank).map(|id| id.superstep))
    };
    assert_eq!([2, 1].map(uploaded_after_outage), [[Some(4); 2], [Some(1); 2]]);
}

#[test]
fn a_try_that_writes_steadily_shows_no_outage_unless_many_have_come_as_far_and_failed() {
    let mut team = Team::with_a_stuck_upload(true);
    let (attempt, mut now, member) = (team.plan.attempt, team.now, &mut team.members[0]);
    let mut retry = member.begin_retry(now, Need::Background);
    // A try writes a byte in each second, and then fails. This gives whether it showed an outage just before that.
    let mut fails_after = |seconds: u64| {
        for bytes in 0..=seconds {
            now += Duration::from_secs(1);
            member.handle_headway(now, attempt, &mut retry, bytes);
        }
        let is_shown = member.progress().cannot_save.is_some();
        member.handle_outage(now, attempt, &mut retry, "full");
        assert!(member.progress().cannot_save.is_some());
        is_shown
    };
    fails_after(100);
    assert!((0..50).all(|_| fails_after(1)));
    assert!(!fails_after(10));
    assert!((0..20).any(|_| fails_after(100)));
    assert!(fails_after(100));
    assert!(!fails_after(101));
}

#[test]
fn without_spare_memory_or_scratch_a_move_takes_no_third_snapshot() {
    let mut team = Team::with_a_stuck_upload(false);
    team.has_scratch = false;
    team.run(2);
    team.order(|orders| orders.stop = Some(Stop { id: 7, is_leaving: false }));
    team.run(1);
    assert_eq!(team.members[0].progress().stopped, None);
    team.order(|orders| orders.complete = Some(CheckpointId { attempt: Attempt(1), superstep: 1 }));
    team.run(1);
    assert_eq!(team.members[0].progress().stopped.map(|it| it.superstep), Some(5));
}

#[test]
fn every_member_of_a_rebuild_names_the_one_that_has_missed_the_saved_graph() {
    let mut team = Team::start(true);
    team.save_graph();
    team.lose(1);
    team.fail_rebuild(OUT_OF_MEMORY);
    assert!(matches!(team.run_until(is_loading), Some(Task::ReadGraph { .. })));
    assert!(team.run_until(|task| matches!(task, Task::Build(_))).is_some());
    assert_eq!(team.members.each_ref().map(|it| it.progress().graph_missed_by), [Some(Rank(1)); 2]);
    team.begin();
    team.run_until(is_loading);
    assert_eq!(team.members.each_ref().map(|it| it.progress().graph_missed_by), [None; 2]);
}
