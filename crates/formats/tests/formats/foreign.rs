//! Files in formats that Lockstep does not read, some of which would parse as a list of edges.

use std::ops::ControlFlow;

use lockstep_formats::{Listing, Reader, Result, Weights};
use lockstep_protocol::{Ids, InputSpec};

use crate::support::{Folder, assert_bad_input, edges, gzip, read, with_columns};

/// Nearly any text is a list of edges between strings, so these ids are the harder case.
fn read_strings(input: &InputSpec) -> Result<()> {
    let input = InputSpec { ids: Ids::String, ..input.clone() };
    let listing = Listing::list(&input)?;
    let reader = Reader::new(&listing, &input, Weights::Ignored)?;
    let read = |split| reader.read_strings(split, &|_| 0, &mut |_| ControlFlow::Continue(()));
    listing.splits(3).iter().try_for_each(read)
}

#[track_caller]
fn assert_refused(input: &InputSpec, phrase: &str) {
    assert_bad_input(read(input, Weights::Ignored, 3), &[&input.edges, phrase]);
    assert_bad_input(read_strings(input), &[&input.edges, phrase]);
}

#[test]
fn a_list_of_checksums_is_refused_whatever_its_name() {
    let (folder, [one, other]) = (Folder::new(), ["0a".repeat(32), "b1".repeat(16)]);
    for line in [
        format!("{one}  links.csv"),
        format!("{other} *data/part-0"),
        format!("{other}  000000_0"),
        format!("SHA256 (links.csv) = {one}"),
    ] {
        assert_refused(&folder.write("files", format!("{line}\n")), "list of checksums");
    }
    for line in [format!("{one}  {other}"), format!("{one} links.csv"), format!("{one}\tlinks.csv")] {
        read_strings(&folder.write("edges", format!("{line}\n"))).unwrap();
    }
}

#[test]
fn aligned_edges_between_hashes_are_no_list_of_checksums() {
    let (folder, [one, other]) = (Folder::new(), ["0a".repeat(16), "b1".repeat(16)]);
    for rest in [format!("{other}  0.5"), format!("{other} 0.5"), "page  0.5".to_owned()] {
        read_strings(&folder.write("edges", format!("{one}  {rest}\n"))).unwrap();
    }
}

#[test]
fn files_that_other_tools_wrote_are_refused_by_the_name_of_their_format() {
    let folder = Folder::new();
    folder.python(
        r#"
import bz2, gzip, json, lzma, tarfile, zipfile, networkx as nx, numpy as np, pyarrow.feather, pyarrow.orc
text = "1\t2\n2\t3\n"
open("edges", "w").write(text)
for name, mode in [("tar", "w"), ("tgz", "w:gz")]:
    with tarfile.open(name, mode) as archive: archive.add("edges")
with zipfile.ZipFile("zip", "w") as archive: archive.write("edges")
table = pa.table({"src": [1], "dst": [2]})
pq.write_table(table, "table")
for name, content in {
    "bz2": bz2.compress(text.encode()), "xz": lzma.compress(text.encode()),
    "twice": gzip.compress(gzip.compress(text.encode())), "packed": gzip.compress(open("table", "rb").read()),
    "utf16": text.encode("utf-16"), "utf16le": text.encode("utf-16-le"), "utf16be": text.encode("utf-16-be"),
}.items(): open(name, "wb").write(content)
pyarrow.feather.write_feather(table, "feather")
pyarrow.orc.write_table(table, "orc")
np.save(open("npy", "wb"), np.array([[1, 2]]))
graph = nx.complete_graph(3, nx.DiGraph)
for name in ["adjlist", "multiline_adjlist", "gml", "graphml", "gexf", "pajek"]:
    getattr(nx, "write_" + name)(graph, name)
json.dump(nx.node_link_data(graph), open("json", "w"))
"#,
    );
    for (name, phrase) in [
        ("tar", "tar archive"),
        ("tgz", "tar archive"),
        ("zip", "zip archive"),
        ("bz2", "bzip2"),
        ("xz", "xz"),
        ("twice", "compressed twice"),
        ("packed", "compressed Parquet"),
        ("utf16", "UTF-16"),
        ("utf16le", "UTF-16"),
        ("utf16be", "UTF-16"),
        ("feather", "Arrow"),
        ("orc", "ORC"),
        ("npy", "NumPy"),
        ("adjlist", "adjacency list"),
        ("multiline_adjlist", "adjacency list"),
        ("gml", "GML"),
        ("graphml", "XML"),
        ("gexf", "XML"),
        ("pajek", "Pajek"),
        ("json", "JSON"),
    ] {
        assert_refused(&folder.input(name), phrase);
    }
}

#[test]
fn text_in_another_format_is_refused_whether_plain_or_compressed() {
    let folder = Folder::new();
    let ring = |vertices: u64| -> String {
        let line = |at: u64| format!("{} {}\n", (at + vertices - 1) % vertices + 1, (at + 1) % vertices + 1);
        format!("{vertices} {vertices}\n{}", String::from_iter((0..vertices).map(line)))
    };
    for (name, text, phrase) in [
        ("out.links", "% bip unweighted\n% 2 2 2\n1 1\n2 1\n", "bipartite"),
        ("out.links", "% sym unweighted\n1 2\n", "pass --undirected"),
        ("links", "digraph G {\na -> b\n}\n", "DOT"),
        ("links", "version https://git-lfs.github.com/spec/v1\noid sha256:4d7a\nsize 12\n", "git lfs pull"),
        ("links", "<!DOCTYPE html>\n<p>Not found</p>\n", "HTML"),
        ("links.adj", "1 2 3\n2 3 1\n", "adjacency list"),
        ("links", &ring(5), "METIS"),
        ("links", &ring(5_000), "METIS"),
        ("links.graph", "% weights on edges\n3 2 1\n2 9\n1 9 3 8\n2 8\n", "METIS"),
    ] {
        assert_refused(&folder.write(name, text), phrase);
        assert_refused(&folder.write(&format!("{name}.gz"), gzip(text.as_bytes())), phrase);
    }
}

