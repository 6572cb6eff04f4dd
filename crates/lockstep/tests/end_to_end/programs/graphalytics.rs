//! The 24 validation cases of LDBC Graphalytics. They are not part of this repository: set
//! `LOCKSTEP_GRAPHALYTICS` to the absolute path of the folder `validation-graphs` of <https://github.com/ldbc/ldbc_graphalytics>.

use std::path::PathBuf;
use std::{env, fs};

use super::{answer, assert_agree, parse};
use crate::support::{Cluster, Site};

/// Ten times tighter than the benchmark's own. Its ranks are no more exact than that.
const RELATIVE_BOUND: f64 = 1e-5;

/// Each program's folder, and its command for the directed and the undirected graph there.
const OWN_GRAPHS: [(&str, [&str; 2]); 6] = [
    ("bfs", ["bfs --source 1"; 2]),
    ("cdlp", ["cdlp --iterations 5"; 2]),
    ("lcc", ["lcc"; 2]),
    ("pr", ["pagerank --iterations 14", "pagerank --iterations 26"]),
    ("sssp", ["sssp --source 1"; 2]),
    ("wcc", ["wcc"; 2]),
];

/// The same for the two graphs in `example`.
const EXAMPLES: [(&str, [&str; 2]); 6] = [
    ("BFS", ["bfs --source 1", "bfs --source 2"]),
    ("CDLP", ["cdlp --iterations 2"; 2]),
    ("LCC", ["lcc"; 2]),
    ("PR", ["pagerank --iterations 2"; 2]),
    ("SSSP", ["sssp --source 1", "sssp --source 2"]),
    ("WCC", ["wcc"; 2]),
];

#[test]
#[ignore = "it needs Graphalytics' validation graphs; scripts/test runs it if LOCKSTEP_GRAPHALYTICS names them"]
fn all_24_cases_pass_on_a_cluster() {
    let folder =
        PathBuf::from(env::var_os("LOCKSTEP_GRAPHALYTICS").expect("LOCKSTEP_GRAPHALYTICS is not set"));
    assert!(folder.is_dir(), "there is no {}", folder.display());
    let read = |name: &str| fs::read_to_string(folder.join(name)).ok();
    let site = Site::new();
    let cluster = Cluster::start(&site, 3);
    let check = |program: &str, graph: &str, is_directed: bool, expected: &str| {
        let (vertices, edges, is_listed_once) = match read(&format!("{graph}.e")) {
            Some(edges) => (read(&format!("{graph}.v")).unwrap(), edges, true),
            None => {
                let (vertices, edges) = from_adjacency_lists(&read(graph).unwrap());
                (vertices, edges, false)
            }
        };
        site.write("vertices.txt", vertices);
        site.write("edges.txt", edges);
        let mirror = if is_listed_once && !is_directed { "--undirected" } else { "" };
        let found =
            answer(&cluster, &format!("{program} --input edges.txt --vertices vertices.txt {mirror}"));
        assert_agree(&found, &parse(&read(expected).unwrap()), RELATIVE_BOUND, expected);
    };
    for (side, kind) in ["dir", "undir"].into_iter().enumerate() {
        for (name, programs) in OWN_GRAPHS {
            check(
                programs[side],
                &format!("{name}/{kind}-input"),
                side == 0,
                &format!("{name}/{kind}-output"),
            );
        }
        let graph = format!("example/example-{kind}ected");
        for (name, programs) in EXAMPLES {
            check(programs[side], &graph, side == 0, &format!("{graph}-{name}"));
        }
    }
}

/// Each line has a vertex and then its targets. Returns lines of vertices, and of edges.
fn from_adjacency_lists(text: &str) -> (String, String) {
    let (mut vertices, mut edges) = (String::new(), String::new());
    for mut ids in text.lines().map(str::split_whitespace) {
        let source = ids.next().unwrap();
        vertices += &format!("{source}\n");
        edges.extend(ids.map(|target| format!("{source} {target}\n")));
    }
    (vertices, edges)
}
