mod losses;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lockstep_engine::Pager;
use lockstep_graph::{Alone, Chunk, Sampler};
use lockstep_protocol::Exchange::{self, Direct, Relayed};
use lockstep_protocol::Rank;

use super::RenumberingMethod::{Communities, Regions};
use super::*;
use crate::all_to_all::{draw, hash};

const PARTITIONS: u32 = 24;
const SPLITS: usize = 10;

type Edges = Vec<(u64, u64)>;

/// One-way streets.
fn grid(side: u64) -> Edges {
    let across = (0..side * side).filter(|id| id % side > 0).map(|id| (id, id - 1));
    across.chain((side..side * side).map(|id| (id - side, id))).collect()
}

fn chain(length: u64) -> Edges {
    (1..length).map(|id| (id - 1, id)).collect()
}

/// Adds a vertex with an edge to every seventh, and one from every fifth.
fn with_depot(mut edges: Edges) -> Edges {
    let depot = edges.iter().map(|&(source, target)| source.max(target) + 1).max().unwrap();
    edges.extend((0..depot).step_by(7).map(|id| (depot, id)));
    edges.extend((0..depot).step_by(5).map(|id| (id, depot)));
    edges
}

/// Sites of 20 to 400 pages, one after another. Three pages in four have 24 links, of which 16 stay within the
/// site, 4 lead to any page, and 4 to one of two hubs.
fn crawl(pages: u64) -> Edges {
    let (mut edges, mut site) = (Edges::new(), 0..0);
    for page in 0..pages {
        if !site.contains(&page) {
            site = page..pages.min(page + 20 + draw(page, 1, 380));
        }
        let target = |link: u64| match link % 6 {
            0 => draw(page, 10 + link, pages),
            1 => draw(page, 10 + link, 2),
            _ => site.start + draw(page, 10 + link, 1 + draw(page, 40 + link, site.end - site.start)),
        };
        edges.extend((0..24).filter(|_| draw(page, 2, 4) > 0).map(|link| (page, target(link))));
    }
    edges
}

/// Each bit of an edge's two ends is drawn by itself, with the chances of Graph500.
fn kronecker(scale: u64, edges: u64) -> Edges {
    let add_bit = |(source, target): (u64, u64), chance: u64| {
        (2 * source + u64::from(chance >= 76), 2 * target + u64::from(matches!(chance, 57..76 | 95..)))
    };
    (0..edges).map(|edge| (0..scale).map(|bit| draw(edge, bit, 100)).fold((0, 0), add_bit)).collect()
}

fn shuffled(mut edges: Edges) -> Edges {
    fastrand::Rng::with_seed(1).shuffle(&mut edges);
    edges
}

fn scrambled(edges: Edges) -> Edges {
    edges.into_iter().map(|(source, target)| (hash(source, 77), hash(target, 77))).collect()
}

fn chunk_of(edges: &[(u64, u64)]) -> Chunk {
    let (sources, targets) = edges.iter().copied().unzip();
    Chunk { sources, targets, ..Chunk::default() }
}

/// A grid with a depot, a chain, islands of two, a loop, repeated edges, and vertices that are only listed.
fn mixture() -> Vec<Chunk> {
    let chain = chain(3000).into_iter().map(|(source, target)| (source + 100_000, target + 100_000));
    let islands = (100_000..101_000).map(|island| (2 * island, 2 * island + 1));
    let edges = with_depot(grid(100)).into_iter().chain(chain).chain(islands).chain([
        (7, 7),
        (300_000, 300_000),
        (1, 0),
    ]);
    let mut splits = splits_of(&scrambled(edges.collect()));
    splits[3].vertices = vec![0, u64::MAX, 0, hash(5, 77)];
    splits
}

fn splits_of(edges: &[(u64, u64)]) -> Vec<Chunk> {
    edges.chunks(edges.len().div_ceil(SPLITS)).map(chunk_of).collect()
}

#[derive(Clone, Copy)]
struct Cluster {
    members: usize,
    exchange: Exchange,
    threads: usize,
    method: RenumberingMethod,
}

const THREE: Cluster = Cluster { members: 3, exchange: Direct, threads: 1, method: Regions };
const THREE_FOR_COMMUNITIES: Cluster = Cluster { method: Communities, ..THREE };

#[derive(Debug, Default, PartialEq)]
struct Found {
    renumberings: BTreeSet<Renumbering>,
    /// The sources, targets and weights' bits under the new ids, sorted.
    edges: Vec<(u64, u64, u64)>,
    listed: BTreeSet<u64>,
    /// This is the method's own sample, sorted.
    sample: Edges,
    /// By new id.
    original_ids: Vec<u64>,
}

