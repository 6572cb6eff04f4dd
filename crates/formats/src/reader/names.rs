//! The column names that settle what a column holds. `docs/input.md` lists them for users.
//!
//! Case and punctuation do not count, and words for "vertex" may stand around a word for its role, so
//! `FromNodeId` and `src_id` are sources. Other words count only in a [pair](paired_ends), as `src_port` is no vertex beside `dst`.

use std::fmt::Debug;
use std::sync::LazyLock;

use regex::Regex;

const VERTEX_WORDS: [&str; 6] = ["id", "node", "vertex", "page", "url", "user"];
const SOURCE_WORDS: [&str; 4] = ["src", "source", "from", "origin"];
const TARGET_WORDS: [&str; 6] = ["dst", "dest", "destination", "target", "tgt", "to"];

/// Each list of names is tried only if no column has a name from the list before it.
pub(super) const WEIGHTS: [&[&str]; 2] =
    [&["weight", "weights", "edgeweight"], &["cost", "distance", "dist", "length"]];
pub(super) const IDS: [&[&str]; 2] = [&["id", "vertexid", "nodeid"], &["vertex", "node"]];
pub(super) const VALUES: [&[&str]; 2] = [&["value"], &["rank", "pagerank", "score"]];

const PREPOSITIONS: [&str; 12] =
    ["of", "per", "by", "to", "from", "in", "at", "on", "for", "with", "between", "among"];

/// A column of one of these holds no vertices.
const MEASURES: &str =
    "date datetime time timestamp ts year month week day hour duration amount value count bytes packets";
/// A pair of these says more about an edge or its ends, as `valid_from` and `valid_to` do.
const ATTRIBUTES: &str =
    "valid effective active age port lat latitude lon lng longitude x y type kind label degree";

/// These label an edge, so nobody means them as weights.
const EDGE_LABELS: [&str; 3] = ["id", "edgeid", "index"];

/// pandas, Arrow, DuckDB, Polars, Spark and R put these before a number to name a column that has no name.
const NUMBERING_PREFIXES: [&str; 7] = ["", "f", "col", "column", "c", "v", "x"];

/// Returns the words of `event_day`, `eventDay` or `EVENT-DAY-2`, in lower case.
pub(crate) fn words(name: &str) -> Vec<String> {
    static WORD: LazyLock<Regex> = LazyLock::new(|| Regex::new("[A-Z]?[a-z]+|[A-Z]+").expect("it is valid"));
    WORD.find_iter(name).map(|it| it.as_str().to_ascii_lowercase()).collect()
}

/// Returns the word that says what a name stands for: `visits` in both `page_visits` and `visits_per_page`.
pub(crate) fn head(words: &[String]) -> Option<&str> {
    words.iter().map(String::as_str).take_while(|word| !PREPOSITIONS.contains(word)).last()
}

/// Whether a column of this name holds vertices, as `user` and `account_id` do. `visits_per_id` does not.
pub(crate) fn holds_vertices(name: &str) -> bool {
    let whole = normalised(name);
    is_source(name)
        || is_target(name)
        || matches!(head(&words(name)), Some("id" | "ids" | "uid"))
        || whole.len() > 1 && matches!(without_vertex_words(&whole), "" | "s" | "seed" | "seeds" | "vertices")
}

