//! One crawl has one answer, however its pages are named, its rows are ordered and its load is disturbed.

use std::collections::BTreeMap;

use lockstep_protocol::{JobState, JobStatus};

use self::Order::{Fetch, Shuffled, Sorted};
use crate::support::Storage::Folder;
use crate::support::graphs::{self, scramble};
use crate::support::network_rig::{FAILURE_TIMEOUT, NetworkRig, Target};
use crate::support::side_by_side;

const PAGES: u64 = 40_000;
const ITERATIONS: usize = 100;
/// With this damping, an edge that is lost or misplaced still shows at the end.
const DAMPING: f64 = 0.99;

/// How pages are named, and the options that a job needs for that.
type Ids = (fn(u64) -> String, &'static str);

const ORDERED: Ids = (|page| page.to_string(), "");
const HASHED: Ids = (|page| scramble(page).to_string(), "");
const STRINGS: Ids = (|page| format!("page-{:x}", scramble(page)), "--ids string --no-header");

#[derive(Clone, Copy, Debug)]
enum Order {
    Sorted,
    Fetch,
    Shuffled,
}

const AMPLE: &str = "";
/// This is a few MiB more than a worker needs for any job.
const TIGHT: &str = "--memory 56M";

/// Tells whether the load has come to the stage in which a worker is lost.
type Stage = fn(&JobStatus) -> bool;

const READING: Stage = |status| status.input_bytes_read > 0;
const SURVEYING: Stage = |status| status.phases.survey > 0.0;
const SAMPLING: Stage = |status| status.phases.regions > 0.0;
const PROPAGATING: Stage = |status| status.phases.regions > 0.0 && status.loaded_fraction > 0.49;
const NUMBERING: Stage = |status| status.phases.regions > 0.0 && status.loaded_fraction > 0.6;
const SHUFFLING: Stage = |status| status.phases.shuffle > 0.0;
const BUILDING: Stage = |status| status.phases.build > 0.0;

fn rows((name, _): Ids, order: Order) -> String {
    let (mut edges, mut random) = (graphs::crawl(PAGES).0, fastrand::Rng::with_seed(1));
    match order {
        Sorted => {}
        Fetch => edges.sort_by_key(|&(source, _)| lockstep::split_mix(source)),
        Shuffled => random.shuffle(&mut edges),
    }
    edges.into_iter().map(|(source, target)| format!("{}\t{}\n", name(source), name(target))).collect()
}

/// Returns the rank of each page that is in an edge, by the power method.
fn ranks() -> BTreeMap<u64, f64> {
    let (edges, mut degrees) = (graphs::crawl(PAGES).0, vec![0.0; PAGES as usize]);
    edges.iter().for_each(|&(source, _)| degrees[source as usize] += 1.0);
    let mut pages =
        Vec::from_iter(edges.iter().flat_map(|&(source, target)| [source as usize, target as usize]));
    pages.sort_unstable();
    pages.dedup();
    let mut ranks = vec![1.0 / pages.len() as f64; PAGES as usize];
    for _ in 0..ITERATIONS {
        let dangling: f64 = pages.iter().filter(|&&page| degrees[page] == 0.0).map(|&page| ranks[page]).sum();
        let mut next = vec![(1.0 - DAMPING + DAMPING * dangling) / pages.len() as f64; PAGES as usize];
        for &(source, target) in &edges {
            next[target as usize] += DAMPING * ranks[source as usize] / degrees[source as usize];
        }
        ranks = next;
    }
    pages.into_iter().map(|page| (page as u64, ranks[page])).collect()
}

/// Any two of the ids, the order and the memory occur together in some case.
#[test]
fn one_crawl_has_one_answer_under_any_ids_order_and_memory_whenever_a_worker_is_lost() {
    let cases = [
        (ORDERED, Sorted, TIGHT, READING),
        (ORDERED, Fetch, AMPLE, BUILDING),
        (ORDERED, Shuffled, TIGHT, SHUFFLING),
        (HASHED, Sorted, AMPLE, SAMPLING),
        (HASHED, Fetch, TIGHT, PROPAGATING),
        (HASHED, Shuffled, AMPLE, NUMBERING),
        (STRINGS, Sorted, AMPLE, SURVEYING),
        (STRINGS, Fetch, AMPLE, SHUFFLING),
        (STRINGS, Shuffled, TIGHT, SAMPLING),
    ];
    let expected = ranks();
    side_by_side(cases, |(ids @ (name, ids_option), order, memory, has_come)| {
        let mut rig = NetworkRig::with_timeout(Folder, 0, FAILURE_TIMEOUT);
        ["w0", "w1", "w2", "w3"].into_iter().for_each(|worker| rig.launch_with(worker, memory));
        rig.await_workers(4);
        rig.put_edges(rows(ids, order));
        let program = format!("pagerank --iterations {ITERATIONS} --damping {DAMPING} {ids_option}");
        let mut job = rig.submit("job", (&program, ""), [3, 3], "--output-format tsv");
        let before = job.creep_until(|_| 4096, has_come);
        assert_eq!(before.state, JobState::Loading);
        rig.kill(&before.workers[1].name, Target::Both);
        let (report, case) = (job.finish(), format!("{} {order:?} {memory}", name(1)));
        assert!(report.attempt > before.attempt, "{case}");
        assert_eq!(report.phases.regions > 0.0, name(1) != "1", "{case}");

        let (output, mut found) = (rig.place.store("out"), BTreeMap::new());
        for part in output.list("").unwrap().iter().filter(|file| file.path.ends_with(".tsv")) {
            let text = String::from_utf8(output.get(&part.path).unwrap().into()).unwrap();
            let fields = text.lines().map(|line| line.split_once('\t').unwrap());
            found.extend(fields.filter_map(|(id, rank)| Some((id.to_owned(), rank.parse::<f64>().ok()?))));
        }
        assert_eq!(found.len(), expected.len(), "{case}");
        for (&page, rank) in &expected {
            assert!((found[&name(page)] - rank).abs() <= 1e-9 * rank, "{case}: page {page}");
        }
    });
}