impl Cluster {
    /// Gives each member's result.
    fn run<T: Send>(self, splits: &[Chunk], member: impl Fn(&Mesh, Share) -> T + Sync) -> Vec<T> {
        let meshes = Mesh::on_loopback(self.members, self.exchange, Duration::from_secs(60)).unwrap();
        let run = |mesh: &Mesh| {
            let own: Vec<usize> = (mesh.rank().index()..splits.len()).step_by(self.members).collect();
            let pool = rayon::ThreadPoolBuilder::new().num_threads(self.threads).build().unwrap();
            pool.install(|| member(mesh, Share { splits: &own, replay: &|split, take| take(&splits[split]) }))
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = meshes.iter().map(|mesh| scope.spawn(move || run(mesh))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        })
    }

    fn owners(self) -> Vec<Rank> {
        (0..PARTITIONS).map(|partition| Rank(partition * 7 % self.members as u32)).collect()
    }

    /// Also returns how many steps that took.
    fn renumber(self, splits: &[Chunk]) -> (Found, u64) {
        let (owners, steps) = (self.owners(), AtomicU64::new(0));
        let count_step = |_| _ = steps.fetch_add(1, Ordering::Relaxed);
        let parts = self.run(splits, |mesh, share| {
            renumber(&AllToAll::new(mesh, &owners, &|_| true, &count_step), share, self.method, splits)
                .unwrap()
        });
        let (mut all, mut original_ids) = (Found::default(), BTreeMap::new());
        for (part, part_names) in parts {
            all.renumberings.extend(part.renumberings);
            all.edges.extend(part.edges);
            all.listed.extend(part.listed);
            all.sample.extend(part.sample);
            original_ids.extend(part_names);
        }
        all.edges.sort_unstable();
        all.sample.sort_unstable();
        all.original_ids = original_ids.into_values().flatten().collect();
        (all, steps.into_inner() / self.members as u64)
    }

    fn would_pay(self, edges: Edges) -> bool {
        self.would_pay_within(u64::MAX, u64::MAX, edges)
    }

    fn would_pay_within(self, supersteps: u64, memory_bytes: u64, edges: Edges) -> bool {
        let partitioning = Alone::cut(&chunk_of(&edges), 4, PARTITIONS, true);
        let answers = self.run(&splits_of(&edges), |mesh, share| {
            let mut sampler = Sampler::new(4, 0);
            let mut observe = |chunk: &Chunk| Ok(_ = sampler.observe(chunk));
            share.splits.iter().try_for_each(|&split| (share.replay)(split, &mut observe)).unwrap();
            let (regions, communities) = (self.method == Regions, self.method == Communities);
            let layout = Layout { both_ways: false, split_hubs: true, regions, communities };
            choose_method(mesh, layout, supersteps, memory_bytes, &partitioning, &sampler.finish(), share)
                .unwrap()
                == Some(self.method)
        });
        assert!(answers.iter().all(|&answer| answer == answers[0]));
        answers[0]
    }
}

fn edges_of(chunk: &Chunk) -> impl Iterator<Item = (u64, u64, u64)> {
    let weight = |nth: usize| chunk.weights.get(nth).map_or(0, |weight| weight.to_bits());
    (0..chunk.sources.len()).map(move |nth| (chunk.sources[nth], chunk.targets[nth], weight(nth)))
}

fn original<'a>(share: Share<'a>, all_splits: &[Chunk]) -> Original<'a, 'static> {
    let edges = all_splits.iter().map(|split| split.sources.len() as u64).sum();
    Original {
        share,
        release: &drop,
        edges,
        has_weights: !all_splits[0].weights.is_empty(),
        stride: 7,
        keeping: None,
    }
}

/// One member's part, with its names by the first id of their range.
fn renumber(
    all_to_all: &AllToAll,
    share: Share,
    method: RenumberingMethod,
    all_splits: &[Chunk],
) -> Result<(Found, BTreeMap<u64, Vec<u64>>), Stop> {
    let super::Found { renumbering, share, sample, send_names } =
        find(all_to_all, original(share, all_splits), method)?;
    let mut found = Found {
        renumberings: [renumbering].into(),
        sample: sample.unwrap_or_default().edges,
        ..Found::default()
    };
    for &split in &share.splits {
        (share.replay)(split, &mut |chunk| {
            found.edges.extend(edges_of(chunk));
            found.listed.extend(&chunk.vertices);
            Ok(())
        })?;
    }
    found.edges.sort_unstable();
    let partitioning = Alone::cut(&chunk_of(&chain(12_000)), 1, PARTITIONS, false);
    let original_ids =
        original_ids(all_to_all, renumbering, send_names(all_to_all, &partitioning)?)?.into_iter();
    Ok((
        found,
        original_ids
            .map(|(id, original_ids)| (partitioning.start_of(id), original_ids.by_vertex.iter().collect()))
            .collect(),
    ))
}

