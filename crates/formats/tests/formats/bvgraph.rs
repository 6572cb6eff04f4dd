//! Graphs in WebGraph's format.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use dsi_bitstream::dispatch::Codes;
use lockstep_formats::{Listing, Reader, Result, Weights};
use lockstep_protocol::InputSpec;
use lockstep_testkit::{crawl_edges, write_bvgraph};
use webgraph::graphs::bvgraph::CompFlags;

use crate::support::{Folder, Graph, assert_bad_input, edges, read_splits};

/// A graph, as the files `g/crawl.*`.
struct Crawl {
    folder: Folder,
    expected: Graph,
}

impl Crawl {
    fn new(nodes: u64, flags: CompFlags) -> Crawl {
        let (folder, edges) = (Folder::new(), crawl_edges(nodes));
        write_bvgraph(Path::new(&folder.input("g/crawl").edges), nodes, &edges, flags);
        let sources: BTreeSet<u64> = edges.iter().map(|edge| edge.0).collect();
        let expected = Graph {
            edges: edges.iter().map(|&(source, target)| (source, target, 1.0)).collect(),
            vertices: (0..nodes).filter(|id| !sources.contains(id)).collect(),
        };
        Crawl { folder, expected }
    }

    fn input(&self, extension: &str) -> InputSpec {
        self.folder.input(&format!("g/crawl.{extension}"))
    }

    fn bytes(&self, extension: &str) -> Vec<u8> {
        fs::read(self.input(extension).edges).unwrap()
    }

    fn put(&self, extension: &str, content: impl AsRef<[u8]>) {
        fs::write(self.input(extension).edges, content).unwrap();
    }

    fn remove(&self, extension: &str) {
        fs::remove_file(self.input(extension).edges).unwrap();
    }

    fn set_property(&self, key: &str, value: impl std::fmt::Display) {
        let text = String::from_utf8(self.bytes("properties")).unwrap();
        let others: Vec<_> = text.lines().filter(|line| !line.starts_with(&format!("{key}="))).collect();
        self.put("properties", format!("{}\n{key}={value}\n", others.join("\n")));
    }

    fn read(&self, splits: usize) -> Result<Graph> {
        read_as_a_job_does(&self.input("graph"), splits)
    }

    /// With the offsets and then without, which leaves them as they were.
    fn both_ways(&self, check: impl Fn()) {
        let offsets = self.bytes("offsets");
        check();
        self.remove("offsets");
        check();
        self.put("offsets", offsets);
    }
}

fn read_as_a_job_does(input: &InputSpec, splits: usize) -> Result<Graph> {
    let listing = Listing::from_bytes(&Listing::list(input)?.to_bytes())?;
    let graph = read_splits(&Reader::new(&listing, input, Weights::Any)?, &listing.splits(splits))?;
    listing.check_edge_count(graph.edges.len() as u64)?;
    Ok(graph)
}

#[test]
fn any_count_of_splits_gives_each_edge_and_each_vertex_without_one_once_however_it_is_coded() {
    let usual = CompFlags::default();
    for flags in [
        usual,
        CompFlags { compression_window: 0, min_interval_length: 0, ..usual },
        CompFlags { compression_window: 30, max_ref_count: 20, min_interval_length: 2, ..usual },
        CompFlags { compression_window: 1, max_ref_count: 1, ..usual },
        CompFlags { max_ref_count: i32::MAX as usize, ..usual },
        CompFlags { outdegrees: Codes::Delta, references: Codes::Gamma, residuals: Codes::Pi(2), ..usual },
    ] {
        let crawl = Crawl::new(2_000, flags);
        crawl.both_ways(|| {
            for count in [1, 2, 7, 500] {
                assert!(crawl.read(count).unwrap() == crawl.expected, "{flags:?} in {count}");
            }
        });
    }
}

#[test]
fn a_graph_of_many_reads_and_batches_is_cut_evenly_with_or_without_offsets() {
    let crawl = Crawl::new(100_000, CompFlags::default());
    crawl.both_ways(|| {
        assert!(crawl.read(1).unwrap() == crawl.expected);
        let input = crawl.input("graph");
        let listing = Listing::list(&input).unwrap();
        let reader = Reader::new(&listing, &input, Weights::Ignored).unwrap();
        assert_eq!(listing.estimated_edges(), crawl.expected.edges.len() as u64);
        for split in listing.splits(20) {
            let edges = read_splits(&reader, &[split]).unwrap().edges.len();
            assert!(edges < crawl.expected.edges.len() / 18, "{edges}");
        }
    });
}

#[test]
fn zetak_applies_to_the_default_code_as_java_means_it() {
    let crawl = Crawl::new(500, CompFlags { residuals: Codes::Zeta(5), ..CompFlags::default() });
    crawl.set_property("compressionflags", "");
    assert!(crawl.read(3).unwrap() == crawl.expected);
}

#[test]
fn javas_flags_are_read_unless_blocks_have_two_codes() {
    let crawl = Crawl::new(500, CompFlags { blocks: Codes::Delta, ..CompFlags::default() });
    crawl.set_property("compressionflags", "OUTDEGREES_GAMMA | BLOCKS_DELTA | BLOCK_COUNT_DELTA");
    assert!(crawl.read(3).unwrap() == crawl.expected);
    crawl.set_property("compressionflags", "BLOCKS_DELTA | BLOCK_COUNT_GAMMA");
    assert_bad_input(crawl.read(3), &["different codes"]);
}

