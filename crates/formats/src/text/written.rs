//! Recognises the text that a job has written as its output, so that it is read as it was written.
//!
//! Such a part has no header and no comments, its name gives its delimiter, and it is quoted as in RFC 4180. With string ids
//! one part cannot show that, since any of its rows may look like a header. So the verdict is made once for the whole table.
//! A job's receipt settles it. A copy may lack that, and is judged by its first rows.

use lockstep_store::Object;

use super::fields::{Dialect, is_null};
use super::first_row::{has_a_label, has_a_word_above_numbers};
use super::grammar::checked_line;
use super::lines::{Lines, Stop};
use super::problem::excerpt;
use super::stream::Stream;
use super::top::borrowed;
use crate::file::GLANCE_BYTES;
use crate::listing::find::FileSet;
use crate::listing::matches_receipt;
use crate::reader::columns::{Request, Table};
use crate::reader::names::is_well_known;
use crate::reader::schema::Schema;
use crate::{Error, Result};

/// Returns the schema of a table of string ids that is a job's output, and otherwise `None`.
pub(crate) fn schema_of_output(set: &FileSet, request: &Request) -> Result<Option<Schema>> {
    let files = Vec::from_iter(set.files.iter().filter(|file| file.bytes > 0).take(2));
    let Some(url) = files.first().map(|file| set.url_of(file)) else { return Ok(None) };
    let Some(kind @ (folder, extension, delimiter)) = as_part(&url) else { return Ok(None) };
    let beside = |name: &str| match FileSet::of_file(&format!("{folder}/{name}")) {
        // A user may have the right to read one part and nothing beside it.
        Err(Error::Inaccessible { .. }) => Ok(None),
        found => found,
    };
    if !request.ids.are_strings()
        || request.gives_names()
        || !set.files.iter().all(|file| as_part(&set.url_of(file)) == Some(kind))
        // Labels come from a job, even where its parts have been copied without their marker.
        || request.table != Table::Labels && beside("_SUCCESS")?.is_none()
    {
        return Ok(None);
    }
    let mut tops = Vec::new();
    // The folder's first part speaks for a later one that is given alone.
    let leader = format!("part-00000.{extension}");
    if !url.ends_with(&leader)
        && let Some(leader) = beside(&leader)?.filter(|it| it.files[0].bytes > 0)
    {
        tops.push(first_rows(&leader, &leader.files[0], delimiter)?);
    }
    for file in files {
        tops.push(first_rows(set, file, delimiter)?);
    }
    let Some(first) =
        tops[0].first().filter(|first| tops.iter().flatten().all(|row| row.len() == first.len()))
    else {
        return Ok(None);
    };
    match judge(&tops, request) {
        Verdict::Output => {}
        _ if matches_receipt(set, folder)? => {}
        Verdict::Other => return Ok(None),
        Verdict::Unclear => {
            return Err(Error::BadInput(format!(
                "in {folder}, {:?} could be a header or the first row of a job's output; {}, with that header in every part",
                excerpt(first.join(&char::from(delimiter).to_string()).as_bytes()),
                request.table.header_advice()
            )));
        }
    }
    Ok(request.schema_of_output(&url, first.len(), delimiter))
}

/// Returns the folder, the extension and the delimiter of a file that is named as a job names its parts of text.
fn as_part(url: &str) -> Option<(&str, &str, u8)> {
    let (folder, name) = url.rsplit_once('/')?;
    let (number, extension) = name.strip_prefix("part-")?.split_once('.')?;
    let (_, delimiter) = [("tsv", b'\t'), ("csv", b',')].into_iter().find(|it| it.0 == extension)?;
    (number.len() >= 5 && number.parse::<u32>().is_ok()).then_some((folder, extension, delimiter))
}

/// The cells of a file's first rows.
type Top = Vec<Vec<String>>;

/// They end before any line that a job would not write.
fn first_rows(set: &FileSet, file: &Object, delimiter: u8) -> Result<Top> {
    let file = set.open()?.file(file);
    let mut lines = Lines::new(Stream::plain(&file, 0..0), 0, Vec::new());
    let text = match lines.peek_line().map(drop).and_then(|()| lines.peek_ahead(GLANCE_BYTES)) {
        Err(Stop::Read(error)) => return Err(error),
        text => text.unwrap_or_default(),
    };
    let rows = text.split(|&byte| byte == b'\n').filter(|line| !line.is_empty());
    Ok(rows.map_while(|line| Dialect::of_output(delimiter).names(checked_line(line).ok()?).ok()).collect())
}

/// What the first rows show. Other writers give their files such names too.
enum Verdict {
    Output,
    /// The files may have headers, so each is read as any other file is.
    Other,
    /// The first file would lose its first line as a header, although that may be a row.
    Unclear,
}

/// The first of the `tops` has a row, and all rows are of one width.
fn judge(tops: &[Top], request: &Request) -> Verdict {
    let (first, below) = (&tops[0][0], &tops[0][1..]);
    let other = match tops.get(1).map(|top| top.first().filter(|other| *other != first)) {
        Some(None) => return Verdict::Other,
        other => other.flatten().map(|other| borrowed(other)),
    };
    let first = borrowed(first);
    let [id, label, ..] = first[..] else { return Verdict::Other };
    let (values, rest) = (&first[1..], Vec::from_iter(tops.iter().flatten().skip(1).cloned()));
    let has_no_names = !request.is_named_by(&first);
    // Another writer may give a header to its first part alone.
    let heads_numbers = heads_numbers(&first, below) || heads_numbers(&first, &rest);
    if values.iter().any(|cell| cell.split(' ').all(|item| item.parse::<f64>().is_ok()))
        || label == id
        || has_no_names && request.table == Table::Labels
        || has_a_label(&first, below) && (has_no_names || other.is_some())
        || has_no_names && other.is_some() && !heads_numbers
    {
        return Verdict::Output;
    }
    // A vertex may be called `node`, and its label may be in any part.
    let may_be_a_vertex = other.is_some_and(|other| !request.is_named_by(&other))
        && !heads_numbers
        && !id.starts_with(['#', '%'])
        && !values.iter().any(|cell| is_well_known(cell));
    match may_be_a_vertex {
        true if rest.iter().any(|row| row[..2] == [label, label]) => Verdict::Output,
        true if !request.insists_on_positions() => Verdict::Unclear,
        _ => Verdict::Other,
    }
}

/// Whether one of the values in the `first` line is a word above numbers, among which there may be gaps.
fn heads_numbers(first: &[&str], below: &[Vec<String>]) -> bool {
    (1..first.len()).any(|at| {
        let cells = below.iter().map(|row| &row[at]).filter(|cell| !cell.is_empty() && !is_null(cell));
        has_a_word_above_numbers(&[first[at]], &[], &Vec::from_iter(cells.map(|cell| vec![cell.clone()])))
    })
}
