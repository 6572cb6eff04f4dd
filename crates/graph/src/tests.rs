use proptest::prelude::*;
use std::convert::Infallible;

use super::*;
use crate::compact::widths::Widths;

/// Dense, clustered or anywhere, the extremes included.
fn id() -> impl Strategy<Value = u64> {
    prop_oneof![4 => 0..40u64, 1 => (0..300u64).prop_map(|id| u64::MAX - id), 1 => any::<u64>()]
}

fn ids() -> impl Strategy<Value = Vec<u64>> {
    (any::<u64>(), 0..64u32, prop::collection::vec(any::<u64>(), 0..300))
        .prop_map(|(high, shift, ids)| ids.iter().map(|id| high ^ (id >> shift)).collect())
}

/// The sources come singly or in runs, sorted or not, and the targets lie at any distance from them.
fn any_chunk() -> impl Strategy<Value = Chunk> {
    let shape = (1..12u64, 0..64u32, any::<[bool; 2]>());
    (ids(), id(), ids(), shape).prop_map(
        |(ids, first, vertices, (longest_run, shift, [is_sorted, is_weighted]))| {
            let runs = ids.iter().map(|id| vec![id ^ ids[0] ^ first; (1 + id % longest_run) as usize]);
            let mut sources = Vec::from_iter(runs.flatten());
            if is_sorted {
                sources.sort_unstable();
            }
            let step = |nth: u64| {
                nth.wrapping_mul(0xd6e8_feb8_6659_fd93).cast_signed() >> if nth % 5 == 1 { 0 } else { shift }
            };
            let targets =
                (0..).zip(&sources).map(|(nth, source)| source.wrapping_add_signed(step(nth))).collect();
            let weights =
                sources.iter().filter(|_| is_weighted).map(|&source| (source >> shift) as f64).collect();
            Chunk { sources, targets, weights, vertices }
        },
    )
}

fn chunk_of(edges: &[(u64, u64, f64)]) -> Chunk {
    let (sources, targets, weights) = edges.iter().copied().collect();
    Chunk { sources, targets, weights, vertices: Vec::new() }
}

fn sorted(mut edges: Vec<(u64, u64, f64)>) -> Vec<(u64, u64, f64)> {
    edges.sort_by_key(|&(source, target, weight)| (source, target, weight.to_bits()));
    edges
}

fn indexes_for(partition: &Partition) -> Vec<SenderIndex> {
    partition.blocks.iter().map(|_| SenderIndex::default()).collect()
}

fn edges_of(partitioning: &Partitioning, partitions: &[Partition]) -> Vec<(u64, u64, f64)> {
    let mut edges = Vec::new();
    for partition in partitions {
        let indexes = indexes_for(partition);
        for (index, block) in indexes.iter().zip(&partition.blocks) {
            let Ok(()) = index.build_by_target(|| Ok::<_, Infallible>(block.view()));
        }
        for (sender, id) in partition.senders.iter().enumerate() {
            let its_edges = (0..partition.degrees[sender] as usize)
                .map(|nth| indexes[sender / BLOCK_SENDERS].out_edge(sender, nth).unwrap());
            let its_edges = Vec::from_iter(its_edges.map(|(target, weight)| (id, target, weight)));
            assert_eq!(its_edges, sorted(its_edges.clone()), "a sender's edges ascend by target");
            edges.extend(its_edges);
        }
        for (hubs, block) in
            partitioning.hubs().ids().chunks(BLOCK_SENDERS).zip(partition.hub_blocks.iter().map(Block::view))
        {
            let mut later_edges = 0..;
            for (row, length) in block.classes().flat_map(|rows| rows.range().zip(block.lengths(rows))) {
                let (target, its_edges) = (block.targets.get(row), later_edges.by_ref().take(length));
                edges.extend(
                    its_edges
                        .map(|edge| (hubs[usize::from(block.senders()[edge])], target, block.weights[edge])),
                );
            }
        }
    }
    sorted(edges)
}

