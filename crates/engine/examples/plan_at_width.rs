//! Times the plan of one machine's share of a graph that is far larger, and then the plan after the loss of another machine.
//!
//! ```text
//! cargo run --release -p lockstep-engine --example plan_at_width [MEMBERS_IN_A_ROW [COPIES [PARTITIONS_EACH]]]
//! ```
//!
//! The graph is so many copies of `web24`, which are cut as the main job's are. The members of the *near* row have real shares, so
//! their work as senders and relays is that of a wide job. The *far* row owns all other partitions, and has no edges. Its members
//! receive as many mirrors as an owner does, but for a hundred times as many partitions.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use lockstep_engine::{Intent, Mirroring, OwnGraph, PagedPartition, Pager, Plan, PlanRoom, Succession};
use lockstep_generate::Recipe;
use lockstep_graph::bytes::put_array;
use lockstep_graph::{Alone, Builder, Chunk, Packed, Partition, Partitioning};
use lockstep_net::Mesh;
use lockstep_protocol::{Attempt, PartitionId, Rank};
use rayon::prelude::*;

const SPAN: u64 = 1 << 24;
const PAGES_A_PARTITION: u64 = 256_000;
const TRIALS: usize = 3;

fn main() {
    lockstep_engine::decline_huge_pages();
    let argument = |nth, usual| std::env::args().nth(nth).map_or(usual, |word| word.parse().unwrap());
    let (row, copies, each) = (argument(1, 8), argument(2, 257), argument(3, 21));
    let count = (copies as u64 * SPAN).div_ceil(PAGES_A_PARTITION) as usize;
    let (partitioning, real) = (Arc::new(cut(count)), row * each + 1);
    let pagers = Vec::from_iter((0..2 * row).map(|_| Pager::new(std::env::temp_dir())));
    let near = |id: usize| id < row * each;
    let owner_of = |id: usize| Rank(if near(id) { id / each } else { row + id / each % row } as u32);
    let owners = Vec::from_iter((0..count).map(owner_of));
    let named = Vec::from_iter((0..copies as u64 * SPAN / 64).map(|_| AtomicU64::new(0)));
    let paged = |partition, owner: Rank| {
        Arc::new(PagedPartition::new(partition, &partitioning, &pagers[owner.index()]).unwrap())
    };
    // The last of the real partitions is the far row's at first, and is then adopted by the first member.
    let mut partitions: Vec<_> = (0..real)
        .into_par_iter()
        .map(|id| paged(build(id, copies, &partitioning, &named), owners[id]))
        .collect();
    partitions.par_extend((real..count).into_par_iter().map(|id| paged(senders(id, &named), owners[id])));
    drop(named);
    let mut later_owners = owners.clone();
    later_owners[real - 1] = Rank(0);

    for _ in 0..TRIALS {
        return_freed_pages();
        let link = |attempt| {
            let machines = (0..2 * row).map(|rank| (rank / row) as u32).collect();
            Mesh::on_loopback_as(machines, 2, Attempt(attempt), Duration::from_secs(600)).unwrap()
        };
        let (first, second) = (link(1), link(2));
        let member = |rank: usize| {
            let own = |owners: &[Rank]| {
                let ids = (0..count).filter(|&id| owners[id].index() == rank);
                Vec::from_iter(ids.map(|id| (PartitionId(id as u32), partitions[id].clone())))
            };
            let room = PlanRoom { pager: pagers[rank].clone(), working_bytes: 1 << 30, wave_rows: 1 << 26 };
            let (mesh, mut clock) = (&first[rank], Clock::start(rank, row));
            let intent = Intent { mirroring: Mirroring::Lasting, lumps_sinks_for: 50, input_digest: 0 };
            let plan =
                Plan::agree_for(mesh, partitioning.clone(), owners.clone(), own(&owners), intent, &room)
                    .unwrap();
            clock.lap("afresh");
            let (mesh, own) = (&second[rank], own(&later_owners));
            let kept = plan.keep().and_then(|kept| kept.fitted_to(&own));
            mesh.barrier().unwrap();
            clock.lap("keeping");
            let graph = OwnGraph { input_digest: 0, partitions: &own };
            let succession =
                Succession::agree(mesh, kept.as_ref(), graph, &later_owners, None).unwrap().unwrap();
            let plan = Plan::succeed(mesh, (&succession, kept), partitioning.clone(), own, true, &room);
            clock.lap("after a loss");
            mesh.barrier().unwrap();
            (plan.unwrap(), clock.laps)
        };
        std::thread::scope(|scope| {
            let run = |rank| {
                let name = if rank < row { "near" } else { "far" };
                let pool = rayon::ThreadPoolBuilder::new().num_threads(1).thread_name(move |_| name.into());
                let pool = pool.build().unwrap();
                scope.spawn(move || pool.install(|| member(rank)))
            };
            let threads = Vec::from_iter((0..2 * row).map(run));
            let ended = Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()));
            [0, 1, 2 * row - 1].iter().for_each(|&rank| println!("{}", ended[rank].1));
        });
    }
}

