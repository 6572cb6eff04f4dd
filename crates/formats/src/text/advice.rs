//! Which delimiter, columns and kind of ids would let a refused file be read.
//!
//! Invariant: options are advised only after the file's first rows have been read with them, and have given ids that
//! are single values. So the advice leads neither to another refusal of those rows nor to a graph of lists.

use std::sync::OnceLock;

use lockstep_protocol::{Delimiter, Ids};

use super::fields::is_list;
use super::grammar::parse_id;
use super::lines::Lines;
use super::problem::{LineProblem, excerpt};
use super::top;
use super::top::syntax::is_cut_in_brackets;
use crate::reader::batch::Rows;
use crate::reader::columns::{Request, Table};

/// These are tried in this order. The last is Hive's default.
const DELIMITERS: &[u8] = b"\t|;,^~: \x01";

/// What a trial assumes about the first line.
#[derive(Clone, Copy, PartialEq)]
enum FirstLineGuess {
    AsRequested,
    Row,
    Header,
}

/// Returns a sentence to follow the `problem`, or nothing. `top` holds the file's first lines.
pub(super) fn advice(problem: &LineProblem, top: &[u8], url: &str, request: &Request) -> String {
    match problem {
        LineProblem::StrayQuote(_) if request.is_output() => {
            ". A job's text cannot be read back if a cell has a line break, so write that output as Parquet"
                .to_owned()
        }
        LineProblem::NotAnId(_) if request.is_output() => {
            ". If the job that wrote it had string ids, pass --ids string".to_owned()
        }
        _ if request.is_output() => String::new(),
        _ => Some(by_trial(problem, top, url, request))
            .filter(|advice| !advice.is_empty())
            .or_else(|| as_a_string(problem, top, url, request))
            .unwrap_or_default(),
    }
}

/// Below a header that names its columns as ids, a word may well be one, even among numbers or beside a quoted comma.
fn as_a_string(problem: &LineProblem, top: &[u8], url: &str, request: &Request) -> Option<String> {
    let (LineProblem::NotAnId(cell) | LineProblem::List(cell)) = problem else { return None };
    let changed = Request { ids: Ids::String, schema: OnceLock::new(), ..request.clone() };
    let header = top::read(&mut Lines::of(top), u64::MAX, url, &changed).ok()??.header?;
    let is_surely_a_list =
        |id: &str| is_list(id) && !(id.starts_with(char::is_alphabetic) && id.contains(", "));
    all_ids(top, url, &changed, FirstLineGuess::AsRequested, is_surely_a_list)?;
    (changed.is_named_by(&Vec::from_iter(header.iter().map(String::as_str))) && !header.contains(cell))
        .then(|| format!(". If {cell:?} is an id, pass --ids string"))
}

fn by_trial(problem: &LineProblem, top: &[u8], url: &str, request: &Request) -> String {
    use LineProblem::*;
    let may_have_strings = match problem {
        NotAnId(_)
        | IdOutOfRange(_)
        | Columns(_)
        | TooFewColumns(..)
        | Ragged { .. }
        | List(_)
        | Syntax(..) => true,
        UnclearDelimiter(_) | TooManyColumns(..) | FractionalId(_) | NotText => false,
        _ => return String::new(),
    };
    // A header without rows is refused only for the files beside it.
    let alone = Request { schema: OnceLock::new(), ..request.clone() };
    if matches!(top::read(&mut Lines::of(top), u64::MAX, url, &alone), Ok(None)) {
        return String::new();
    }
    if let Some(advice) = around_a_link(problem, top, url, request) {
        return advice;
    }
    let others = DELIMITERS.iter().filter(|byte| request.delimiter.is_none() && top.contains(byte));
    let is_padded = |byte| byte != b' ' && top.windows(2).any(|pair| pair == [byte, b' ']);
    let others = others.map(|&byte| Some(Delimiter { byte, is_padded: is_padded(byte) }));
    let delimiters = Vec::from_iter([request.delimiter].into_iter().chain(others));
    for ids in [request.ids].into_iter().chain(may_have_strings.then_some(Ids::String)) {
        for &delimiter in &delimiters {
            let changed = Request { ids, delimiter, ..request.clone() };
            let is_changed = (ids, delimiter) != (request.ids, request.delimiter);
            let reads = |first_line| first_ids(top, url, &changed, first_line).map(|ids| (first_line, ids));
            let mut readings = match reads(FirstLineGuess::AsRequested) {
                // The trouble lies further down, where only another kind of ids could help.
                Some(_) if !is_changed && matches!(problem, IdOutOfRange(_)) => break,
                Some(_) if !is_changed => return String::new(),
                Some(reading) => vec![reading],
                None => [FirstLineGuess::Row, FirstLineGuess::Header].into_iter().filter_map(reads).collect(),
            };
            // Among numbers, a word is far likelier to be a stray header or total than a vertex.
            let may_be_numbers = ids == request.ids || matches!(problem, IdOutOfRange(_));
            readings
                .retain(|(_, ids)| may_be_numbers || ids.iter().any(|id| parse_id(id.as_bytes()).is_err()));
            match problem {
                _ if readings.is_empty() => {}
                _ if is_changed => return describe(request, &changed, &readings),
                NotAnId(_) => return describe(request, &changed, &readings),
                // The problem's own message says how to settle the header or the columns.
                Columns(_) => return String::new(),
                _ => {}
            }
        }
    }
    String::new()
}

