//! Lists of vertices among the files of edges.
//!
//! Without a header, an id with two coordinates looks like a weighted edge, so only names can show such a list. A sign counts
//! if some files have it and others do not. Each is judged alone, so that one which all files have hides no other.

use std::collections::HashSet;
use std::sync::LazyLock;

use lockstep_protocol::InputSpec;
use lockstep_store::Object;
use regex::Regex;

use super::mixtures::{ADVICE, stem};
use super::parts::write_of;
use crate::file::encoding::Encoding;
use crate::listing::decision::own_schema;
use crate::listing::find::FileSet;
use crate::listing::path_names::split_path;
use crate::reader::columns::{Request, Table};
use crate::reader::names;
use crate::{Error, Result, Weights};

const VERTEX_WORDS: [&str; 3] = ["nodes", "vertices", "nodelist"];
const EDGE_WORDS: [&str; 3] = ["edge", "edges", "links"];

/// It leaves out `node1` and `node-a`, which may be the machines that wrote the files.
static VERTICES: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new("(?i)nodes|vertices|(node|vertex)([./]|[_-]?(list|feat|label|attr|prop))")
        .expect("it is valid")
});
static EDGES: LazyLock<Regex> =
    LazyLock::new(|| Regex::new("(?i)edge|link|arcs|rels|relationships").expect("it is valid"));
/// It finds the size of a graph, as in `random_10k_nodes`.
static SIZE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new("(?i)[0-9][kmb]?[_ -]?(nodes|vertices)").expect("it is valid"));

pub(in crate::listing) fn check(set: &FileSet, input: &InputSpec) -> Result<()> {
    let request = Request::new(Table::Edges, input, Weights::Ignored, None);
    let files = Vec::from_iter(set.files.iter().filter(|file| file.bytes > 0));
    let judge = |sign: &dyn Fn(&str) -> bool, is_strong: bool| {
        let (doubtful, others): (Vec<&Object>, Vec<_>) = files.iter().partition(|file| sign(&file.path));
        let Some(other) = others.first() else { return Ok(()) };
        let mut writes = HashSet::new();
        for file in doubtful.into_iter().filter(|file| writes.insert(write_of(&set.url_of(file)))) {
            if !has_a_header_of_edges(set, [file, other], &request, is_strong)? {
                return Err(Error::BadInput(format!(
                    "{} seems to list vertices, but would be read as edges; {ADVICE}, and give it as --vertices. If it \
                     holds edges, rename it",
                    set.url_of(file)
                )));
            }
        }
        Ok(())
    };

    // The folders in a whole URL were named by the user, and say nothing of one file among the others.
    if set.root.is_empty() {
        let names = files.iter().map(|file| split_path(&file.path).1);
        let edge_subjects = HashSet::from_iter(names.filter(|name| !names_vertices(name)).map(subject));
        judge(&|path| is_given_by_mistake(split_path(path).1, &edge_subjects), true)?;
    } else {
        judge(&names_vertices, true)?;
    }
    if request.gives_names() || request.insists_on_positions() {
        return Ok(());
    }
    judge(&|path| is_about_vertices(split_path(path).1), false)?;
    let starts = files.iter().flat_map(|file| EDGES.find_iter(&file.path).map(|it| &file.path[..it.start()]));
    let before_edges = HashSet::from_iter(starts);
    judge(&|path| is_a_counterpart(path, &before_edges), false)
}

/// LDBC Graphalytics names its lists of vertices `NAME.v`.
fn names_vertices(path: &str) -> bool {
    let path = Encoding::strip_compression(path).to_ascii_lowercase();
    let has = |words: &[&str]| path.split(|it: char| !it.is_alphabetic()).any(|word| words.contains(&word));
    path.ends_with(".v") || has(&VERTEX_WORDS) && !has(&EDGE_WORDS)
}

/// A file that the user has named, such as `roads_to_new_nodes.csv`, may hold edges. It does not if its `name` is as short
/// as `road_nodes.csv`, or differs from another's only as `nodes_of_ny.csv` does from `edges_of_ny.csv`.
fn is_given_by_mistake(name: &str, edge_subjects: &HashSet<Vec<String>>) -> bool {
    names_vertices(name)
        && (Encoding::strip_compression(name).ends_with(".v")
            || stem(name).split(['_', '-', ' ']).count() <= 2
            || edge_subjects.contains(&subject(name)))
}

/// Returns the words of a file's `name`, less those for vertices and edges.
fn subject(name: &str) -> Vec<String> {
    let words = stem(name).split(|it: char| !it.is_alphanumeric()).map(str::to_ascii_lowercase);
    words
        .filter(|word| {
            !VERTEX_WORDS.contains(&&**word) && !EDGE_WORDS.contains(&word.trim_end_matches("list"))
        })
        .collect()
}

/// That holds for `street_nodes_of_ny.csv`, and not for `streets_between_nodes.csv`.
fn is_about_vertices(name: &str) -> bool {
    let words = names::words(stem(name));
    Encoding::strip_compression(name).ends_with(".v")
        || ["nodelist", "vertexlist"].contains(&&*words.concat())
        || VERTICES.is_match(name)
            && !SIZE.is_match(name)
            && !EDGES.is_match(name)
            && names::head(&words).is_some_and(|word| VERTEX_WORDS.contains(&word))
}

/// Whether a `path` goes on with vertices where another goes on with edges, as `ny/nodes/0.csv` beside `ny/edge_list.csv`.
fn is_a_counterpart(path: &str, before_edges: &HashSet<&str>) -> bool {
    VERTICES
        .find_iter(path)
        .any(|word| before_edges.contains(&path[..word.start()]) && !EDGES.is_match(&path[word.end()..]))
}

/// A table of vertices may have columns such as `from` and `to` too, so against a strong sign it takes the `other` file's
/// columns as well.
fn has_a_header_of_edges(
    set: &FileSet,
    [file, other]: [&Object; 2],
    request: &Request,
    is_strong: bool,
) -> Result<bool> {
    let stores = set.open()?;
    let header = |file| own_schema(stores.file(file), request).map(|it| it.unwrap_or_default().names);
    let (own, others) = (header(file)?, header(other)?);
    let names_the_ends = request.is_named_by(&Vec::from_iter(own.iter().map(String::as_str)));
    let further = Vec::from_iter(own.iter().filter(|name| !others.contains(name)));
    Ok(match names_the_ends {
        true if is_strong => further.is_empty(),
        true => !further.iter().any(|name| names::is_id(name)),
        false => !is_strong && further.is_empty() && !own.iter().all(|name| names::is_numbered(name)),
    })
}
