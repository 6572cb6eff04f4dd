//! A search for communities that is broken off goes on from its finished steps, and comes to the same ids.

use lockstep_protocol::Attempt;
use parking_lot::Mutex;

use super::*;
use crate::fragments::Fragments;
use crate::member::fixture;

const MEMBERS: u32 = 16;
const HOMES: u32 = 64;

/// The renumbering, and a hash of all edges under its ids.
type Answer = (Renumbering, u64);

/// Each member is a machine, and is known by its rank in the first attempt.
struct Job<'a> {
    splits: &'a [Chunk],
    members: Vec<(u32, Fragments, Finished)>,
    attempt: u32,
    is_caching: bool,
    /// The first member is refused this request for memory, counted from its attempt's start.
    refused_request: Option<u64>,
    /// For each step of the last attempt, its records, and how many requests that member had made at its end.
    steps: Mutex<Vec<(u64, u64)>>,
}

impl Job<'_> {
    fn new(splits: &[Chunk]) -> Job<'_> {
        let members = (0..MEMBERS).map(|it| (it, Fragments::new(std::env::temp_dir()), Finished::default()));
        let steps = Mutex::default();
        Job { splits, members: members.collect(), attempt: 0, is_caching: true, refused_request: None, steps }
    }

    /// The survivors share what a lost member had.
    fn owner_of(&self, item: usize) -> Rank {
        let first = self.members.iter().position(|it| it.0 == item as u32 % MEMBERS);
        Rank(first.unwrap_or(item / MEMBERS as usize % self.members.len()) as u32)
    }

    /// Runs an attempt until the members have sent each other `most_bytes`, and returns how many they have.
    fn run(&mut self, most_bytes: u64) -> (u64, Option<Answer>) {
        self.attempt += 1;
        self.steps.lock().clear();
        let owners = Vec::from_iter((0..HOMES as usize).map(|home| self.owner_of(home)));
        let (machines, sent) = (Vec::from_iter(self.members.iter().map(|it| it.0)), AtomicU64::new(0));
        let answers =
            fixture::attempt(Attempt(self.attempt), (&machines, &owners), |assignment, budget, all| {
                let (mesh, is_caching) = (&assignment.mesh, self.is_caching);
                let (_, fragments, finished) = &self.members[mesh.rank().index()];
                let keeping = Some(Keeping { assignment, budget, fragments, input: 1, finished, is_caching });
                let (requests, is_first) = (AtomicU64::new(0), mesh.rank() == Rank(0));
                let has_room =
                    |_| !is_first || self.refused_request != Some(requests.fetch_add(1, Ordering::Relaxed));
                let on_step = |records| {
                    if is_first {
                        self.steps.lock().push((records, requests.load(Ordering::Relaxed)));
                    }
                    let bytes = all.iter().map(|it| it.mesh.sent_bytes()).sum();
                    sent.fetch_max(bytes, Ordering::Relaxed);
                    if bytes > most_bytes {
                        all.iter().for_each(|it| it.mesh.interrupt().raise());
                    }
                };
                let own =
                    Vec::from_iter((0..self.splits.len()).filter(|&it| self.owner_of(it) == mesh.rank()));
                let share = Share { splits: &own, replay: &|split, take| take(&self.splits[split]) };
                let all_to_all = AllToAll::new(mesh, &owners, &has_room, &on_step);
                let search =
                    || find(&all_to_all, Original { keeping, ..original(share, self.splits) }, Communities);
                rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| {
                    let expected =
                        self.refused_request.map_or(Stop::Failed(Error::Interrupted), |_| Stop::NoRoom);
                    let found = search().map_err(|stop| assert_eq!(stop, expected)).ok()?;
                    Some((found.renumbering, digest_of_edges(found.share.as_share())))
                })
            });
        let answer = answers.into_iter().reduce(|a, b| Some((a?.0, a?.1.wrapping_add(b?.1))));
        (sent.into_inner(), answer.flatten())
    }
}