proptest! {
    #[test]
    fn packed_ids_read_back_by_every_route(ids in ids()) {
        let mut bytes = Vec::new();
        Packed::put_ids(&ids, &mut bytes);
        prop_assert_eq!(Packed::take(&mut &bytes[..]).unwrap().iter().collect::<Vec<_>>(), &ids[..]);
        bytes.clear();
        Packed::new(&ids).put(&mut bytes);
        let mut read = Vec::new();
        Packed::take_ids(&mut &bytes[..], &mut read).unwrap();
        prop_assert_eq!(read, ids);
    }

    #[test]
    fn ascending_ids_read_back_and_are_refused_if_cut_short(mut ids in ids(), extremes in prop::collection::vec(id(), 0..3)) {
        ids.extend(extremes);
        ids.sort_unstable();
        let (mut bytes, mut read) = (Vec::new(), Vec::new());
        Ascending::put(&ids, &mut bytes);
        Ascending::take(&mut &bytes[..]).unwrap().append_to(&mut read);
        prop_assert_eq!(read, ids);
        prop_assert_eq!(Ascending::take(&mut &bytes[..bytes.len() - 1]), None);
    }

    #[test]
    fn numbers_of_every_width_read_back_whatever_came_before(
        lists in prop::collection::vec(prop::collection::vec((any::<u64>(), 0..=64u32), 1..200), 1..6),
    ) {
        let (mut widths, mut bytes, mut read) = (Widths::default(), Vec::new(), Vec::new());
        let narrowed = |&(bits, shift): &(u64, u32)| bits.unbounded_shr(shift);
        let lists = Vec::from_iter(lists.iter().map(|list| Vec::from_iter(list.iter().map(narrowed))));
        lists.iter().for_each(|list| widths.put(list, &mut bytes));
        let mut input = &bytes[..];
        lists.iter().for_each(|list| Widths::take(&mut input, list.len(), &mut read).unwrap());
        prop_assert_eq!((read, input.len()), (lists.concat(), 0));
    }

    #[test]
    fn any_chunk_reads_back_in_order_and_is_refused_if_cut_short(chunks in prop::collection::vec(any_chunk(), 1..4)) {
        let (mut encoder, mut record) = (Encoder::default(), Record::default());
        for chunk in chunks {
            let coded = encoder.chunk(&chunk);
            prop_assert_eq!(&*record.decode(coded).unwrap(), &chunk);
            prop_assert!(record.decode(&coded[..coded.len() - 1]).is_none());
        }
    }

    #[test]
    fn seeking_finds_the_first_id_that_is_not_less(mut ids in ids(), nth in 0..300usize, offset in 0..2u64) {
        ids.sort_unstable();
        let id = ids.get(nth).map_or(u64::MAX, |id| id.wrapping_add(offset));
        prop_assert_eq!(Packed::new(&ids).seek(0..ids.len(), id), ids.partition_point(|&other| other < id));
        ids.dedup();
        let packed = Packed::new(&ids);
        prop_assert_eq!(packed.find(0, id), ids.binary_search(&id).ok());
        for (index, &id) in ids.iter().enumerate() {
            prop_assert_eq!([0, index / 2, index + 1].map(|from| packed.find(from, id)), [Some(index), Some(index), None]);
        }
    }

    #[test]
    fn numbers_follow_the_order_of_ids(clusters in prop::collection::vec(ids(), 0..5), earlier in ids()) {
        let (ids, mut numbering) = (clusters.concat().repeat(clusters.len() / 2 + 1), Numbering::default());
        numbering.number(&earlier);
        numbering.number(&ids);
        prop_assert!(numbering.distinct.is_sorted_by(|a, b| a < b));
        prop_assert!(numbering.distinct.iter().all(|id| ids.contains(id)));
        prop_assert_eq!(numbering.numbers.iter().map(|&n| numbering.distinct[n as usize]).collect::<Vec<_>>(), ids);
    }

    #[test]
    fn hubs_are_found_among_any_ids(mut hubs in ids(), others in ids()) {
        hubs.sort_unstable();
        hubs.dedup();
        let near = hubs.iter().flat_map(|hub| [*hub, hub.wrapping_add(1), hub.wrapping_sub(64)]);
        let (ids, mut numbers): (Vec<u64>, _) = (near.chain(others).collect(), vec![7; 5]);
        Hubs::new(hubs.clone()).number(&ids, &mut numbers);
        let expected = ids.iter().map(|id| hubs.binary_search(id).map_or(Hubs::NONE, |number| number as u32));
        prop_assert_eq!(numbers, expected.collect::<Vec<_>>());
    }

    #[test]
    fn every_id_lies_in_the_range_of_its_partition(vertices in ids(), id in id(), partitions in 1..50u32) {
        let partitioning = Alone::cut(&Chunk { vertices: vertices.clone(), ..Chunk::default() }, 1, partitions, true);
        for id in vertices.into_iter().chain([id]) {
            let partition = partitioning.partition_of(id);
            prop_assert!(partitioning.start_of(partition) <= id);
            prop_assert!(partitioning.end_of(partition).is_none_or(|next| id < next));
        }
    }

    #[test]
    fn partitions_keep_every_edge_and_forget_their_order(
        mut edges in prop::collection::vec((prop_oneof![Just(7), id()], id(), (0..3u8).prop_map(f64::from)), 1..600),
        partitions in 1..9u32,
    ) {
        let partitioning = Alone::cut(&chunk_of(&edges), 1, partitions, true);
        let built = Alone::build(&chunk_of(&edges), &partitioning);
        edges.reverse();
        prop_assert_eq!(&built, &Alone::build(&chunk_of(&edges), &partitioning));
        let saved_and_read: Vec<Partition> = built.iter().map(|partition| {
            let mut bytes = Vec::new();
            partition.put_compact(&mut bytes);
            assert_eq!(Partition::take_compact(&mut &bytes[..]).as_ref(), Some(partition));
            bytes.clear();
            partition.put(&mut bytes);
            Partition::take(&mut &bytes[..]).unwrap()
        }).collect();
        prop_assert_eq!(edges_of(&partitioning, &saved_and_read), sorted(edges));
    }
}

