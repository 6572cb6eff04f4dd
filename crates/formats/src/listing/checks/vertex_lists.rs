//! Lists of vertices among the files of edges.
//!
//! Without a header, an id with two coordinates looks like a weighted edge. So a name that speaks of vertices raises a doubt,
//! whatever its other words are, and only the file's own header can settle it.

use std::collections::HashSet;

use lockstep_protocol::InputSpec;
use lockstep_store::Object;

use super::mixtures::ADVICE;
use crate::file::encoding::Encoding;
use crate::listing::find::FileSet;
use crate::listing::variants::named_schema;
use crate::reader::columns::{Request, Table};
use crate::reader::names;
use crate::{Error, Result, Weights};

const VERTEX_WORDS: [&str; 4] = ["nodes", "vertices", "nodelist", "vertexlist"];
const EDGE_WORDS: [&str; 3] = ["edge", "edges", "links"];
/// These count only in comparison with another file's path, since `node` may also be the machine that wrote a file.
const WEAK_VERTEX_WORDS: [&str; 2] = ["node", "vertex"];
const WEAK_EDGE_WORDS: [&str; 5] = ["edgelist", "link", "arcs", "rels", "relationships"];

/// What a path says of vertices and edges.
#[derive(Default)]
struct Subject<'a> {
    /// The path as far as its last name that speaks of vertices.
    mention: Option<&'a str>,
    edge_words: usize,
    /// Whether it needs no comparison with the other files' paths to raise a doubt.
    names_a_list: bool,
}

impl Subject<'_> {
    /// The folders of a whole URL, which the user has named, count only in comparison.
    fn of(path: &str, is_a_whole_url: bool) -> Subject<'_> {
        let (mut subject, mut end) = (Subject::default(), 0);
        for name in Encoding::strip_compression(path).split_inclusive('/') {
            let words = names::words(name);
            let count = |list: &[&str]| words.iter().filter(|word| list.contains(&word.as_str())).count();
            // LDBC Graphalytics names its lists of vertices `NAME.v`.
            let has_the_ending = name.to_ascii_lowercase().ends_with(".v");
            let names_a_list = count(&VERTEX_WORDS) > 0 && !(is_a_whole_url && name.ends_with('/'));
            subject.names_a_list =
                has_the_ending || (subject.names_a_list || names_a_list) && count(&EDGE_WORDS) == 0;
            subject.edge_words += count(&EDGE_WORDS) + count(&WEAK_EDGE_WORDS);
            end += name.len();
            if has_the_ending || count(&VERTEX_WORDS) + count(&WEAK_VERTEX_WORDS) > 0 {
                subject.mention = Some(&path[..end]);
            }
        }
        subject
    }
}

pub(in crate::listing) fn check(set: &FileSet, input: &InputSpec) -> Result<()> {
    let request = Request::new(Table::Edges, input, Weights::Ignored, None);
    // The user has then named both the files and their columns.
    if set.root.is_empty() && (request.gives_names() || request.insists_on_positions()) {
        return Ok(());
    }
    let files = Vec::from_iter(set.files.iter().filter(|file| file.bytes > 0));
    let shared = shared_folder(&files).len();
    let subjects =
        Vec::from_iter(files.iter().map(|it| Subject::of(&it.path[shared..], set.root.is_empty())));
    let most_edge_words = subjects.iter().map(|it| it.edge_words).max().unwrap_or(0);
    let (doubtful, others): (Vec<_>, Vec<_>) = files
        .into_iter()
        .zip(subjects)
        .partition(|(_, it)| it.names_a_list || it.mention.is_some() && it.edge_words < most_edge_words);
    let Some(&(other, _)) = others.first() else { return Ok(()) };
    // The parts in a folder have the same columns, so one file for each name is enough to look at.
    let mut seen = HashSet::new();
    for (file, subject) in doubtful {
        if seen.insert(subject.mention) && !has_a_header_of_edges(set, file, other, &request)? {
            return Err(Error::BadInput(format!(
                "{} seems to list vertices, but would be read as edges; {ADVICE}, and give it as --vertices. If it \
                 holds edges, rename it, or name its source and target in a header",
                set.url_of(file)
            )));
        }
    }
    Ok(())
}

/// A table of vertices may have columns such as `from` and `to` too, but then beside an id that the `other` file lacks.
fn has_a_header_of_edges(set: &FileSet, file: &Object, other: &Object, request: &Request) -> Result<bool> {
    let stores = set.open()?;
    let header = |file| named_schema(stores.file(file), request).map(|it| it.unwrap_or_default().names);
    let has_an_id = |header: &[String]| header.iter().any(|name| names::is_id(name));
    let own = header(file)?;
    Ok(request.is_named_by(&Vec::from_iter(own.iter().map(String::as_str)))
        && (!has_an_id(&own) || has_an_id(&header(other)?)))
}

/// Returns the start of all the paths, up to a slash. It says nothing of one file among the others.
fn shared_folder<'a>(files: &[&'a Object]) -> &'a str {
    let first = files.first().map_or("", |file| &file.path);
    let mut folders = first.rmatch_indices('/').map(|(at, _)| &first[..=at]);
    folders.find(|folder| files.iter().all(|file| file.path.starts_with(folder))).unwrap_or_default()
}