#[test]
fn a_format_is_judged_by_what_follows_comments_of_any_length() {
    let folder = Folder::new();
    let counted = String::from_iter((0..900).map(|at| format!("{} {}\n", at % 97, at % 89)));
    for bytes in [8_150, 8_192, 262_100, 300_000] {
        let comments = |mark: &str| format!("{mark} {}\n", "x".repeat(47)).repeat(bytes / 50);
        for (text, phrase) in [
            (comments("%") + "5 5\n5 2\n1 3\n2 4\n3 5\n4 1\n", "METIS"),
            (comments("%") + "*Vertices 2\n*Arcs 1\n1 2\n", "Pajek"),
            (comments("#") + "100 900\n" + &counted, "numbers of vertices and edges"),
        ] {
            assert_refused(&folder.write("links", &text), phrase);
            assert_refused(&folder.write("links.gz", gzip(text.as_bytes())), phrase);
        }
        assert_eq!(edges(&folder.write("roads", comments("c") + "p sp 2 1\na 1 2 5\n")), [(1, 2, 5.0)]);
        assert_eq!(edges(&folder.write("links", comments("#") + "1 2\n")), [(1, 2, 1.0)]);
    }
}

#[test]
fn a_metis_graph_whose_start_shows_no_edge_from_both_ends_is_refused() {
    let (folder, vertices) = (Folder::new(), 20_000);
    let line =
        |at: u64| format!("{} {}\n", (at + 7_001) % vertices + 1, (at + vertices - 7_001) % vertices + 1);
    let text = format!("{vertices} {vertices}\n{}", String::from_iter((0..vertices).map(line)));
    assert_refused(&folder.write("links", &text), "METIS");
    assert_refused(&folder.write("links.gz", gzip(text.as_bytes())), "METIS");
}

#[test]
fn a_comment_that_shows_another_kind_of_file_to_be_joined_on_is_refused() {
    let (folder, rows) = (Folder::new(), "1 2\n".repeat(5_000));
    let joined = |top: &str, comment: &str| folder.write("links", format!("{top}{rows}{comment}\n3 4\n"));
    for (top, comment, phrase) in [
        ("", "%%MatrixMarket matrix coordinate pattern symmetric", "Matrix Market"),
        ("% asym unweighted\n", "% sym unweighted", "--undirected"),
        ("# Some links\n% bip unweighted\n", "", "bipartite"),
        ("", "# dst src", "another order"),
        ("", "# columns: dst src", "another order"),
        ("# src dst\n", "# ToNodeId\tFromNodeId", "another order"),
        ("# dst src\n", "# src dst", "another order"),
    ] {
        assert_bad_input(read(&joined(top, comment), Weights::Ignored, 3), &["line", phrase]);
    }
    for (top, comment) in
        [("", "# src dst"), ("# dst src\n", "# dst src"), ("", "# to be taken from here"), ("", "# to")]
    {
        assert_eq!(edges(&joined(top, comment)).len(), 5_001);
    }
    assert_eq!(edges(&with_columns(joined("", "# dst src"), &["1", "2"])).len(), 5_001);
    let symmetric = joined("% sym unweighted\n", "% sym unweighted");
    assert_eq!(edges(&InputSpec { undirected: true, ..symmetric }).len(), 5_001);
}

#[test]
fn a_late_comment_that_lists_no_columns_in_another_order_is_only_a_comment() {
    let folder = Folder::new();
    for (top, comment) in [
        ("", "# target node"),
        ("", "# destination"),
        ("", "# from node, to node"),
        ("node1 node2\n", "# from to"),
    ] {
        assert_eq!(edges(&folder.write("links", format!("{top}5 6\n{comment}\n7 8\n"))).len(), 2);
    }
    let vertices = Some(folder.write("pages", "5\n# source node\n6\n").edges);
    let input = InputSpec { vertices, ..folder.input("links") };
    assert_eq!(read(&input, Weights::Ignored, 1).unwrap().vertices, [5, 6]);
}

#[test]
fn the_last_row_counts_as_evidence_even_without_its_newline() {
    let indexed = Folder::new();
    assert_bad_input(
        read(&indexed.write("links.csv", "0,7,8\n1,8,9"), Weights::Ignored, 1),
        &["pandas' index"],
    );
}

#[test]
fn lists_of_edges_that_resemble_another_format_are_read() {
    let folder = Folder::new();
    assert_eq!(edges(&folder.write("links", "% asym unweighted\n1 2\n")).len(), 1);
    assert_eq!(edges(&folder.write("links", "% sym links between files\n1 2\n")).len(), 1);
    let symmetric = folder.write("links", "% sym unweighted\n1 2\n");
    assert_eq!(edges(&InputSpec { undirected: true, ..symmetric }).len(), 1);
    assert_eq!(edges(&folder.write("links", "3 3\n2 3\n1 3\n1 2\n")).len(), 4);
    let descending: String = (1..5_000).rev().map(|id| format!("{} {id}\n", id + 1)).collect();
    assert_eq!(edges(&folder.write("links.graph", descending)).len(), 4_999);
    for text in [
        "ORCID\tBZh9\n",
        "BZh9\tORCID\n",
        "graph theory\n",
        "<http://a>\t<http://b>\n",
        "{a}\t[b]\n",
        "p q 1\n",
    ] {
        let input = InputSpec { header: Some(false), ..folder.write("links", text) };
        assert_eq!(read_strings(&input), Ok(()), "{text}");
    }
}