fn digest_of_edges(share: Share) -> u64 {
    let mut digest = 0u64;
    for &split in share.splits {
        let mut add = |chunk: &Chunk| {
            digest = edges_of(chunk).map(|it| hash(hash(it.0, 1), it.1)).fold(digest, u64::wrapping_add);
            Ok(())
        };
        (share.replay)(split, &mut add).unwrap();
    }
    digest
}

fn in_splits(edges: Edges) -> Vec<Chunk> {
    edges.chunks(edges.len().div_ceil(HOMES as usize)).map(chunk_of).collect()
}

/// Returns the percentage of the whole search's bytes that is sent twice, if one member is lost after each of some `percentages` of it.
fn repeated_after<const N: usize>(percentages: [u64; N]) -> [u64; N] {
    let splits = in_splits(scrambled(crawl(20_000)));
    let (whole, expected) = Job::new(&splits).run(u64::MAX);
    percentages.map(|percent| {
        let mut job = Job::new(&splits);
        let (before, _) = job.run(whole * percent / 100);
        job.members.remove(3);
        let (after, answer) = job.run(u64::MAX);
        assert!(answer.is_some() && answer == expected, "after {percent}%");
        (before + after).saturating_sub(whole) * 100 / whole
    })
}

#[test]
fn a_loss_halfway_through_the_search_repeats_under_a_quarter_of_it() {
    // The links have just been sampled, the labels are final, and the sections have been numbered.
    let [early, halfway, late] = repeated_after([20, 50, 97]);
    assert!(early <= 15 && halfway <= 25 && late <= 40, "{early}%, {halfway}% and {late}%");
}

/// See journal/bugs/one-loss-renumbers-the-whole-graph-again.md.
#[test]
#[should_panic(expected = "the move has begun again")]
fn a_loss_late_in_the_move_repeats_under_a_quarter_of_the_search() {
    assert!(repeated_after([78])[0] <= 25, "the move has begun again");
}

#[test]
fn any_series_of_losses_and_evictions_leaves_the_ids_as_they_are() {
    let edges = scrambled(with_depot(crawl(6000)));
    for (seed, splits) in
        [in_splits(edges.clone()), in_splits(shuffled(edges))].iter().cycle().take(8).enumerate()
    {
        let mut random = fastrand::Rng::with_seed(seed as u64);
        let (whole, expected) = Job::new(splits).run(u64::MAX);
        let mut job = Job::new(splits);
        for spare in MEMBERS..MEMBERS + 3 {
            job.is_caching = random.u32(..4) > 0;
            let (_, answer) = job.run(random.u64(whole / 4..whole * 5 / 4));
            assert!(answer.is_none() || answer == expected, "seed {seed}");
            for _ in 0..random.u32(..3) {
                job.members.remove(random.usize(..job.members.len()));
            }
            match random.u32(..4) {
                0 => _ = job.members[0].1.clear(),
                1 => job.members[0].2.clear(),
                2 => {
                    job.members.insert(0, (spare, Fragments::new(std::env::temp_dir()), Finished::default()))
                }
                _ => {}
            }
        }
        assert_eq!(job.run(u64::MAX).1, expected, "seed {seed}");
    }
}

/// A step's last request is for a frame, which most often arrives after the member has told the others that it had room.
#[test]
fn a_step_whose_last_frame_found_no_room_is_not_kept() {
    let splits = in_splits(scrambled(crawl(6000)));
    let mut whole = Job::new(&splits);
    let (_, expected) = whole.run(u64::MAX);
    let mut steps = whole.steps.into_inner();
    steps.sort_by_key(|&(records, _)| std::cmp::Reverse(records));
    for &(_, requests) in &steps[..6] {
        let mut job = Job { refused_request: Some(requests - 1), ..Job::new(&splits) };
        job.run(u64::MAX);
        job.refused_request = None;
        assert_eq!(job.run(u64::MAX).1, expected, "request {requests}");
    }
}
