use std::collections::{BTreeMap, BTreeSet};

use super::*;

const KINDS: [Kind; 3] = [Kind::PowerLaw, Kind::Web, Kind::Road];

fn edges_of(graph: &Graph, positions: std::ops::Range<u64>) -> Vec<Edge> {
    let mut edges = Vec::new();
    graph.edges(positions, |edge| edges.push(edge));
    edges
}

fn all_edges(spec: GraphSpec) -> Vec<Edge> {
    edges_of(&Graph::new(&spec).unwrap(), 0..1 << spec.scale)
}

fn degrees(ends: impl Iterator<Item = u64>) -> BTreeMap<u64, usize> {
    let mut degrees = BTreeMap::new();
    ends.for_each(|id| *degrees.entry(id).or_default() += 1);
    degrees
}

fn largest_share(edges: &[Edge], end: fn(&Edge) -> u64) -> f64 {
    degrees(edges.iter().map(end)).into_values().max().unwrap() as f64 / edges.len() as f64
}

fn local_share(edges: &[Edge], distance: u64) -> f64 {
    let local = edges.iter().filter(|edge| edge.source.abs_diff(edge.target) <= distance);
    local.count() as f64 / edges.len() as f64
}

#[test]
fn any_range_gives_the_edges_that_the_whole_graph_has_there() {
    for kind in KINDS {
        let graph = Graph::new(&GraphSpec::new(kind, 11)).unwrap();
        let cuts = [0, 1, 1, 333, 1024, 1025, 2048];
        let pieces: Vec<Edge> = cuts.windows(2).flat_map(|cut| edges_of(&graph, cut[0]..cut[1])).collect();
        assert!(pieces == all_edges(GraphSpec::new(kind, 11)), "{kind:?}");
    }
}

/// Benchmarks of different commits are comparable only while this holds.
#[test]
fn a_seed_gives_the_graph_that_it_always_gave() {
    let fingerprint = |kind| {
        let edges = all_edges(GraphSpec { ids: Ids::Scrambled, ..GraphSpec::new(kind, 12) });
        let words = edges.iter().flat_map(|edge| [edge.source, edge.target, edge.weight.to_bits()]);
        words.fold(0u64, |sum, word| sum.rotate_left(5).wrapping_mul(31).wrapping_add(word))
    };
    assert_eq!(KINDS.map(fingerprint), [12452868269501150291, 10939766027397852302, 18099924278638430732]);
}

#[test]
fn another_seed_gives_another_graph() {
    for kind in KINDS {
        assert!(
            all_edges(GraphSpec::new(kind, 8)) != all_edges(GraphSpec { seed: 2, ..GraphSpec::new(kind, 8) }),
            "{kind:?}"
        );
    }
}

#[test]
fn the_smallest_and_largest_scales_stay_within_their_ids_and_have_a_source() {
    for kind in KINDS {
        for scale in [*SCALES.start(), 3, *SCALES.end()] {
            let graph = Graph::new(&GraphSpec::new(kind, scale)).unwrap();
            let last = edges_of(&graph, graph.positions().saturating_sub(100)..graph.positions());
            assert!(!last.is_empty() && last.iter().all(|edge| edge.target < graph.positions()));
            assert!(!edges_of(&graph, graph.source()..graph.source() + 1).is_empty());
        }
    }
}

#[test]
fn other_ids_rename_vertices_one_to_one() {
    let natural = all_edges(GraphSpec::new(Kind::Web, 11));
    for (ids, widest_bits) in [(Ids::Scrambled, 11), (Ids::Random, 64)] {
        let renamed = all_edges(GraphSpec { ids, ..GraphSpec::new(Kind::Web, 11) });
        let ends =
            |edges: &[Edge]| edges.iter().flat_map(|edge| [edge.source, edge.target]).collect::<Vec<_>>();
        let pairs: BTreeSet<(u64, u64)> = ends(&natural).into_iter().zip(ends(&renamed)).collect();
        assert_eq!(degrees(pairs.iter().map(|pair| pair.0)).len(), pairs.len());
        assert_eq!(degrees(pairs.iter().map(|pair| pair.1)).len(), pairs.len());
        assert_eq!(pairs.iter().map(|pair| pair.1).max().unwrap().ilog2() + 1, widest_bits);
        assert!(local_share(&renamed, 16) < 0.05);
    }
}

#[test]
fn a_power_law_graph_has_hubs_both_ways_and_no_locality() {
    let edges = all_edges(GraphSpec::new(Kind::PowerLaw, 16));
    assert_eq!(edges.len(), 16 << 16);
    assert_eq!(largest_share(&edges, |edge| edge.source), 1.0 / 16.0);
    assert!((0.06..0.065).contains(&largest_share(&edges, |edge| edge.target)));
    assert!(local_share(&edges, 256) < 0.02);
}