#[test]
fn every_vertex_gets_one_id_and_its_name_leads_back() {
    let cases = [(THREE, false), (THREE_FOR_COMMUNITIES, false), (THREE_FOR_COMMUNITIES, true)];
    for ((cluster, is_shuffled), has_weights) in cases.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut splits = mixture();
        for split in &mut splits {
            let mut edges = Vec::from_iter(edges_of(split).map(|(source, target, _)| (source, target)));
            // Repeats make the runs of one source long enough to count as together.
            edges =
                if is_shuffled { shuffled(edges) } else { edges.iter().flat_map(|&it| [it; 3]).collect() };
            let weights = (0..edges.len()).filter(|_| has_weights).map(|nth| nth as f64).collect();
            *split = Chunk { weights, vertices: split.vertices.clone(), ..chunk_of(&edges) };
        }
        let (found, _) = cluster.renumber(&splits);
        assert_eq!(found.original_ids.len(), 10_001 + 3000 + 2000 + 1 + 2);
        let name = |id: u64| found.original_ids[id as usize];
        let mut named =
            Vec::from_iter(found.edges.iter().map(|&(from, to, weight)| (name(from), name(to), weight)));
        let mut expected = Vec::from_iter(splits.iter().flat_map(edges_of));
        named.sort_unstable();
        expected.sort_unstable();
        assert!(named == expected, "shuffled: {is_shuffled}, with weights: {has_weights}");
        let listed = BTreeSet::from_iter(found.listed.iter().map(|&id| name(id)));
        assert_eq!(listed, splits[3].vertices.iter().copied().collect());
    }
}

#[test]
fn the_ids_do_not_depend_on_members_routes_threads_or_splits() {
    let mut splits = mixture();
    let (expected, _) = THREE.renumber(&splits);
    assert_eq!(expected.renumberings.len(), 1);
    for (members, exchange, threads) in [(1, Direct, 1), (2, Direct, 3), (11, Relayed, 2)] {
        assert!(
            Cluster { members, exchange, threads, ..THREE }.renumber(&splits).0 == expected,
            "{members} members"
        );
    }
    splits.reverse();
    assert_eq!(THREE.renumber(&splits).0.original_ids, expected.original_ids);
    splits.pop();
    assert_ne!(THREE.renumber(&splits).0.renumberings, expected.renumberings);
}

#[test]
fn communities_do_not_depend_on_members_routes_threads_or_the_order_of_edges() {
    let edges = scrambled(crawl(12_000));
    let splits = splits_of(&edges);
    let (expected, _) = THREE_FOR_COMMUNITIES.renumber(&splits);
    assert_eq!(expected.renumberings.len(), 1);
    for (members, exchange, threads) in [(1, Direct, 1), (2, Direct, 3), (11, Relayed, 2)] {
        let cluster = Cluster { members, exchange, threads, method: Communities };
        assert!(cluster.renumber(&splits).0 == expected, "{members} members");
    }
    assert!(expected.sample.len().abs_diff(edges.len() / 7) <= PARTITIONS as usize);
    assert!(THREE_FOR_COMMUNITIES.renumber(&splits_of(&shuffled(edges))).0 == expected);
}

/// A rebuild after a checkpoint has to find the same ids again, so a change that only saves time must keep these digests.
#[test]
fn communities_have_the_recorded_ids_with_few_homes_and_with_many() {
    let (edges, with_hub) = (scrambled(crawl(40_000)), scrambled(with_depot(crawl(12_000))));
    let cases =
        [(edges.clone(), 24, 1), (edges, 104, 2), (with_hub.clone(), 400, 3), (shuffled(with_hub), 60, 2)];
    let digests = cases.map(|(edges, homes, members)| {
        let splits = Vec::from_iter(edges.chunks(5000).map(chunk_of));
        let owners = Vec::from_iter((0..homes).map(|home| Rank(home * members / homes)));
        Cluster { members: members as usize, ..THREE_FOR_COMMUNITIES }.run(&splits, |mesh, share| {
            let all_to_all = AllToAll::new(mesh, &owners, &|_| true, &drop);
            find(&all_to_all, original(share, &splits), Communities).unwrap().renumbering.0
        })[0]
    });
    assert_eq!(
        digests,
        [3789568860562633271, 10086052320296348251, 13940809904117960836, 11061440389279367670]
    );
}

