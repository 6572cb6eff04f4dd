//! Input that is made as it is read, and the files that are written from it.

use std::collections::BTreeSet;

use lockstep_formats::RowOrder::{Fetch, Natural, Shuffled};
use lockstep_formats::{ExportError, Files, Listing, Reader, Share, Weights, export};
use lockstep_generate::Recipe;
use lockstep_protocol::{InputSpec, OutputFormat};

use crate::support::{Edge, Folder, assert_bad_input, edges, read, read_splits};

fn generated(rest: &str) -> InputSpec {
    InputSpec { edges: format!("generated:{rest}"), ..InputSpec::default() }
}

fn recipe(input: &InputSpec) -> Recipe {
    Recipe::from_url(&input.edges).unwrap().unwrap()
}

fn files(count: u32, format: OutputFormat) -> Files<'static> {
    Files { count, format, share: None, order: Natural, is_uneven: false, vertices_url: None }
}

#[test]
fn the_splits_of_a_generated_graph_hold_its_edges_however_many_there_are() {
    for rest in [
        "web?scale=11&directory-links=20000",
        "power-law?scale=10&ids=random",
        "road?side=75&ids=scrambled",
        "road?side=2",
    ] {
        let (input, mut expected) = (generated(rest), Vec::new());
        let graph = recipe(&input).graph().unwrap();
        graph.edges(0..graph.positions(), |edge| expected.push((edge.source, edge.target, edge.weight)));
        for splits in [1, 7, 1000] {
            assert!(read(&input, Weights::Any, splits).unwrap().edges == expected, "{rest} in {splits}");
        }
    }
}

#[test]
fn fetch_order_has_the_same_edges_with_each_source_in_one_run_and_the_sources_at_random() {
    for rest in
        ["web?scale=10", "web?scale=9&copies=5", "web?scale=9&copies=3&ids=random", "road?side=30&copies=2"]
    {
        let (natural, fetch) = (generated(rest), generated(&format!("{rest}&order=fetch")));
        assert_eq!(Recipe::from_url(&recipe(&fetch).to_string()).unwrap(), Some(recipe(&fetch)));
        let pages =
            |edges: Vec<Edge>| Vec::from_iter(edges.chunk_by(|a, b| a.0 == b.0).map(<[Edge]>::to_vec));
        let (natural, mut fetched) =
            (pages(edges(&natural)), pages(read(&fetch, Weights::Any, 11).unwrap().edges));
        let place = |page: &Vec<Edge>| natural.iter().position(|it| it[0].0 == page[0].0).unwrap();
        let eighths = BTreeSet::from_iter(fetched[..100].iter().map(|page| place(page) * 8 / natural.len()));
        assert_eq!(eighths.len(), 8, "{rest}");
        fetched.sort_by_cached_key(place);
        assert!(fetched == natural, "{rest}");
    }
}

#[test]
fn a_lift_of_files_is_the_lift_of_the_graph_that_they_hold() {
    let base = Folder::new();
    let url = base.input("a&b=c").edges;
    export(&recipe(&generated("road?scale=10")), &url, files(3, OutputFormat::Tsv)).unwrap();
    let lifted = edges(&generated(&format!("files?scale=10&copies=5&base={url}")));
    assert!(lifted == edges(&generated("road?scale=10&copies=5")));
    let in_base = |&(source, target, weight): &Edge| (source % 1024, target % 1024, weight);
    assert!(lifted.iter().map(in_base).eq(edges(&base.input("a&b=c")).repeat(5)));
}

#[test]
fn listed_vertices_are_copied_with_the_base() {
    let folder = Folder::new();
    let input = InputSpec {
        vertices: Some(folder.write("ids", "1\n15\n").edges),
        ..generated("web?scale=4&copies=3")
    };
    assert_eq!(read(&input, Weights::Any, 4).unwrap().vertices, [1, 15, 17, 31, 33, 47]);
}