#[test]
fn a_graph_is_found_by_its_name_its_folder_or_a_glob_if_it_is_alone() {
    let crawl = Crawl::new(100, CompFlags::default());
    crawl.put("ef", "not needed");
    for path in ["g/crawl", "g", "g/*.graph"] {
        assert!(read_as_a_job_does(&crawl.folder.input(path), 2).unwrap() == crawl.expected, "{path}");
    }
    crawl.folder.write("g/more.tsv", "1 2\n");
    assert_bad_input(Listing::list(&crawl.folder.input("g")), &["more.tsv", "give", "g/crawl.graph"]);
    crawl.put("t.graph", crawl.bytes("graph"));
    assert_bad_input(Listing::list(&crawl.folder.input("g/*.graph")), &["crawl.t.graph as well as"]);
    crawl.remove("properties");
    assert_bad_input(crawl.read(1), &["without", "g/crawl.properties"]);
    assert_eq!(edges(&crawl.folder.write("text.graph", "1 2\n")), [(1, 2, 1.0)]);
}

#[test]
fn a_file_that_is_cut_short_is_refused() {
    let crawl = Crawl::new(200, CompFlags::default());
    // The last word may be padding.
    let cut = |extension: &str| {
        let whole = crawl.bytes(extension);
        for length in (0..whole.len() - 8).step_by(5) {
            crawl.put(extension, &whole[..length]);
            assert_bad_input(crawl.read(3), &["truncated"]);
        }
        crawl.put(extension, whole);
    };
    cut("offsets");
    crawl.both_ways(|| cut("graph"));
}

#[test]
fn properties_that_disagree_with_the_graph_are_refused() {
    let crawl = Crawl::new(2_000, CompFlags::default());
    let (intact, arcs) = (crawl.bytes("properties"), crawl.expected.edges.len());
    for (key, value, phrase) in [
        ("arcs", &*format!("{}", arcs + 1), &*format!("has {arcs} arcs")),
        ("arcs", &format!("{}", arcs - 1), &format!("declares {}", arcs - 1)),
        ("arcs", "0", "at least one edge"),
        ("nodes", "1900", "do not belong together"),
        ("nodes", "281474976710656", "do not belong together"),
        ("nodes", "many", "nodes is no likely number"),
        ("windowsize", "2", "impossible reference"),
        ("windowsize", "4000000000", "windowsize is over"),
        ("maxrefcount", "0", "more references than maxrefcount"),
        ("zetak", "2", "do not belong together"),
        ("endianness", "little", "big-endian"),
        ("compressionflags", "RESIDUALS_NIBBLE", "RESIDUALS_NIBBLE"),
        ("graphclass", "it.unimi.dsi.webgraph.EFGraph", "EFGraph"),
    ] {
        crawl.set_property(key, value);
        crawl.both_ways(|| assert_bad_input(crawl.read(50), &["g/crawl.", phrase]));
        crawl.put("properties", &intact);
    }
}

#[test]
fn damaged_offsets_never_change_the_graph() {
    let crawl = Crawl::new(400, CompFlags::default());
    let intact = crawl.bytes("offsets");
    for at in 0..intact.len() - 1 {
        // Swapping keeps the sum of the lengths more often than flipping does.
        let mut damaged = intact.clone();
        damaged.swap(at, at + 1);
        crawl.put("offsets", damaged);
        match crawl.read(9) {
            Ok(graph) => assert!(graph == crawl.expected, "at {at}"),
            Err(error) => assert!(crate::support::blames_content(&error), "{error}"),
        }
    }
}

/// There is no checksum, so a flipped bit may do no more than move some targets.
#[test]
fn a_damaged_graph_is_refused_unless_it_is_a_valid_one_of_the_same_size() {
    let crawl = Crawl::new(300, CompFlags::default());
    let intact = crawl.bytes("graph");
    crawl.both_ways(|| {
        for at in (0..intact.len() - 40).step_by(3) {
            let mut damaged = intact.clone();
            damaged[at] ^= 1 << (at % 8);
            crawl.put("graph", &damaged);
            match crawl.read(4) {
                Ok(graph) => {
                    assert!(
                        graph.edges.is_sorted_by(|a, b| a < b) && graph.edges.iter().all(|edge| edge.1 < 300)
                    );
                    assert!(graph == crawl.read(1).unwrap(), "at {at}");
                }
                Err(error) => assert!(crate::support::blames_content(&error), "{error}"),
            }
            damaged[at..at + 32].fill(if at % 2 == 0 { 0 } else { 0xff });
            crawl.put("graph", damaged);
            assert_bad_input(crawl.read(4), &["crawl.graph is truncated or damaged"]);
        }
    });
}

#[test]
fn a_change_to_any_of_the_files_is_noticed() {
    for extension in ["graph", "properties", "offsets"] {
        let crawl = Crawl::new(100, CompFlags::default());
        let input = crawl.input("graph");
        let listing = Listing::list(&input).unwrap();
        assert_eq!(listing.check_unchanged(), Ok(()));
        crawl.put(extension, [crawl.bytes(extension), vec![0]].concat());
        let phrases = [&format!("crawl.{extension} has changed")[..]];
        assert_bad_input(listing.check_unchanged(), &phrases);
        if extension == "graph" {
            let reader = Reader::new(&listing, &input, Weights::Any).unwrap();
            assert_bad_input(read_splits(&reader, &listing.splits(1)), &phrases);
        }
    }
}