#[test]
fn communities_do_not_depend_on_what_goes_to_scratch() {
    let (splits, owners) = (splits_of(&scrambled(crawl(40_000))), THREE.owners());
    // Returns what each member has found, and whether all have used scratch.
    let renumber_with = |scratch: Option<(PathBuf, u64)>| {
        let found = THREE.run(&splits, |mesh, share| {
            let pager = scratch.clone().map(|(folder, allowance_bytes)| {
                let pager = Pager::new(folder);
                pager.allow(allowance_bytes).map(|()| pager).unwrap()
            });
            let all_to_all =
                AllToAll::new(mesh, &owners, &|_| true, &drop).paged_by(pager.as_ref(), 64 << 10);
            let found = renumber(&all_to_all, share, Communities, &splits).unwrap();
            (found, pager.is_some_and(|it| it.take_peak_scratch_bytes() > 500_000))
        });
        let (found, spills): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        (found, spills.into_iter().all(|has_spilled| has_spilled))
    };
    // No folder can be made within a file.
    let (folder, unusable) = (std::env::temp_dir(), std::env::current_exe().unwrap().join("scratch"));
    let (expected, _) = renumber_with(None);
    for (folder, allowance_bytes, spills) in
        [(&folder, 0, true), (&folder, 200_000, true), (&unusable, 0, false)]
    {
        let (found, has_spilled) = renumber_with(Some((folder.clone(), allowance_bytes)));
        assert!(found == expected && has_spilled == spills, "{allowance_bytes} bytes, and {folder:?}");
    }
}

#[test]
fn the_links_within_a_site_come_to_join_close_ids() {
    let is_close = |source: u64, target| source.abs_diff(target) < 400;
    let (found, _) = THREE_FOR_COMMUNITIES.renumber(&splits_of(&scrambled(crawl(20_000))));
    let found = found.edges.iter().filter(|edge| is_close(edge.0, edge.1)).count();
    let natural = crawl(20_000).iter().filter(|edge| is_close(edge.0, edge.1)).count();
    assert!(found * 10 > natural * 9, "{found} of {natural}");
}

#[test]
fn no_member_is_sent_much_more_than_another_for_a_hub_or_for_one_great_community() {
    // Every leaf links to the hub, and to one of a few vertices that link to each other.
    let leaves = (1000..150_000).flat_map(|leaf| [(leaf, 999), (999, leaf), (leaf, leaf % 997)]);
    let core = (0..997).flat_map(|vertex| (0..5).map(move |target| (vertex, target)));
    let splits = splits_of(&shuffled(scrambled(leaves.chain(core).collect())));
    let cluster = Cluster { members: 8, ..THREE_FOR_COMMUNITIES };
    let owners = cluster.owners();
    let asked = cluster.run(&splits, |mesh, share| {
        let bytes = AtomicU64::new(0);
        let has_room = |more| bytes.fetch_add(more, Ordering::Relaxed) < u64::MAX;
        find(&AllToAll::new(mesh, &owners, &has_room, &drop), original(share, &splits), Communities).unwrap();
        bytes.into_inner()
    });
    assert!(*asked.iter().max().unwrap() < asked.iter().min().unwrap() * 3 / 2, "{asked:?}");
}

#[test]
fn few_edges_leave_a_partition_and_few_steps_are_taken() {
    // Of the depot's graph, 15% of the edges are its own, and must be cut.
    for (edges, most_cut_percent) in [(grid(110), 12), (chain(12_000), 1), (with_depot(grid(110)), 24)] {
        let (found, steps) = THREE.renumber(&splits_of(&scrambled(edges.clone())));
        let cut = found.edges.iter().filter(|(source, target, _)| source / 1000 != target / 1000).count();
        assert!(cut * 100 <= edges.len() * most_cut_percent, "{cut} of {} edges are cut", edges.len());
        assert!(steps < 150, "{steps} steps");
    }
}

#[test]
fn whenever_one_member_lacks_room_all_stop_and_the_mesh_stays_in_order() {
    refuse_room_ever_later(grid(150), Regions);
    refuse_room_ever_later(crawl(16_000), Communities);
}