#[test]
fn a_base_whose_ids_reach_into_the_next_copy_is_refused() {
    let folder = Folder::new();
    let url = folder.write("edges", "1 2\n3 16\n").edges;
    assert_bad_input(
        read(&generated(&format!("files?scale=4&copies=2&base={url}")), Weights::Any, 1),
        &["id 16", "scale"],
    );
}

#[test]
fn the_files_hold_the_same_edges_whatever_their_number_and_format() {
    let input = generated("road?scale=10&copies=3");
    for (count, format) in [(1, OutputFormat::Tsv), (7, OutputFormat::Parquet), (2, OutputFormat::Csv)] {
        let folder = Folder::new();
        let output = folder.input("out");
        let written = export(&recipe(&input), &output.edges, files(count, format)).unwrap();
        assert_eq!(std::fs::read_dir(&output.edges).unwrap().count(), count as usize);
        assert_eq!(written, edges(&input).len() as u64);
        assert!(edges(&output) == edges(&input));
    }
}

#[test]
fn shares_make_up_the_graph_in_any_order_and_may_be_repeated() {
    let (input, folder) = (generated("web?scale=10&copies=3"), Folder::new());
    let output = folder.input("out");
    let write = |index| {
        let files = Files { share: Share::new(index, 4), ..files(10, OutputFormat::Parquet) };
        (index, export(&recipe(&input), &output.edges, files).unwrap())
    };
    let written = BTreeSet::from([2, 0, 3, 2, 1].map(write));
    assert_eq!(written.iter().map(|(_, edges)| edges).sum::<u64>(), edges(&input).len() as u64);
    assert!(edges(&output) == edges(&input));
}

#[test]
fn shuffled_files_hold_the_same_edges_and_each_has_sources_from_all_over_the_graph() {
    let sorted = |mut edges: Vec<Edge>| {
        edges.sort_by(|a, b| a.partial_cmp(b).unwrap());
        edges
    };
    for (rest, count) in [("road?scale=10&copies=7", 3), ("web?scale=10&copies=3", 10), ("web?scale=10", 4)] {
        let (input, folder) = (generated(rest), Folder::new());
        let shuffled = Files { order: Shuffled, ..files(count, OutputFormat::Tsv) };
        let (whole, in_shares) = (folder.input("whole"), folder.input("shares"));
        export(&recipe(&input), &whole.edges, shuffled).unwrap();
        for share in [2, 0, 1].map(|index| Share::new(index, 3)) {
            export(&recipe(&input), &in_shares.edges, Files { share, ..shuffled }).unwrap();
        }
        assert!(edges(&whole) == edges(&in_shares), "{rest}");
        assert!(sorted(edges(&whole)) == sorted(edges(&input)), "{rest}");

        let first_rows = &edges(&folder.input("whole/part-00001.tsv"))[..500];
        let sixteenths = first_rows.iter().map(|edge| edge.0 * 16 / recipe(&input).positions());
        assert_eq!(BTreeSet::from_iter(sixteenths).len(), 16, "{rest}");
    }
}

#[test]
fn fetch_order_keeps_the_links_of_each_page_together_and_mixes_the_pages_of_all_copies() {
    for rest in ["web?scale=10&copies=3", "web?scale=12"] {
        let (input, folder) = (generated(rest), Folder::new());
        let (written, fetch) = (folder.input("out"), Files { order: Fetch, ..files(3, OutputFormat::Tsv) });
        export(&recipe(&input), &written.edges, fetch).unwrap();
        let rows = edges(&written);
        let mut pages = Vec::from_iter(rows.chunk_by(|a, b| a.0 == b.0));
        let sixteenths = pages[..200].iter().map(|links| links[0].0 * 16 / recipe(&input).positions());
        assert_eq!(BTreeSet::from_iter(sixteenths).len(), 16, "{rest}");
        pages.sort_by_key(|links| links[0].0);
        assert!(pages.windows(2).all(|two| two[0][0].0 < two[1][0].0), "{rest}");
        assert!(pages.concat() == edges(&input), "{rest}");
    }
}