#[test]
fn a_web_graph_has_local_links_dangling_pages_and_hubs() {
    let edges = all_edges(GraphSpec::new(Kind::Web, 17));
    let per_page = |count: usize| count as f64 / f64::from(1 << 17);
    assert!((15.0..17.0).contains(&per_page(edges.len())));
    assert!((0.74..0.76).contains(&per_page(degrees(edges.iter().map(|edge| edge.source)).len())));
    assert!((0.05..0.07).contains(&largest_share(&edges, |edge| edge.target)));
    assert!((0.4..0.72).contains(&local_share(&edges, 1024)));
}

#[test]
fn the_directory_page_has_the_links_asked_for() {
    let spec = GraphSpec { directory_links: Some(100_000), ..GraphSpec::new(Kind::Web, 10) };
    let directory = Graph::new(&spec).unwrap().source();
    assert_eq!(all_edges(spec).iter().filter(|edge| edge.source == directory).count(), 100_000);
}

#[test]
fn streets_join_neighbours_both_ways_and_some_are_missing() {
    let edges = all_edges(GraphSpec::new(Kind::Road, 14));
    let streets: BTreeMap<_, _> =
        edges.iter().map(|edge| ((edge.source, edge.target), edge.weight)).collect();
    for (&(source, target), weight) in &streets {
        assert_eq!((source / 128).abs_diff(target / 128) + (source % 128).abs_diff(target % 128), 1);
        assert_eq!(streets[&(target, source)], *weight);
    }
    assert!((2.7..2.9).contains(&(edges.len() as f64 / f64::from(1 << 14))));
    assert!((64 * 128..64 * 128 + 127).all(|junction| streets[&(junction, junction + 1)] < 10.0));
}

fn road_with(weights: StreetWeights, one_way_percent: u64) -> BTreeMap<(u64, u64), f64> {
    let spec = GraphSpec { streets: Streets { weights, one_way_percent }, ..GraphSpec::new(Kind::Road, 14) };
    all_edges(spec).iter().map(|edge| ((edge.source, edge.target), edge.weight)).collect()
}

#[test]
fn other_weights_go_on_the_same_streets() {
    let share = |weights, range: std::ops::Range<f64>| {
        let streets = road_with(weights, 0);
        assert!(streets.keys().eq(road_with(StreetWeights::Times, 0).keys()));
        streets.values().filter(|weight| range.contains(weight)).count() as f64 / streets.len() as f64
    };
    assert!((0.48..0.52).contains(&share(StreetWeights::Zero, 0.0..f64::MIN_POSITIVE)));
    assert_eq!(share(StreetWeights::Fractional, 0.0..1.0), 1.0);
    for decade in [1e-9, 1.0, 1e8] {
        assert!((0.045..0.065).contains(&share(StreetWeights::Spread, decade..10.0 * decade)));
    }
}

#[test]
fn one_way_streets_run_either_way() {
    let (both_ways, streets) = (road_with(StreetWeights::Times, 0), road_with(StreetWeights::Times, 40));
    let one_way = streets.keys().filter(|&&(source, target)| !streets.contains_key(&(target, source)));
    let (up, down): (Vec<(u64, u64)>, Vec<_>) = one_way.partition(|(source, target)| source < target);
    assert_eq!(streets.len() + up.len() + down.len(), both_ways.len());
    assert!([up, down].iter().all(|way| (0.09..0.1).contains(&(way.len() as f64 / both_ways.len() as f64))));
}

#[test]
fn a_chain_passes_through_every_vertex_once() {
    let spec = GraphSpec { length: Some(1000), ids: Ids::Scrambled, ..GraphSpec::new(Kind::Chain, 0) };
    let graph = Graph::new(&spec).unwrap();
    let edges = [edges_of(&graph, 0..7), edges_of(&graph, 7..1000)].concat();
    assert!(edges[0].source == graph.source() && edges.windows(2).all(|two| two[0].target == two[1].source));
    assert_eq!(
        (edges.len(), degrees(edges.iter().flat_map(|edge| [edge.source, edge.target])).len()),
        (999, 1000)
    );
    assert!(local_share(&edges, 16) < 0.05);
}

#[test]
fn a_grid_of_any_side_has_that_many_junctions() {
    let graph = Graph::new(&GraphSpec { side: Some(100_000), ..GraphSpec::new(Kind::Road, 2) }).unwrap();
    assert_eq!((graph.positions(), graph.id_bits()), (10_000_000_000, 34));
    let last = edges_of(&graph, graph.positions() - 1000..graph.positions());
    let is_street = |edge: &Edge| [1, 100_000].contains(&edge.source.abs_diff(edge.target));
    assert!(last.len() > 1000 && last.iter().all(|edge| is_street(edge) && edge.target < graph.positions()));
}

#[test]
fn a_lift_keeps_near_edges_in_their_copy_and_spreads_far_ones_over_all() {
    let lift = Lift::new(17, 24).unwrap();
    let shift = |copy, source, target| {
        let (arrival, vertex) = lift.place_of(lift.target(copy, source, target));
        assert!(arrival < 17 && vertex == target);
        (arrival + 17 - copy) % 17
    };
    let sources = 1 << 20..(1 << 20) + 17_000;
    assert!(
        sources
            .clone()
            .all(|source| shift(5, source, source + 65_535) + shift(5, source, source - 65_535) == 0)
    );
    assert!(sources.clone().all(|source| (1..17).all(|copy| shift(copy, source, 3) == shift(0, source, 3))));
    let to_a_hub = degrees(sources.map(|source| shift(0, source, 3)));
    assert!(to_a_hub.len() == 17 && to_a_hub.values().all(|count| (850..1150).contains(count)));
}