#[test]
fn many_sparse_ids_with_repeats_near_and_far_are_numbered_in_order() {
    let ids: Vec<u64> = (0..300_000u64)
        .map(|nth| (nth * nth % 150_001 / (1 + nth % 3)).wrapping_mul(0xd6e8_feb8_6659_fd93))
        .collect();
    let mut numbering = Numbering::default();
    numbering.number(&ids);
    assert!(numbering.distinct.iter().eq(&ids.iter().copied().collect::<std::collections::BTreeSet<_>>()));
    assert!(numbering.numbers.iter().map(|&number| numbering.distinct[number as usize]).eq(ids));
}

/// Sources in no order among 2^20 ids, with three targets in four close by. One source has a tenth of the edges.
fn unordered_crawl() -> Vec<(u64, u64, f64)> {
    let edge = |nth: u64| {
        let draw = (nth * nth + nth).wrapping_mul(0xd6e8_feb8_6659_fd93);
        let source = if nth.is_multiple_of(10) { 77 } else { draw >> 44 };
        let target = if nth % 4 == 1 || source == 77 { (draw >> 20) % (1 << 20) } else { source + nth % 29 };
        ((1 << 40) + source, (1 << 40) + target, (nth % 3) as f64)
    };
    (0..200_000).map(edge).collect()
}