#[test]
fn hashed_copies_are_the_same_graph_in_uneven_files_that_any_shares_write_alike() {
    let pairs = |edges: Vec<Edge>| {
        let mut pairs = Vec::from_iter(edges.into_iter().map(|edge| (edge.0, edge.1)));
        pairs.sort_unstable();
        pairs
    };
    let (input, natural) =
        (generated("web?scale=10&ids=random&copies=3"), generated("web?scale=10&copies=3"));
    let hashing = recipe(&input).hashing().unwrap();
    let unhashed =
        edges(&input).into_iter().map(|edge| (hashing.invert(edge.0), hashing.invert(edge.1), edge.2));
    assert!(Vec::from_iter(unhashed) == edges(&natural));
    assert_eq!(BTreeSet::from_iter(edges(&input).iter().map(|edge| edge.0 >> 60)).len(), 16);

    for order in [Natural, Fetch, Shuffled] {
        let folder = Folder::new();
        let uneven = Files { order, is_uneven: true, ..files(20, OutputFormat::Tsv) };
        let (whole, in_shares) = (folder.input("whole"), folder.input("shares"));
        export(&recipe(&input), &whole.edges, uneven).unwrap();
        for share in [2, 0, 1].map(|index| Share::new(index, 3)) {
            export(&recipe(&input), &in_shares.edges, Files { share, ..uneven }).unwrap();
        }
        assert!(edges(&whole) == edges(&in_shares) && pairs(edges(&whole)) == pairs(edges(&input)));
        let rows = (0..20).map(|file| edges(&folder.input(&format!("whole/part-{file:05}.tsv"))).len());
        let rows = BTreeSet::from_iter(rows);
        assert!(rows.last().unwrap() / rows.first().unwrap() >= 6, "{rows:?}");
    }
}

#[test]
fn the_edges_in_dense_parquet_files_are_estimated_from_a_footer() {
    let folder = Folder::new();
    let written = folder.input("edges");
    let uneven = Files { is_uneven: true, ..files(5, OutputFormat::Parquet) };
    let edges = export(&recipe(&generated("web?scale=18")), &written.edges, uneven).unwrap();
    let estimate = Listing::list(&written).unwrap().estimated_edges();
    assert!(estimate.abs_diff(edges) < edges / 5, "{estimate} for {edges}");
}

#[test]
fn vertices_in_no_edge_are_written_apart_or_else_refused() {
    let folder = Folder::new();
    // The first has the vertex 4 in no edge, and 2 only as a target.
    for (name, text, isolated) in
        [("gap.gr", "p sp 4 2\na 1 2 1\na 3 1 1\n", &[4, 12][..]), ("full.gr", "p sp 2 1\na 1 2 1\n", &[])]
    {
        let input = generated(&format!("files?scale=3&copies=2&base={}", folder.write(name, text).edges));
        let [alone, output, vertices] =
            ["alone", "out", "ids"].map(|it| folder.input(&format!("{name}-{it}")));
        let outcome = export(&recipe(&input), &alone.edges, files(2, OutputFormat::Tsv));
        assert_eq!(
            matches!(outcome, Err(ExportError::IsolatedVertices { count: 1, first: 4 })),
            name == "gap.gr"
        );

        let files = Files { vertices_url: Some(&vertices.edges), ..files(2, OutputFormat::Tsv) };
        export(&recipe(&input), &output.edges, files).unwrap();
        let written = read(&InputSpec { vertices: Some(vertices.edges), ..output }, Weights::Any, 3).unwrap();
        assert_eq!((written.edges, &written.vertices[..]), (edges(&input), isolated));
    }
}

#[test]
fn a_folder_with_other_files_in_it_is_refused() {
    for (older, share) in [
        ("older.tsv", None),
        ("part-00000.tsv", None),
        ("older.tsv", Share::new(0, 2)),
        ("part-00000.tsv", Share::new(0, 2)),
        ("part-00001.tsv", Share::new(0, 2)),
        ("part-00002.tsv", Share::new(0, 2)),
    ] {
        let folder = Folder::new();
        folder.write(older, "1\t2\n");
        let files = Files { share, ..files(2, OutputFormat::Tsv) };
        let result = export(&recipe(&generated("web?scale=4")), &folder.input("").edges, files);
        assert!(matches!(result, Err(ExportError::FolderInUse(_))), "{older}");
    }
}