/// Files that were written earlier can be checked against their URL only while this holds.
#[test]
fn a_lift_gives_the_graph_that_it_always_gave() {
    let lift = Lift::new(17, 24).unwrap();
    let arrivals = [0, 1, 2, 3, 4, 5].map(|source| lift.target(16, source, 9_999_999) >> 24);
    assert_eq!(arrivals, [15, 14, 4, 13, 8, 3]);
}

#[test]
fn a_recipe_has_one_spelling_that_reads_back() {
    for (url, spelling) in [
        ("web?copies=17&scale=24", "web?scale=24&seed=1&ids=natural&copies=17"),
        ("web?scale=9&copies=3&ids=random", "web?scale=9&seed=1&ids=random&copies=3"),
        ("files?ids=random&scale=9&base=a", "files?scale=9&ids=random&copies=1&base=a"),
        (
            "web?scale=9&directory-links=5&ids=random",
            "web?scale=9&seed=1&ids=random&directory-links=5&copies=1",
        ),
        ("road?side=30000&seed=7", "road?side=30000&seed=7&ids=natural&copies=1"),
        ("road?one-way=5&scale=9", "road?scale=9&seed=1&ids=natural&weights=times&one-way=5&copies=1"),
        ("road?scale=9&weights=zero", "road?scale=9&seed=1&ids=natural&weights=zero&one-way=0&copies=1"),
        ("chain?ids=scrambled&length=10", "chain?length=10&seed=1&ids=scrambled&copies=1"),
        ("files?copies=2&scale=4&base=s3://b/x?&y=*", "files?scale=4&copies=2&base=s3://b/x?&y=*"),
    ] {
        let recipe = Recipe::from_url(&format!("generated:{url}")).unwrap().unwrap();
        assert_eq!(recipe.to_string(), format!("generated:{spelling}"));
        assert_eq!(Recipe::from_url(&recipe.to_string()).unwrap(), Some(recipe));
    }
    assert_eq!(Recipe::from_url("/data/generated:web").unwrap(), None);
}

#[test]
fn a_url_that_names_no_graph_says_why() {
    for (url, reason) in [
        ("tree?scale=4", "power-law, web, road"),
        ("web", "scale=24"),
        ("web?scale=big", "whole number"),
        ("web?scale=4&copy=2", "\"copy\""),
        ("web?scale=4&scale=5", "twice"),
        ("web?scale=4&copies=0", "from 1 to"),
        ("files?scale=64&copies=2&base=links", "no room"),
        ("files?scale=4&ids=scrambled&base=links", "natural or random"),
        ("web?side=10", "only a road"),
        ("web?scale=4&weights=zero", "only a road"),
        ("road?length=10", "only a chain"),
        ("road?scale=4&one-way=101", "from 0 to 100"),
        ("road?side=5000000000", "from 2 to"),
        ("files?scale=4&copies=2", "base="),
        ("files?scale=63&copies=3&base=/edges", "no room"),
    ] {
        let error = Recipe::from_url(&format!("generated:{url}")).unwrap_err().to_string();
        assert!(error.contains(reason), "{url}: {error}");
    }
}

#[test]
fn the_labels_of_duplicates_are_those_that_their_edges_give() {
    for (scale, ids) in [(2, Ids::Natural), (7, Ids::Scrambled), (20, Ids::Random)] {
        let spec = GraphSpec { ids, seed: 5, ..GraphSpec::new(Kind::Duplicates, scale) };
        let (graph, edges) = (Graph::new(&spec).unwrap(), all_edges(spec));
        let place = |id| graph.position_of(id).unwrap() as usize;
        // Links lead only to earlier records, so one pass finds the first record of each component.
        let mut firsts = Vec::from_iter(0..1usize << scale);
        for &Edge { source, target, .. } in &edges {
            let (source, first) = (place(source), firsts[place(target)]);
            assert!(place(target) < source && [source, first].contains(&firsts[source]));
            firsts[source] = first;
        }
        let mut components: BTreeMap<usize, Vec<u64>> = BTreeMap::new();
        for (position, &first) in firsts.iter().enumerate() {
            components.entry(first).or_default().push(graph.id(position as u64));
        }
        let labels = Labels::of(graph.clone()).unwrap();
        assert_eq!(labels.edge_count(), edges.len() as u64);
        for ids in components.values() {
            let smallest = *ids.iter().min().unwrap();
            assert!(ids.len() > 1 && ids.iter().all(|&id| labels.at(place(id) as u64) == smallest));
        }
        if scale == 20 {
            assert!((0.18..0.22).contains(&(components[&0].len() as f64 / firsts.len() as f64)));
            assert!(components.len() > 150_000 && components.values().any(|ids| ids.len() == 4096));
        }
    }
}