#[test]
fn rows_in_no_order_reach_only_the_wanted_among_many_partitions_in_few_bytes() {
    let edges = unordered_crawl();
    let partitioning = Alone::cut(&chunk_of(&edges), 4, 601, true);
    let built = Alone::build(&chunk_of(&edges), &partitioning);
    assert_eq!(partitioning.hubs().ids().len(), 1);
    assert!(edges_of(&partitioning, &built) == sorted(edges.clone()));

    let wanted = Vec::from_iter((0..601).map(|partition| partition % 7 < 4));
    let (mut router, mut counts, mut bytes) =
        (Router::new(&partitioning, &wanted, usize::MAX), vec![0; 601], 0);
    let mut count = |bin: Bin, coded: &[u8], edges: usize| {
        counts[bin.partition().index()] += edges as u64;
        bytes += coded.len() as u64;
        Ok::<_, std::convert::Infallible>(())
    };
    let Ok(()) = router.route(&Chunk { weights: Vec::new(), ..chunk_of(&edges) }, &mut count);
    let Ok(()) = router.finish(lockstep_protocol::PartitionId(300), count);
    let expected = built.iter().zip(wanted).map(|(partition, wanted)| partition.edges() * u64::from(wanted));
    assert_eq!(counts, Vec::from_iter(expected));
    assert!(bytes < counts.iter().sum::<u64>() * 5 / 2, "{bytes} bytes");
}

fn build_from(chunks: impl Iterator<Item = Chunk>, partitioning: &Partitioning) -> Vec<Partition> {
    let (mut pages, wanted) =
        (vec![[Vec::new(), Vec::new()]; partitioning.partitions()], vec![true; partitioning.partitions()]);
    let mut keep = |bin: Bin, coded: &[u8], _| {
        pages[bin.partition().index()][bin.side()].push(coded.to_vec());
        Ok::<_, Infallible>(())
    };
    let (mut router, mut builder) = (Router::new(partitioning, &wanted, usize::MAX), Builder::default());
    for chunk in chunks {
        let Ok(()) = router.route(&chunk, &mut keep);
    }
    let Ok(()) = router.finish(lockstep_protocol::PartitionId(1), keep);
    pages.into_iter().map(|pages| builder.build(partitioning, pages).unwrap()).collect()
}

#[test]
fn partitions_do_not_depend_on_batches_or_on_the_order_of_arrival() {
    let mut edges = unordered_crawl();
    edges.extend([(u64::MAX, 0, 0.5), (0, u64::MAX, -0.0), (1 << 63, 1 << 40, 2.0)]);
    edges.extend_from_within(..5000);
    let vertices = Vec::from_iter((0..300).map(|nth| (1 << 40) + nth * 3001).chain([u64::MAX - 1]));
    let graph = Chunk { vertices: vertices.clone(), ..chunk_of(&edges) };
    let mut in_order = edges.clone();
    in_order.sort_by_key(|edge| edge.0);
    for partitions in [2, 300] {
        let partitioning = Alone::cut(&graph, 2, partitions, true);
        let built = Alone::build(&graph, &partitioning);
        assert!(edges_of(&partitioning, &built) == sorted(edges.clone()));
        for (edges, batch) in [(&edges, 7001), (&in_order, 97)] {
            let listed = Chunk { vertices: vertices.clone(), ..Chunk::default() };
            assert!(
                build_from([listed].into_iter().chain(edges.rchunks(batch).map(chunk_of)), &partitioning)
                    == built
            );
        }
    }
}

#[test]
fn near_and_far_targets_give_the_same_rows_with_weights_or_without_in_any_order() {
    let crawl =
        Vec::from_iter(unordered_crawl().into_iter().map(|(source, target, _)| (source & !127, target, 1.0)));
    for (spread, partitions) in [(1, 9), (1, 70), (1 << 23, 9), (0xd6e8_feb8_6659_fd93, 9)] {
        let id = |id: u64| (id - (1 << 40)).div_ceil(6).wrapping_mul(spread);
        let mut edges =
            Vec::from_iter(crawl.iter().map(|&(source, target, weight)| (id(source), id(target), weight)));
        let partitioning = Alone::cut(&chunk_of(&edges), 2, partitions, true);
        let weighted = Alone::build(&chunk_of(&edges), &partitioning);
        assert!(edges_of(&partitioning, &weighted) == sorted(edges.clone()));
        for batch in [edges.len(), 1000] {
            let chunks = edges.chunks(batch).map(|edges| Chunk { weights: Vec::new(), ..chunk_of(edges) });
            for (built, weighted) in build_from(chunks, &partitioning).iter().zip(&weighted) {
                let (mut found, mut expected) = (Vec::new(), Vec::new());
                built.put_unweighted(&mut found);
                weighted.put_unweighted(&mut expected);
                assert!(found == expected);
            }
            edges = sorted(edges);
        }
    }
}