#[test]
fn a_share_replaces_no_file_of_another_graph_of_the_vertices_or_of_its_base() {
    let folder = Folder::new();
    let url = |name| folder.input(name).edges;
    let share = Files { share: Share::new(0, 2), ..files(2, OutputFormat::Tsv) };
    let write = |rest: &str, output, files| export(&recipe(&generated(rest)), &url(output), files);
    write("web?scale=4", "out", share).unwrap();
    assert!(matches!(write("web?scale=5", "out", share), Err(ExportError::FolderInUse(_))));
    let shuffled = Files { order: Shuffled, ..share };
    assert!(matches!(write("web?scale=4", "out", shuffled), Err(ExportError::FolderInUse(_))));

    folder.write("base/part-00000.tsv", "1\t2\n");
    let (lift, base) = (format!("files?scale=2&copies=3&base={}", url("base")), url("base"));
    assert!(matches!(write(&lift, "base", share), Err(ExportError::FolderInUse(_))));
    assert!(matches!(write(&lift, "base/lift", share), Err(ExportError::FolderInBase(_))));
    let with_vertices = Files { vertices_url: Some(&base), ..share };
    assert!(matches!(write(&lift, "lift", with_vertices), Err(ExportError::FolderInUse(_))));
    assert_eq!(edges(&folder.input("base")), [(1, 2, 1.0)]);
}

#[test]
fn the_files_have_the_weights_of_their_base_wherever_those_begin() {
    let folder = Folder::new();
    folder.write("base/a.tsv", "0\t1\n");
    folder.write("base/b.tsv", "1\t2\t5\n0\t2\t-0.25\n");
    let lift = generated(&format!("files?scale=2&copies=2&base={}", folder.input("base").edges));
    let sorted = |mut edges: Vec<Edge>| {
        edges.sort_by_key(|edge| (edge.0, edge.1));
        edges
    };
    for (format, order) in
        [(OutputFormat::Tsv, Natural), (OutputFormat::Parquet, Natural), (OutputFormat::Tsv, Shuffled)]
    {
        let written = folder.input(&format!("{format:?}-{order:?}"));
        for share in [Share::new(0, 2), Share::new(1, 2)] {
            export(&recipe(&lift), &written.edges, Files { share, order, ..files(2, format) }).unwrap();
        }
        assert_eq!(sorted(edges(&written)), sorted(edges(&lift)));
    }

    // A program that uses no weights can read this base, so it can be written too.
    let base = folder.write("labelled.tsv", "0\t1\tlink\n1\t2\tlink\n").edges;
    let written = folder.input("unweighted");
    export(
        &recipe(&generated(&format!("files?scale=2&base={base}"))),
        &written.edges,
        files(1, OutputFormat::Tsv),
    )
    .unwrap();
    assert_eq!(edges(&written), [(0, 1, 1.0), (1, 2, 1.0)]);
}

#[test]
fn a_base_with_one_weight_that_is_no_number_is_written_without_weights() {
    let folder = Folder::new();
    for odd in ["NaN", "unknown"] {
        folder.write(&format!("{odd}/a.tsv"), "0\t1\t5\n");
        folder.write(&format!("{odd}/b.tsv"), format!("{}0\t1\t{odd}\n", "0\t1\t5\n".repeat(20_000)));
        let base = generated(&format!("files?scale=2&base={}", folder.input(odd).edges));
        let written = folder.input(&format!("without-{odd}"));
        for share in [Share::new(0, 2), Share::new(1, 2)] {
            export(&recipe(&base), &written.edges, Files { share, ..files(2, OutputFormat::Tsv) }).unwrap();
        }
        assert!(edges(&written) == [(0, 1, 1.0); 20_002]);
    }
}

