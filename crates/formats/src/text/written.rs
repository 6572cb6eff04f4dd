//! Recognises the text that a job has written as its output, so that it is read as it was written.
//!
//! Such a part has no header and no comments, its name gives its delimiter, and it is quoted as in RFC 4180. With string ids
//! one part cannot show that, since any of its rows may look like a header. So the verdict is made once for the whole table.

use lockstep_store::Object;

use super::fields::Dialect;
use super::first_row::{has_a_label, has_a_word_above_numbers};
use super::grammar::checked_line;
use super::lines::{Lines, Stop};
use super::stream::Stream;
use crate::file::GLANCE_BYTES;
use crate::listing::find::FileSet;
use crate::reader::columns::{Request, Table};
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
    Ok(width_as_output(&tops, request).and_then(|width| request.schema_of_output(&url, width, delimiter)))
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

/// Returns the number of columns, unless the files may have headers. Other writers give their files such names too.
fn width_as_output(tops: &[Top], request: &Request) -> Option<usize> {
    let (first, below) = tops[0].split_first()?;
    let other = match tops.get(1) {
        Some(top) => Some(top.first().filter(|other| *other != first)?),
        None => None,
    };
    let first = Vec::from_iter(first.iter().map(String::as_str));
    let [id, values @ ..] = &first[..] else { return None };
    let has_no_names = !request.is_named_by(&first);
    let is_a_row = values.iter().any(|cell| cell.split(' ').all(|item| item.parse::<f64>().is_ok()))
        || values.first()? == id
        || has_no_names && request.table == Table::Labels
        || has_a_label(&first, below) && (has_no_names || other.is_some())
        // Another writer may give a header to its first part alone.
        || has_no_names && other.is_some() && !has_a_word_above_numbers(&first, &[0], below);
    (is_a_row && tops.iter().flatten().all(|row| row.len() == first.len())).then_some(first.len())
}
