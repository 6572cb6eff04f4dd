//! Files in formats that Lockstep does not read, some of which would parse as a list of edges.

use std::ops::ControlFlow;

use lockstep_formats::{Listing, Reader, Result, Weights};
use lockstep_protocol::{Ids, InputSpec};

use crate::support::{Folder, assert_bad_input, edges, gzip, read};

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