#[test]
fn a_negative_id_of_a_base_is_not_written_as_a_large_one() {
    let folder = Folder::new();
    let base = folder.write("base.tsv", "1\t2\n-1\t1\n").edges;
    for order in [Natural, Fetch, Shuffled] {
        let written = folder.input(&format!("out-{order:?}"));
        let files = Files { order, ..files(1, OutputFormat::Tsv) };
        let outcome =
            export(&recipe(&generated(&format!("files?scale=2&base={base}"))), &written.edges, files);
        assert!(outcome.unwrap_err().to_string().contains("negative"));
        assert!(read(&written, Weights::Any, 1).is_err());
    }
}

#[test]
fn shares_go_together_only_if_their_bases_have_the_same_content() {
    let folder = Folder::new();
    let write = |content: &str, index| {
        let lift =
            generated(&format!("files?scale=2&copies=2&base={}", folder.write("base.tsv", content).edges));
        let share = Files { share: Share::new(index, 2), ..files(2, OutputFormat::Tsv) };
        export(&recipe(&lift), &folder.input("out").edges, share)
    };
    write("0\t1\n2\t3\n", 0).unwrap();
    assert!(write("0\t2\n1\t3\n", 1).unwrap_err().to_string().contains("another version of the base"));
    // Each machine may have a copy of its own.
    write("0\t1\n2\t3\n", 1).unwrap();
}

#[test]
fn a_graph_that_lacks_a_share_or_whose_writing_failed_is_refused_as_input() {
    let folder = Folder::new();
    let first_share = Files { share: Share::new(0, 2), ..files(2, OutputFormat::Tsv) };
    export(&recipe(&generated("web?scale=8")), &folder.input("all/shares").edges, first_share).unwrap();
    // Only the first of these two files can be lifted.
    folder.write("base/a.tsv", "1\t2\n");
    folder.write("base/b.tsv", "1\t9\n");
    let lift = recipe(&generated(&format!("files?scale=2&copies=2&base={}", folder.input("base").edges)));
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    one_thread
        .install(|| export(&lift, &folder.input("failed").edges, files(4, OutputFormat::Tsv)))
        .unwrap_err();
    for name in ["all/shares", "all/shares/*.tsv", "all", "failed"] {
        assert_bad_input(read(&folder.input(name), Weights::Any, 1), &["part-00001.tsv is missing"]);
    }
}

#[test]
fn other_programs_read_the_parquet_files() {
    let (input, folder) = (generated("power-law?scale=10&ids=random"), Folder::new());
    export(&recipe(&input), &folder.input("out").edges, files(2, OutputFormat::Parquet)).unwrap();
    let sum: u128 = edges(&input).iter().map(|&(source, target, _)| u128::from(source ^ target)).sum();
    folder.python(&format!(
        "for rows in (duckdb.sql(\"from 'out/*.parquet'\").fetchall(), pl.read_parquet('out/*.parquet').rows(), pl.from_arrow(pq.read_table('out')).rows()):\n    assert sum(src ^ dst for src, dst in rows) == {sum}"
    ));
}

#[test]
fn the_splits_of_more_than_2_to_the_32_vertices_reach_the_last() {
    for (rest, vertices) in [("web?scale=33", 1 << 33), ("web?scale=24&copies=300", 300 << 24)] {
        let input = generated(rest);
        let listing = Listing::list(&input).unwrap();
        assert_eq!(listing.estimated_edges() / vertices, 16);
        let (reader, splits) =
            (Reader::new(&listing, &input, Weights::Any).unwrap(), listing.splits(1 << 18));
        let edges = read_splits(&reader, &splits[splits.len() - 1..]).unwrap().edges;
        assert!((vertices - 20..vertices).contains(&edges.last().unwrap().0), "{rest}");
        assert!(edges.iter().all(|&(source, target, _)| source >= vertices - (1 << 15) && target < vertices));
    }
}