fn cut(count: usize) -> Partitioning {
    let mut bytes = vec![0];
    put_array(&mut bytes, &Vec::from_iter((1..count as u64).map(|nth| nth * PAGES_A_PARTITION)));
    put_array::<u64>(&mut bytes, &[]);
    put_array(&mut bytes, &vec![16 * PAGES_A_PARTITION; count]);
    put_array(&mut bytes, &vec![PAGES_A_PARTITION; count]);
    Partitioning::from_bytes(&bytes).unwrap()
}

/// Builds a real partition, and sets the bit of each of its targets in `named`.
fn build(id: usize, copies: usize, partitioning: &Partitioning, named: &[AtomicU64]) -> Partition {
    let recipe = Recipe::from_url(&format!("generated:web?scale=24&copies={copies}")).unwrap().unwrap();
    let (graph, lift, mut chunk) = (recipe.graph().unwrap(), recipe.lift().unwrap(), Chunk::default());
    for source in id as u64 * PAGES_A_PARTITION..(id as u64 + 1) * PAGES_A_PARTITION {
        let (copy, page) = lift.place_of(source);
        graph.edges(page..page + 1, |edge| {
            chunk.sources.push(source);
            chunk.targets.push(lift.target(copy, page, edge.target));
        });
    }
    chunk.targets.iter().for_each(|&id| _ = named[id as usize / 64].fetch_or(1 << (id % 64), Relaxed));
    Builder::default().build(partitioning, Alone::route(&chunk, partitioning).swap_remove(id)).unwrap()
}

/// Returns a partition without edges, in which three quarters of the `named` ids pass for senders.
fn senders(id: usize, named: &[AtomicU64]) -> Partition {
    let (words, mut ids) = (PAGES_A_PARTITION as usize / 64, Vec::new());
    for (nth, word) in named.iter().enumerate().skip(id * words).take(words) {
        let mut bits = word.load(Relaxed);
        while bits != 0 {
            ids.push(nth as u64 * 64 + u64::from(bits.trailing_zeros()));
            bits &= bits - 1;
        }
    }
    ids.retain(|id| id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 62 != 0);
    Partition { degrees: vec![1; ids.len()], senders: Packed::new(&ids), ..Partition::default() }
}

/// Leaves the allocator as an executor has it when a plan begins.
fn return_freed_pages() {
    #[cfg(target_env = "gnu")]
    // SAFETY: these only set the allocator's policy and release free pages, under its own locks.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, i32::MAX);
        libc::malloc_trim(0);
    }
}

struct Clock {
    began: Instant,
    /// These are this thread's milliseconds in user mode and in the kernel, and its page faults.
    used: [u64; 3],
    laps: String,
}

impl Clock {
    fn start(rank: usize, row: usize) -> Clock {
        let laps = format!("{} {rank}:", if rank < row { "near" } else { " far" });
        Clock { began: Instant::now(), used: Clock::used(), laps }
    }

    fn used() -> [u64; 3] {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let field = |nth| stat.split(' ').nth(nth).unwrap().parse::<u64>().unwrap();
        [10 * field(13), 10 * field(14), field(9)]
    }

    fn lap(&mut self, name: &str) {
        let (before, wall) = (self.used, self.began.elapsed().as_millis());
        (self.began, self.used) = (Instant::now(), Clock::used());
        let [user, kernel, faults] = std::array::from_fn(|nth| self.used[nth] - before[nth]);
        self.laps += &format!(" {name} {wall} ms ({user} user, {kernel} kernel, {} MB fresh);", faults / 244);
    }
}