#[test]
fn a_damaged_record_is_refused_or_gives_a_partition_whose_counts_agree() {
    let (mut builder, mut refused) = (Builder::default(), 0);
    for spread in [1, 0xd6e8_feb8_6659_fd93] {
        let edge = |nth: u64| (nth * nth / 2000, if nth % 4 == 1 { nth << 20 } else { nth % 7 });
        let ids = (0..200).map(edge).map(|(from, to)| (from.wrapping_mul(spread), to.wrapping_mul(spread)));
        let (sources, targets) = ids.collect();
        let graph = Chunk { sources, targets, ..Chunk::default() };
        let partitioning =
            Partitioning::new(vec![100], Hubs::new(vec![500, 501]), vec![200, 0], vec![20, 0], false);
        let record = Encoder::default().chunk(&graph).to_vec();
        for (bit, side) in (0..8 * record.len()).flat_map(|bit| [(bit, 0), (bit, 1)]) {
            let mut pages = [Vec::new(), Vec::new()];
            pages[side].push(record.clone());
            pages[side][0][bit / 8] ^= 1 << (bit % 8);
            match builder.build(&partitioning, pages) {
                Ok(built) => assert_eq!(built.block_edges(), u64::from(built.degrees.iter().sum::<u32>())),
                Err(_) => refused += 1,
            }
        }
    }
    assert!(refused > 1000, "{refused}");

    // The second of these two sources has a run of no edges.
    let mut record = vec![2];
    Packed::put_ids(&[9, 1 << 60], &mut record);
    Widths::default().put(&[1, 0], &mut record);
    [&[5][..], &[]].iter().for_each(|ids| Packed::put_ids(ids, &mut record));
    assert!(Record::default().decode(&record).is_none());
}

#[test]
fn a_spooled_chunk_keeps_its_order_and_is_smaller_if_its_targets_are_near() {
    let source = |nth: u64| nth.wrapping_mul(0xd6e8_feb8_6659_fd93);
    let (mut encoder, mut record) = (Encoder::default(), Record::default());
    for (far_every, is_smaller) in [(5, true), (1, false)] {
        let target =
            |nth: u64| if nth.is_multiple_of(far_every) { source(nth + 7) } else { source(nth) ^ (nth % 99) };
        let edges = Vec::from_iter((0..1001).map(|nth| (source(nth), target(nth), nth as f64 / 2.0)));
        let (chunk, mut plain) = (Chunk { vertices: vec![5, 3], ..chunk_of(&edges) }, vec![]);
        chunk.put(&mut plain);
        let coded = encoder.chunk(&chunk);
        assert_eq!((&*record.decode(coded).unwrap(), coded.len() < plain.len()), (&chunk, is_smaller));
    }
}

#[test]
fn a_source_is_coded_once_for_all_its_edges_and_a_near_target_in_two_bytes() {
    let hash = |id: u64| id.wrapping_mul(0xd6e8_feb8_6659_fd93);
    let target = |edge: u64| if edge.is_multiple_of(5) { hash(edge) >> 32 } else { edge / 16 + edge % 999 };
    let bytes_an_edge = |id: &dyn Fn(u64) -> u64| {
        let (sources, targets) = (0..16_000).map(|edge| (id(edge / 16), id(target(edge)))).collect();
        Encoder::default().chunk(&Chunk { sources, targets, ..Chunk::default() }).len() as f64 / 16_000.0
    };
    assert!(bytes_an_edge(&|id| id) < 2.6 && bytes_an_edge(&hash) < 8.6);
}