/// Advises the outer two of three columns where one word stands between them, as in `1 -> 2` or `7 knows 9`.
fn around_a_link(problem: &LineProblem, top: &[u8], url: &str, request: &Request) -> Option<String> {
    if request.table != Table::Edges || !request.names.is_empty() {
        return None;
    }
    let with =
        |ids, columns: [&str; 2]| Request { ids, names: columns.map(String::from).into(), ..request.clone() };
    let links = all_ids(
        top,
        url,
        &Request { header: Some(false), ..with(Ids::String, ["1", "2"]) },
        FirstLineGuess::AsRequested,
        is_list,
    )?;
    let is_one_word = links.len() > 1 && links.iter().all(|ids| ids[1] == links[0][1]);
    if !matches!((problem, is_one_word), (LineProblem::Syntax(..), _) | (LineProblem::NotAnId(_), true))
        || links[0][1].parse::<f64>().is_ok()
    {
        return None;
    }
    [request.ids, Ids::String].into_iter().find_map(|ids| {
        let changed = with(ids, ["1", "3"]);
        let first = first_ids(top, url, &changed, FirstLineGuess::AsRequested)?;
        // Among words, one that is in every row may as well be the middle of a star.
        (ids == request.ids || matches!(problem, LineProblem::Syntax(..)))
            .then(|| describe(request, &changed, &[(FirstLineGuess::AsRequested, first)]))
    })
}

/// Returns the ids of the first row, if all rows in `top` can be read.
fn first_ids(top: &[u8], url: &str, request: &Request, first_line: FirstLineGuess) -> Option<Vec<String>> {
    let rows = all_ids(top, url, request, first_line, is_list)?;
    let are_cut = rows.iter().all(|ids| ids.iter().any(|id| is_cut_in_brackets(id)));
    rows.into_iter().next().filter(|_| !are_cut)
}

/// Returns the ids of each row in `top`, if all can be read and none `is_list`.
fn all_ids(
    top: &[u8],
    url: &str,
    request: &Request,
    first_line: FirstLineGuess,
    is_list: fn(&str) -> bool,
) -> Option<Vec<Vec<String>>> {
    let mut request = Request { schema: OnceLock::new(), ..request.clone() };
    if first_line != FirstLineGuess::AsRequested {
        if request.table != Table::Edges || request.header.is_some() || !request.names.is_empty() {
            return None;
        }
        request.header = Some(first_line == FirstLineGuess::Header);
    }
    if first_line == FirstLineGuess::Header {
        request.names = vec!["position:1".to_owned(), "position:2".to_owned()];
    }
    let mut lines = Lines::of(top);
    let grammar = top::read(&mut lines, u64::MAX, url, &request).ok()??;
    let is_data = |name: &String| is_list(name) || parse_id(name.as_bytes()).is_ok();
    if first_line == FirstLineGuess::Header && grammar.header.iter().flatten().any(is_data) {
        return None;
    }
    let (mut rows, mut all) = (Rows::new(), Vec::new());
    for line in top[lines.offset() as usize..].split(|&byte| byte == b'\n') {
        let count = rows.count;
        match request.ids {
            _ if rows.is_full() => break,
            Ids::Number => grammar.parse_line(line, &mut rows).ok()?,
            Ids::String | Ids::Binary => grammar.parse_string_line(line, &|_| 0, &mut rows).ok()?,
        }
        if rows.count > count {
            let ids = grammar.ids_in(line).ok().filter(|ids| !ids.iter().any(|id| is_list(id)))?;
            all.push(ids);
        }
    }
    Some(all).filter(|all| !all.is_empty())
}

fn describe(request: &Request, changed: &Request, readings: &[(FirstLineGuess, Vec<String>)]) -> String {
    let mut options = Vec::new();
    options.extend((changed.ids != request.ids).then(|| "--ids string".to_owned()));
    options.extend(changed.delimiter.filter(|_| request.delimiter.is_none()).map(|it| match it.byte {
        1 => r"--delimiter $'\x01'".to_owned(),
        _ => format!("--delimiter '{it}'"),
    }));
    options
        .extend((changed.names != request.names).then(|| format!("--columns {}", changed.names.join(","))));
    let sentence = |(first_line, ids): &(FirstLineGuess, Vec<String>)| {
        let (condition, more) = match first_line {
            FirstLineGuess::AsRequested => ("If", None),
            FirstLineGuess::Row => ("If there is no header and", Some("--no-header".to_owned())),
            FirstLineGuess::Header => {
                ("If there is a header and", Some(format!("--header {}", Table::Edges.option())))
            }
        };
        let options = Vec::from_iter(options.iter().cloned().chain(more)).join(" ");
        let ids = Vec::from_iter(ids.iter().map(|id| format!("{:?}", excerpt(id.as_bytes())))).join(" and ");
        format!(". {condition} the first row has {ids}, pass {options}")
    };
    readings.iter().map(sentence).collect()
}