fn normalised(name: &str) -> String {
    name.chars().filter(|letter| letter.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

pub(super) fn is_among(name: &str, words: &[&str]) -> bool {
    words.contains(&normalised(name).as_str())
}

pub(crate) fn is_weight(name: &str) -> bool {
    WEIGHTS.iter().any(|words| is_among(name, words))
}

pub(crate) fn is_edge_label(name: &str) -> bool {
    is_among(name, &EDGE_LABELS)
}

pub(crate) fn is_id(name: &str) -> bool {
    IDS.iter().any(|words| is_among(name, words))
}

pub(crate) fn is_source(name: &str) -> bool {
    names_an_end(name, &SOURCE_WORDS)
}

pub(crate) fn is_target(name: &str) -> bool {
    names_an_end(name, &TARGET_WORDS)
}

pub(crate) fn is_value(name: &str) -> bool {
    VALUES.iter().any(|words| is_among(name, words))
}

pub(crate) fn is_well_known(name: &str) -> bool {
    is_source(name) || is_target(name) || is_weight(name) || is_id(name) || is_value(name)
}

/// Rules out most ids as names of a source or a target, quickly enough to be asked of every row.
pub(crate) fn may_name_an_end(cell: &[u8]) -> bool {
    const LONGEST_BYTES: usize = 24;
    let is_kept = |byte: &u8| !byte.is_ascii_punctuation() && !byte.is_ascii_whitespace();
    let (Some(first), Some(last)) = (cell.iter().position(is_kept), cell.iter().rposition(is_kept)) else {
        return false;
    };
    let cell = &cell[first..=last];
    let starts_with =
        |word: &&str| cell.get(..word.len()).is_some_and(|it| it.eq_ignore_ascii_case(word.as_bytes()));
    cell.len() <= LONGEST_BYTES
        && cell.last().is_some_and(u8::is_ascii_alphabetic)
        && SOURCE_WORDS.iter().chain(&TARGET_WORDS).chain(&VERTEX_WORDS).any(starts_with)
}

/// Returns the places of a source and a target whose names differ only in that word, as `from_account` and `to_account` do.
/// It gives none if other columns could as well be the ends: a second pair, or any two that are no measures.
pub(crate) fn paired_ends(names: &[&str]) -> Option<[usize; 2]> {
    let with = |role_words| {
        (0..names.len()).flat_map(move |at| subjects(names[at], role_words).map(move |it| (at, it)))
    };
    let pairs = with(&SOURCE_WORDS).flat_map(|(source, subject)| {
        with(&TARGET_WORDS)
            .filter(move |(_, other)| *other == subject)
            .map(move |(target, subject)| ([source, target], subject))
    });
    let [(ends @ [source, target], ref subject)] = Vec::from_iter(pairs)[..] else { return None };
    let others = (0..names.len()).filter(|&at| at != source && at != target).map(|at| names[at]);
    let others = Vec::from_iter(others.filter(|name| !is_weight(name) && !is_row_label(name)));
    let says_more = |word: &String| is_in(MEASURES, word) || is_in(ATTRIBUTES, word);
    let is_the_only_reading = others.is_empty()
        || others.iter().filter(|name| !is_measure(name)).count() <= 1
            && !says_more(subject)
            && !words(names[source]).iter().any(says_more);
    (is_the_only_reading && !names.iter().any(|name| is_source(name) || is_target(name))).then_some(ends)
}

/// Whether the cells have a word for a source and one for a target, as the names of a pair do.
pub(crate) fn have_words_for_ends(cells: &[&str]) -> bool {
    let has = |role_words| cells.iter().any(|cell| subjects(cell, role_words).next().is_some());
    has(&SOURCE_WORDS) && has(&TARGET_WORDS)
}

/// Returns what is left of a name without one of the `role_words` at its start or end.
fn subjects(name: &str, role_words: &'static [&'static str]) -> impl Iterator<Item = String> + use<> {
    let name = normalised(name);
    let rests = role_words.iter().flat_map(|word| [name.strip_prefix(word), name.strip_suffix(word)]);
    Vec::from_iter(rests.flatten().map(String::from)).into_iter()
}

fn names_an_end(name: &str, role_words: &[&str]) -> bool {
    let name = normalised(name);
    let rest = without_vertex_words(&name);
    role_words.iter().filter_map(|word| rest.strip_prefix(word)).any(|it| without_vertex_words(it).is_empty())
}

fn without_vertex_words(mut name: &str) -> &str {
    while let Some(rest) = VERTEX_WORDS.iter().find_map(|word| name.strip_prefix(word)) {
        name = rest;
    }
    name
}

/// Whether this is what pandas, Dask or R calls the row labels that it writes beside the data.
pub(crate) fn is_row_label(name: &str) -> bool {
    name.is_empty()
        || ["__index_level_", "Unnamed: ", "__null_dask_index__"].iter().any(|it| name.starts_with(it))
}

/// Whether this is what pandas or Polars calls the row labels once they are made a column.
pub(super) fn is_row_number(name: &str) -> bool {
    is_among(name, &["index", "level0", "rownr"])
}

/// Whether two names surely stand for the same thing.
pub(super) fn are_synonyms(one: &str, other: &str) -> bool {
    let quantities: [&[&str]; 3] = [WEIGHTS[0], &["distance", "dist"], &["rank", "pagerank"]];
    normalised(one) == normalised(other)
        || [is_source, is_target, is_id].iter().any(|has_the_role| has_the_role(one) && has_the_role(other))
        || quantities.iter().any(|words| is_among(one, words) && is_among(other, words))
}

/// Whether the only two columns of a table could both hold vertices. pandas gives values without a name a bare number.
pub(super) fn may_be_ends(names: [&str; 2]) -> bool {
    let holds_numbers =
        |name: &&str| is_weight(name) || is_value(name) || is_row_number(name) || is_measure(name);
    let [one, other] = names.map(|name| name.parse::<u64>().is_ok());
    one == other && !names.iter().any(holds_numbers)
}

fn is_measure(name: &str) -> bool {
    head(&words(name)).is_some_and(|word| is_in(MEASURES, word))
}

fn is_in(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it == word)
}