#[test]
fn ids_are_numbered_in_order_at_every_density() {
    let mut numbering = Numbering::default();
    for span_bits in 8..40 {
        let id = |nth: u64| u64::MAX - ((nth % 4000).wrapping_mul(0xd6e8_feb8_6659_fd93) >> (64 - span_bits));
        let ids = Vec::from_iter((0..5000).map(id));
        numbering.number_mostly_distinct(&ids);
        assert!(numbering.distinct.iter().eq(&std::collections::BTreeSet::from_iter(ids.iter().copied())));
        assert!(numbering.numbers.iter().map(|&number| numbering.distinct[number as usize]).eq(ids));
    }
}

#[test]
fn a_partition_may_have_more_senders_than_one_block() {
    let edges: Vec<_> = (0..2 * BLOCK_SENDERS as u64 + 5).map(|id| (id * 3, id % 1000, id as f64)).collect();
    let partitioning = Alone::cut(&chunk_of(&edges), 16, 1, true);
    let built = Alone::build(&chunk_of(&edges), &partitioning);
    assert_eq!(built[0].blocks.len(), 3);
    assert_eq!(edges_of(&partitioning, &built), edges);
}

#[test]
fn partitioning_whose_ranges_are_mixed_read_back_the_same_and_keep_every_edge() {
    let links = (0..100_000).map(|link| (link / 10, link * 7919 % 10_000, 1.0));
    let edges: Vec<_> = links.chain((0..20_000).map(|page| (page % 10_000, 50_000 + page, 1.0))).collect();
    let partitioning = Alone::cut(&chunk_of(&edges), 1, 64, true);
    assert!(!partitioning.in_id_order().is_sorted());
    assert_eq!(Partitioning::from_bytes(&partitioning.to_bytes()).as_ref(), Some(&partitioning));
    assert_eq!(edges_of(&partitioning, &Alone::build(&chunk_of(&edges), &partitioning)), sorted(edges));
}

#[test]
fn neither_a_hub_nor_clustered_ids_unbalance_partitions() {
    let id = |page: u64| ((page / 1000) << 50) | ((page % 1000) * 16);
    let links = (0..400_000).map(|link| (id(link / 8), id(link * 7919 % 50_000), 1.0));
    let edges: Vec<_> = links.chain((0..200_000).map(|link| (id(5), id(link / 4), 1.0))).collect();
    let partitioning = Alone::cut(&chunk_of(&edges), Sample::stride(edges.len() as u64, 16), 16, true);
    assert_eq!(partitioning.hubs().ids(), [id(5)]);
    let most = Alone::build(&chunk_of(&edges), &partitioning).iter().map(Partition::edges).max().unwrap();
    assert!(most < edges.len() as u64 / 16 * 6 / 5, "the largest partition has {most} edges");
}

/// Each bit of each end is 1 with a chance of a quarter, so degrees are skewed; then ids are shuffled.
fn skewed_without_locality(edges: u64) -> Vec<(u64, u64, f64)> {
    let bits = |seed: u64| {
        (seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ (seed >> 7)).wrapping_mul(0xd6e8_feb8_6659_fd93) >> 30
    };
    let end = |seed: u64| (bits(seed) & (bits(seed) >> 16) & 0xffff) * 40_503 % 65_537;
    (0..edges).map(|edge| (end(2 * edge), end(2 * edge + 1), 1.0)).collect()
}

#[test]
fn a_skewed_graph_without_locality_has_many_hubs_and_keeps_every_edge() {
    let edges = skewed_without_locality(1_000_000);
    let partitioning = Alone::cut(&chunk_of(&edges), Sample::stride(edges.len() as u64, 16), 16, true);
    assert!(partitioning.hubs().ids().len() > 100, "{} hubs", partitioning.hubs().ids().len());
    assert_eq!(edges_of(&partitioning, &Alone::build(&chunk_of(&edges), &partitioning)), sorted(edges));
}

