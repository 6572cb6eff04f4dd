//! Times the steps of the search for communities. `H` is the number of homes, and `E` the logarithm of the edges.
use std::sync::Mutex;
use std::time::Duration;

use lockstep_engine::Pager;
use lockstep_graph::Chunk;
use lockstep_net::Mesh;
use lockstep_protocol::{Exchange, Rank};
use rustix::time::{ClockId, clock_gettime};
use tracing::{Event, Metadata, span};

use super::*;
use crate::all_to_all::{draw, hash};

fn var(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}
fn cpu(id: ClockId) -> f64 {
    let t = clock_gettime(id);
    t.tv_sec as f64 + t.tv_nsec as f64 * 1e-9
}
static STEPS: Mutex<Vec<f64>> = Mutex::new(Vec::new());
struct Steps;
impl tracing::Subscriber for Steps {
    fn enabled(&self, m: &Metadata) -> bool {
        m.target() == "lockstep_timing" && m.fields().field("records_sent").is_some()
    }
    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn event(&self, _: &Event) {
        if FIRST.get() {
            STEPS.lock().unwrap().push(cpu(ClockId::ProcessCPUTime))
        }
    }
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
thread_local!(static FIRST: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });

fn graph(edges: u64) -> Vec<Vec<Chunk>> {
    let pages = edges / 16;
    let (mut splits, mut split, mut chunk) = (vec![], vec![], Chunk::default());
    for nth in 0..pages {
        let page = nth.wrapping_mul(0x9e37_79b9_7f4a_7c15) % pages;
        let size = 16 << draw(page >> 10, 1, 7);
        if draw(page, 2, 4) == 0 {
            continue;
        }
        for link in 0..1 + draw(page, 3, 42) {
            let r = |salt| hash(page << 8 | link, salt);
            let target = match r(4) % 10 {
                0 => r(5) % pages,
                1 => (r(5) % (1 + (pages >> (r(6) % 20)))).wrapping_mul(0x1234567) % pages,
                _ => page / size * size + r(5) % (1 + r(6) % size),
            };
            chunk.sources.push(hash(page, 77));
            chunk.targets.push(hash(target, 77));
            if chunk.sources.len() == 8192 {
                split.push(std::mem::take(&mut chunk));
            }
            if split.len() == 4 {
                splits.push(std::mem::take(&mut split));
            }
        }
    }
    splits
}

fn on_members(owners: &[Rank], readers: usize, edges: u64, work: impl Fn(&AllToAll, Original) + Sync) {
    let splits = graph(edges);
    let edges = splits.len() as u64 * 4 * 8192;
    let members = owners.iter().max().unwrap().index() + 1;
    let meshes = Mesh::on_loopback(members, Exchange::Direct, Duration::from_secs(600)).unwrap();
    tracing::subscriber::set_global_default(Steps).unwrap();
    STEPS.lock().unwrap().push(cpu(ClockId::ProcessCPUTime));
    crate::memory::reusing_freed_memory(|| {
        std::thread::scope(|scope| {
            for mesh in &meshes {
                let (splits, work) = (&splits, &work);
                scope.spawn(move || {
                    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| {
                        FIRST.set(mesh.rank() == Rank(0));
                        let own = Vec::from_iter(
                            (mesh.rank().index()..splits.len())
                                .step_by(readers)
                                .filter(|_| mesh.rank().index() < readers),
                        );
                        let pager = Pager::new(std::env::temp_dir());
                        pager.allow(1 << 40).unwrap();
                        let all =
                            AllToAll::new(mesh, owners, &|_| true, &drop).paged_by(Some(&pager), 256 << 10);
                        let share = Share {
                            splits: &own,
                            replay: &|split, take| splits[split].iter().try_for_each(|it| take(it)),
                        };
                        work(
                            &all,
                            Original { share, release: &drop, edges, has_weights: false, stride: 1024 },
                        );
                    })
                });
            }
        })
    });
}

fn peak() -> String {
    std::fs::read_to_string("/proc/self/status")
        .unwrap()
        .lines()
        .find(|it| it.starts_with("VmHWM"))
        .unwrap()
        .split_whitespace()
        .nth(1)
        .map(|it| (it.parse::<u64>().unwrap() >> 10).to_string())
        .unwrap()
}

#[test]
#[ignore]
fn whole() {
    let (homes, edges) = (var("H", 1024), 1 << var("E", 26));
    let owners = Vec::from_iter((0..homes).map(|it| Rank((it * 2 / homes) as u32)));
    let id = Mutex::new(0);
    on_members(&owners, 2, edges, |all, original| {
        *id.lock().unwrap() = find(all, original).unwrap().renumbering.0
    });
    let t = STEPS.lock().unwrap().clone();
    let n = t.len() - 1;
    let ns = |a: usize, b: usize| (t[b] - t[a]) * 1e9 / edges as f64;
    println!(
        "\nR H={homes} pop {:.1} sample {:.1} subscribe {:.1} enrol {:.1} ballots {:.1} sweeps({}) {:.1} answer {:.1} move {:.1} number {:.1} settle {:.1} ALL {:.1} peak {} id {:x}",
        ns(0, 2),
        ns(2, 3),
        ns(3, 4),
        ns(4, 5),
        ns(5, 6),
        (n - 15) as f64 / 16.0,
        ns(6, n - 8),
        ns(n - 8, n - 7),
        ns(n - 7, n - 6),
        ns(n - 6, n - 5),
        ns(n - 5, n),
        ns(0, n),
        peak(),
        *id.lock().unwrap()
    );
}

/// One sender with 16,384 homes to send to, and 64 edges for each pair.
#[test]
#[ignore]
fn wide() {
    let edges = 1u64 << var("E", 26);
    let own = edges / 16384 / 64;
    let owners = Vec::from_iter((0..16384).map(|it| Rank(u32::from(it >= own))));
    on_members(&owners, 1, edges, |all, original| {
        let (whole, share) = (16384 * 16384 * 64, original.share);
        let fingerprints = Fingerprints::new(all, whole);
        let (popular, sampled) = Popular::find(all, fingerprints, share, original.edges).unwrap();
        let now = || cpu(ClockId::ThreadCPUTime) * 1e9 / edges as f64;
        let a = now();
        let runs =
            links::sample(all, fingerprints, (share, links::count_lots(all, whole)), &popular).unwrap();
        let b = now();
        let voters = all
            .map(runs.into_iter().zip(&sampled), |(runs, sampled)| {
                links::choose(all, fingerprints, runs, sampled).map(|it| (it.first_labels, it.queries))
            })
            .unwrap();
        let c = now();
        moving::run(all, fingerprints, (share, links::count_lots(all, whole)), &drop, &popular, voters)
            .unwrap();
        if FIRST.get() {
            println!("\nR wide sample {:.1} move {:.1}", b - a, now() - c);
        }
    });
}