/// Whether the name could be one of the first few that [only count](only_count).
pub(crate) fn is_numbered(name: &str) -> bool {
    normalised(name)
        .strip_suffix(['0', '1', '2', '3'])
        .is_some_and(|prefix| NUMBERING_PREFIXES.contains(&prefix) || without_vertex_words(prefix).is_empty())
}

/// Returns the position of the one column that has exactly a property's `name`.
pub(crate) fn position_of_property(name: &str, names: &[impl AsRef<str> + Debug]) -> Result<usize, String> {
    match Vec::from_iter((0..names.len()).filter(|&at| names[at].as_ref() == name))[..] {
        [at] => Ok(at),
        _ => Err(format!("the program reads one column {name:?}, but the columns are {names:?}")),
    }
}

/// Whether the names only count the columns, as `0, 1, 2` or `column_1, column_2` do. Two columns may
/// also be counted as vertices, as in `node1, node2`.
pub(crate) fn only_count(names: &[&str]) -> bool {
    let names: Vec<String> = names.iter().map(|name| normalised(name)).collect();
    [0, 1].into_iter().any(|first: usize| {
        let prefix = names.first().and_then(|name| name.strip_suffix(&first.to_string()));
        prefix.is_some_and(|prefix| {
            (NUMBERING_PREFIXES.contains(&prefix)
                || names.len() == 2 && without_vertex_words(prefix).is_empty())
                && names.iter().zip(first..).all(|(name, number)| *name == format!("{prefix}{number}"))
        })
    })
}

/// Whether the file is named as a job and `lockstep generate` name their parts, which have no header as text.
pub(crate) fn is_named_as_a_part(url: &str) -> bool {
    has_a_part_number_before('.', url)
}

/// Whether the file is named as a DataFrame's part is, with an id after its number.
pub(crate) fn is_named_by_spark(url: &str) -> bool {
    has_a_part_number_before('-', url)
}

fn has_a_part_number_before(end: char, url: &str) -> bool {
    let number = url.rsplit_once("/part-").and_then(|(_, rest)| rest.split_once(end));
    number.is_some_and(|(number, _)| number.len() >= 5 && number.parse::<u32>().is_ok())
}