#[test]
fn merging_leaves_the_lightest_of_parallel_edges_and_their_true_degrees() {
    let once = [unordered_crawl(), skewed_without_locality(100_000)].concat();
    let edges = Vec::from_iter(
        once.iter().flat_map(|&(from, to, _)| (0..=to % 3).map(move |it| (from, to, (3 - it) as f64))),
    );
    for is_weighted in [true, false] {
        let mut graph = chunk_of(&edges);
        graph.weights.truncate(if is_weighted { edges.len() } else { 0 });
        let partitioning = Alone::cut(&graph, 1, 64, true);
        assert!(!partitioning.hubs().ids().is_empty());
        let mut partitions = Alone::build_merging(&graph, &partitioning, Some(f64::min));
        let mut expected = sorted(edges.clone());
        expected.dedup_by_key(|edge| (edge.0, edge.1));
        if !is_weighted {
            expected.iter_mut().for_each(|edge| edge.2 = 1.0);
            partitions = partitions.into_iter().map(Partition::with_unit_weights).collect();
        }
        assert!(sorted(edges_of(&partitioning, &partitions)) == expected);
        for partition in partitions {
            let mut bytes = Vec::new();
            partition.put(&mut bytes);
            assert!(Partition::take(&mut &bytes[..]).is_some(), "the degrees add up");
        }
    }
}

#[test]
fn lesser_hubs_are_done_without_if_their_edges_would_pile_up_at_one_target() {
    let mut edges = skewed_without_locality(1_000_000);
    edges.iter_mut().step_by(2).for_each(|edge| edge.1 = 12_345);
    let partitioning = Alone::cut(&chunk_of(&edges), Sample::stride(edges.len() as u64, 16), 16, true);
    assert!(partitioning.hubs().ids().is_empty());
}

#[test]
fn partitioning_count_past_2_to_the_32() {
    // 64 billion edges between 8 billion vertices, in partitions that each have more than 2^32 edges.
    const STRIDE: u64 = 1 << 23;
    let vertices: Vec<u64> = (0..1 << 10).map(|nth| nth * STRIDE).collect();
    let edges = vertices.iter().flat_map(|&id| [(id, id + 1); 8]).collect();
    let Ok(partitioning) = Partitioning::choose(&Alone, &Sample { edges, vertices }, STRIDE, 8, None);
    assert_eq!((partitioning.edges(), partitioning.vertices()), (&[1 << 33; 8][..], &[1 << 30; 8][..]));
    assert_eq!([(1 << 32) - 1, 1 << 32, (1 << 33) - 1].map(|id| partitioning.partition_of(id).0), [3, 4, 7]);
    assert_eq!(Partitioning::from_bytes(&partitioning.to_bytes()), Some(partitioning));
}

/// One partition of three blocks, with rows of every length.
fn three_blocks() -> Partition {
    let target = |edge: u64| if edge.is_multiple_of(2) { edge.isqrt() } else { (edge * edge) % 100_003 };
    let edges = Vec::from_iter((0..400_000).map(|edge| (edge * 7 % 140_001, target(edge), edge as f64)));
    let chunk = chunk_of(&edges);
    Alone::build(&chunk, &Alone::cut(&chunk, 64, 1, false)).remove(0)
}

/// With the cost of finding them.
fn found_edges(
    partition: &Partition,
    indexes: &[SenderIndex],
    senders: &[usize],
    may_index: bool,
) -> (Vec<(usize, u64, f64)>, u64) {
    let senders =
        Vec::from_iter(senders.iter().map(|&number| Sender { number, degree: partition.degrees[number] }));
    let (mut edges, mut cost) = (Vec::new(), 0);
    for senders in senders.chunk_by(|a, b| a.number / BLOCK_SENDERS == b.number / BLOCK_SENDERS) {
        let block = senders[0].number / BLOCK_SENDERS;
        let read = || Ok::<_, Infallible>(partition.blocks[block].view());
        let Ok(more) = indexes[block].find(
            read,
            senders,
            (EdgeOrder::ByRow, may_index),
            |OutEdges { sender, rows, weights, targets }| {
                edges.extend(
                    rows.iter()
                        .zip(weights)
                        .map(|(&row, &weight)| (sender, targets.get(row as usize), weight)),
                );
                Ok(())
            },
        );
        cost += more;
    }
    (edges, cost)
}