fn refuse_room_ever_later(edges: Edges, method: RenumberingMethod) {
    let (splits, cluster) =
        (splits_of(&scrambled(edges)), Cluster { members: 5, exchange: Relayed, threads: 2, method });
    let owners = cluster.owners();
    for granted in 0.. {
        let asked = AtomicU64::new(0);
        let outcomes = cluster.run(&splits, |mesh, share| {
            let has_room = |_| mesh.rank() != Rank(3) || asked.fetch_add(1, Ordering::Relaxed) < granted;
            let outcome =
                renumber(&AllToAll::new(mesh, &owners, &has_room, &drop), share, method, &splits).map(drop);
            assert_eq!(mesh.all_reduce(1, |a, b| a + b), Ok(5));
            outcome
        });
        if asked.into_inner() <= granted {
            assert!(granted > 2 && outcomes.iter().all(Result::is_ok), "{granted}: {outcomes:?}");
            return;
        }
        assert!(outcomes.iter().all(|outcome| *outcome == Err(Stop::NoRoom)), "{granted}: {outcomes:?}");
    }
}

#[test]
fn regions_are_sought_only_where_there_are_some_and_the_ids_hide_them() {
    let random = |edges| (0..edges).map(|nth| (draw(nth, 1, 40_000), draw(nth, 2, 40_000))).collect();
    let star = (1..20_000).map(|leaf| (0, leaf)).collect();
    let pairs = (0..10_000).map(|pair| (2 * pair, 2 * pair + 1)).collect();
    assert!(THREE.would_pay(scrambled(grid(150))));
    assert!(THREE.would_pay(scrambled(with_depot(grid(150)))));
    assert!(THREE.would_pay(scrambled(chain(20_000))));
    let hopeless = [random(50_000), random(200_000), scrambled(star), scrambled(pairs)];
    for (nth, edges) in
        [grid(150), chain(20_000), scrambled(grid(50))].into_iter().chain(hopeless).enumerate()
    {
        assert!(!THREE.would_pay(edges), "graph {nth}");
    }
}

#[test]
fn communities_are_sought_only_where_there_are_some_and_the_ids_hide_them() {
    let random = (0..300_000).map(|nth| (draw(nth, 1, 40_000), draw(nth, 2, 40_000))).collect();
    assert!(THREE_FOR_COMMUNITIES.would_pay(scrambled(crawl(40_000))));
    assert!(THREE_FOR_COMMUNITIES.would_pay(shuffled(scrambled(crawl(40_000)))));
    let hopeless = [crawl(5000), random, kronecker(16, 600_000), grid(200)].map(scrambled);
    for (nth, edges) in [crawl(40_000)].into_iter().chain(hopeless).enumerate() {
        assert!(!THREE_FOR_COMMUNITIES.would_pay(edges), "graph {nth}");
    }
}

#[test]
fn communities_are_not_sought_if_the_members_have_far_too_little_memory_for_them() {
    let would_pay = |bytes| THREE_FOR_COMMUNITIES.would_pay_within(u64::MAX, bytes, scrambled(crawl(40_000)));
    assert_eq!([18, 48].map(|vertex_bytes| would_pay(vertex_bytes * 40_000 / 3)), [false, true]);
}

#[test]
fn on_one_machine_a_small_graph_needs_more_supersteps_and_scattered_edges_more_still() {
    let answers = |edges: Edges| {
        [50, 60, 100].map(|it| THREE_FOR_COMMUNITIES.would_pay_within(it, u64::MAX, edges.clone()))
    };
    assert_eq!(answers(scrambled(crawl(40_000))), [false, true, true]);
    assert_eq!(answers(shuffled(scrambled(crawl(40_000)))), [false, false, true]);
}

#[test]
fn an_index_numbers_ids_in_the_order_in_which_they_first_come() {
    let (mesh, owners) =
        (Mesh::on_loopback(1, Direct, Duration::from_secs(60)).unwrap().remove(0), [Rank(0)]);
    let all_to_all = AllToAll::new(&mesh, &owners, &|_| true, &drop);
    for spread in [|id| id, |id| id << 40, |id| hash(id, 1), |id: u64| !id] {
        let (mut index, mut expected, mut numbers) = (index::Index::default(), BTreeMap::new(), Vec::new());
        for batch in 0..300 {
            let ids =
                Vec::from_iter((0..batch * 3).map(|nth| spread(draw(batch << 20 | nth, 2, 50 * batch))));
            index.find_all(&ids, &mut numbers);
            assert!(numbers.iter().eq(ids.iter().map(|id| expected.get(id).unwrap_or(&index::ABSENT))));
            index.add(&all_to_all, &ids, &mut numbers).unwrap();
            for (&id, &number) in ids.iter().zip(&numbers) {
                let next = expected.len() as u32;
                assert_eq!(
                    (*expected.entry(id).or_insert(next), index.find(id)),
                    (number, Some(number as usize))
                );
            }
        }
        assert_eq!((index.ids().len(), index.find(spread(1 << 20))), (expected.len(), None));
    }
}