#[test]
fn a_selection_has_the_edges_and_weights_of_its_rows() {
    let partition = three_blocks();
    let whole = partition.blocks[0].view();
    let runs = Vec::from_iter(whole.classes().flat_map(|rows| rows.chunks(3).step_by(2)));
    let rows_of = |block: BlockView, runs: &[Rows]| {
        let edges = runs.iter().flat_map(|run| run.chunks(1)).map(|row| block.edges(row));
        Vec::from_iter(
            edges.map(|edges| (block.senders()[edges.clone()].to_vec(), block.weights[edges].to_vec())),
        )
    };
    let selection = Block::select(whole, &runs);
    let selected = rows_of(selection.view(), &Vec::from_iter(selection.view().classes()));
    assert!(selected == rows_of(whole, &runs) && selected.iter().any(|(senders, _)| senders.len() > 16));
}

#[test]
fn searches_give_way_to_an_index_of_the_same_edges_once_they_have_cost_as_much() {
    let partition = three_blocks();
    let senders = Vec::from_iter((0..1000).step_by(7).chain([BLOCK_SENDERS - 1, 140_000]));
    let indexes = indexes_for(&partition);
    let (searched, search_cost) = found_edges(&partition, &indexes, &senders, true);
    assert_eq!(searched.len() as u32, senders.iter().map(|&sender| partition.degrees[sender]).sum::<u32>());
    assert!(search_cost < partition.block_edges() / 3 * 2, "the block between is left alone");

    let find_again = |_| {
        let (edges, cost) = found_edges(&partition, &indexes, &senders, true);
        assert!(edges == searched);
        cost
    };
    let costs = Vec::from_iter((0..60).map(find_again));
    assert_eq!(costs[..4], [search_cost; 4]);
    assert_eq!(costs[50..], [0; 10]);
}

#[test]
fn a_block_is_indexed_at_once_for_all_its_senders_but_never_without_leave() {
    let (partition, all) = (three_blocks(), Vec::from_iter(0..BLOCK_SENDERS));
    let indexes = indexes_for(&partition);
    found_edges(&partition, &indexes, &all, true);
    assert_eq!(found_edges(&partition, &indexes, &[0], true).1, 0);
    let others = Vec::from_iter(BLOCK_SENDERS..2 * BLOCK_SENDERS);
    assert!((0..3).all(|_| found_edges(&partition, &indexes, &others, false).1 > 0));
}

/// Fuzzing found sums that overflowed, and counts that would have been allocated by.
#[test]
fn a_count_that_is_far_too_large_makes_saved_partitioning_and_partitions_unreadable() {
    let graph = chunk_of(&Vec::from_iter((0..60).map(|edge| (edge % 20, edge % 3 * (edge % 7), 1.0))));
    let partitioning = Alone::cut(&graph, 1, 2, false);
    let mut bytes = partitioning.to_bytes();
    bytes.last_chunk_mut::<16>().unwrap().fill(0xff);
    assert_eq!(Partitioning::from_bytes(&bytes), None);

    let mut bytes = Vec::new();
    Alone::build(&graph, &partitioning)[0].put_unweighted(&mut bytes);
    for place in 0..bytes.len() {
        let damaged = [&bytes[..place], &[0x7f], &bytes[place + 1..]].concat();
        let Some(partition) = Partition::take_unweighted(&mut &damaged[..]) else { continue };
        let blocks = Vec::from_iter(partition.blocks.iter().map(Block::view));
        let lengths = blocks.iter().flat_map(|it| it.classes().flat_map(|rows| it.lengths(rows)));
        let degrees = partition.degrees.iter().map(|&degree| u64::from(degree));
        assert_eq!([lengths.sum::<usize>() as u64, degrees.sum()], [partition.block_edges(); 2], "{place}");
        for block in &blocks {
            assert!(
                block.senders().iter().all(|&sender| usize::from(sender) < block.sender_count()),
                "{place}"
            );
            assert!(block.sender_count() <= partition.senders.len(), "{place}");
        }
    }
}
