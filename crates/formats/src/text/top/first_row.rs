//! What the rows below a file's first line show about that line.
//!
//! A line that they leave in doubt is refused, and is never taken for a header. So two workers that see different
//! numbers of rows below it cannot read the file in two ways.
//!
//! Throughout, `first` holds the fields of that line, and `below` those of the rows that follow it.

use std::net::IpAddr;

use crate::reader::names;
use crate::text::fields::could_be_header;
use crate::text::numbers::{id_with_exponent, id_with_point};

const DOMAINS: [&str; 5] = ["com", "org", "net", "edu", "gov"];

pub(super) fn is_integer(field: &str) -> bool {
    field.parse::<i128>().is_ok() || id_with_exponent(field.as_bytes()).is_some()
}

pub(super) fn is_an_id(field: &str) -> bool {
    is_integer(field) || id_with_point(field.as_bytes()).is_some()
}

/// Whether a line of string ids, which has no well-known names, is certainly a row. `columns` would hold its ids.
pub(super) fn is_row(first: &[&str], columns: &[usize], below: &[Vec<String>]) -> bool {
    let ids: Vec<&str> = columns.iter().filter_map(|&at| first.get(at).copied()).collect();
    // A header may be repeated where files were joined, so a copy of the line is no evidence.
    let rows = below.iter().filter(|row| row[..] != *first);
    let others = rows.flat_map(|row| columns.iter().filter_map(|&at| row.get(at)));
    let others: Vec<&str> = others.map(String::as_str).filter(|id| !id.is_empty()).collect();
    // pandas writes `0,1` above columns that have no names, but that is an edge if the ids below are numbers.
    let labelled = first.strip_prefix(&[""]).unwrap_or(first);
    if labelled.first() == Some(&"0") && names::only_count(labelled) {
        return !others.iter().any(|id| id.contains(char::is_alphabetic));
    }
    let occurs_again = |id: &&str| others.contains(id);
    // A year may well name a column of weights, as in `follower,followee,2019`.
    let is_year = |field: &str| field.parse().is_ok_and(|year: u32| (1900..2100).contains(&year));
    if ids.iter().all(occurs_again)
        || ids.iter().any(|id| is_year(id) || is_host(id, &others))
        || first.iter().any(|field| names_no_column(field) && !is_year(field))
    {
        return true;
    }
    // `user1,user2` may well be a header, even above ids such as `user17`.
    if let [one, other] = ids[..]
        && one.strip_suffix('1').is_some_and(|name| {
            other.strip_suffix('2') == Some(name) && !name.ends_with(|last: char| last.is_ascii_digit())
        })
    {
        return ids.iter().any(occurs_again);
    }
    if others.is_empty() {
        return ids.iter().all(|id| have_one_form(id, ids[0]));
    }
    ids.iter().any(|id| others.iter().any(|other| have_one_form(id, other)))
}

/// Nobody names a column by a number, a URL, a path, a mail or IP address, or a hash.
fn names_no_column(field: &str) -> bool {
    let is_hash = field.len() >= 8
        && field.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-')
        && field.bytes().any(|byte| byte.is_ascii_digit());
    field.parse().is_ok_and(f64::is_finite)
        || field.parse::<IpAddr>().is_ok()
        || field.starts_with('/')
        || field.contains("://")
        || field.split_once('@').is_some_and(|(user, host)| !user.is_empty() && host.contains('.'))
        || is_hash
}

/// Whether `id` is a host in a common domain. A reversed one, such as `org.example`, could also be a column such
/// as `org.name`, so it counts only above `others` that are written so.
fn is_host(id: &str, others: &[&str]) -> bool {
    let is_reversed = |id: &str| id.split_once('.').is_some_and(|(first, _)| DOMAINS.contains(&first));
    id.starts_with("www.")
        || id.rsplit_once('.').is_some_and(|(_, last)| DOMAINS.contains(&last))
        || is_reversed(id) && others.iter().any(|other| is_reversed(other))
}

/// Whether two strings differ only in their numbers, as `v17` and `v3` do, or are hosts in one top-level domain.
fn have_one_form(one: &str, other: &str) -> bool {
    fn around_numbers(text: &str) -> impl Iterator<Item = &str> {
        text.split(|letter: char| letter.is_ascii_digit()).filter(|part| !part.is_empty())
    }
    let has_number = |text: &str| text.bytes().any(|byte| byte.is_ascii_digit());
    has_number(one) && has_number(other) && around_numbers(one).eq(around_numbers(other))
        || one.rsplit_once('.').zip(other.rsplit_once('.')).is_some_and(|(one, other)| one.1 == other.1)
}

/// Whether the line is one word in capitals above others of its length, as `ID` is among the codes of countries.
pub(super) fn is_among_codes(first: &[&str], below: &[Vec<String>]) -> bool {
    let is_code = |id: &str| id.len() == first[0].len() && id.bytes().all(|byte| byte.is_ascii_uppercase());
    first.len() == 1 && is_code(first[0]) && !below.is_empty() && below.iter().all(|row| is_code(&row[0]))
}

/// Whether three columns of whole numbers could be pandas' index, a source and a target. Without commas, which
/// are pandas' default, a weighted path or star is the likelier reading.
pub(super) fn may_start_with_an_index(first: &[&str], below: &[Vec<String>], has_commas: bool) -> bool {
    // A point in the last column alone shows a weight.
    let are_ends = |source: &str, target: &str| {
        is_an_id(source) && (is_integer(target) || !is_integer(source) && is_an_id(target))
    };
    let is_numbered = |(row, nth): (&Vec<String>, usize)| {
        row.len() == 3 && row[0] == nth.to_string() && are_ends(&row[1], &row[2])
    };
    let is_constant = |at: usize| below.iter().all(|row| row[at] == first[at]);
    matches!(first, ["0", source, target] if are_ends(source, target))
        && !below.is_empty()
        && below.iter().zip(1..).all(is_numbered)
        && (has_commas || below.len() > 1 && first[1] != "1" && !is_constant(1) && !is_constant(2))
}

/// Whether these are all rows of a file, and could be the adjacency matrix of three vertices without loops.
pub(super) fn may_be_a_matrix(rows: &[&Vec<String>]) -> bool {
    let numbers = |row: &&Vec<String>| {
        row.iter().map(|it| it.parse().ok()).collect::<Option<Vec<f64>>>()?.try_into().ok()
    };
    let Some(&[[0.0, a, b], [c, 0.0, d], [e, f, 0.0]]) =
        rows.iter().map(numbers).collect::<Option<Vec<[f64; 3]>>>().as_deref()
    else {
        return false;
    };
    // NumPy writes a matrix so, and a list of edges with a zero in each of those places is the rarer array.
    [a, b, d] == [c, e, f]
        || [a, b, c, d, e, f].iter().all(|it| [0.0, 1.0].contains(it))
        || rows[0][0].contains('e')
}

/// Whether a header has a column of row labels, and these do more than count the rows from 0.
pub(super) fn has_an_index_of_its_own(first: &[&str], below: &[Vec<String>]) -> bool {
    // A header that ends with a delimiter has an empty name too, but nothing below it.
    let is_a_label = |cell: &String, nth: usize| !cell.is_empty() && *cell != nth.to_string();
    let has_labels =
        |at: usize| below.iter().zip(0..).any(|(row, nth)| row.get(at).is_some_and(|it| is_a_label(it, nth)));
    (0..first.len()).any(|at| names::is_row_label(first[at]) && has_labels(at))
}

/// For vertices or initial values with a spare column. A comma may stand inside a number, pandas may have put its
/// index first, or a list may have several vertices on each line.
pub(super) fn may_have_ids_in_the_second_column(
    first: &[&str],
    below: &[Vec<String>],
    delimiter: u8,
    may_list_ids: bool,
) -> bool {
    let counts_the_rows = first[0] == "0"
        && !below.is_empty()
        && below.iter().zip(1..).all(|(row, nth): (_, usize)| row[0] == nth.to_string());
    let has_only_ids = may_list_ids && first.len() > 2 && first.iter().all(|field| is_integer(field));
    is_an_id(first[0])
        && is_integer(first[1])
        && (delimiter == b',' || delimiter != b' ' && counts_the_rows || has_only_ids)
}

/// Whether the line could be `N M` or `N N M`, above M edges among N vertices. `may_go_on` says that the file may
/// have more rows than `below`.
pub(super) fn may_give_the_counts(first: &[&str], below: &[Vec<String>], may_go_on: bool) -> bool {
    /// With fewer rows, the numbers could fit by chance. That is much less likely if the second exceeds every id.
    const FEW_ROWS: usize = 5;
    const MANY_ROWS: usize = 50;
    let (vertices, edges) = match first {
        [vertices, edges] => (vertices, edges),
        [vertices, again, edges] if vertices == again => (vertices, edges),
        _ => return false,
    };
    let (Ok(vertices), Ok(edges)) = (vertices.parse::<usize>(), edges.parse::<usize>()) else { return false };
    let mut ids = below.iter().flat_map(|row| row.iter().take(2));
    let least_rows = if edges > vertices { FEW_ROWS } else { MANY_ROWS };
    // A path that is listed backwards goes on from the second number, and such a star from the first.
    let goes_on_from = |id: &str| id == first[first.len() - 1] || vertices > edges && id == first[0];
    let has_all = below.len() == edges && edges >= least_rows && !goes_on_from(&below[0][0]);
    // M may count each edge in both directions. Two ids that are adjacent or vast are far likelier to be an edge.
    let has_some = (MANY_ROWS..edges).contains(&below.len())
        && (may_go_on || edges <= 2 * below.len())
        && u32::try_from(vertices).is_ok()
        && edges > vertices + 1;
    (has_all || has_some) && ids.all(|id| id.parse().is_ok_and(|id: usize| id <= vertices))
}

/// Whether the line has a whole number where many rows have nothing but fractions, as `0 1 2` has above weights.
pub(super) fn is_whole_above_fractions(first: &[&str], below: &[Vec<String>]) -> bool {
    const LEAST_ROWS: usize = 20;
    let is_a_fraction = |cell: &String| !is_integer(cell) && cell.parse::<f64>().is_ok();
    first.get(2).is_some_and(|it| is_integer(it))
        && below.len() >= LEAST_ROWS
        && below.iter().all(|row| row.get(2).is_some_and(is_a_fraction))
}

/// Whether any column but the `columns` of ids has a word above nothing but numbers, as `2019,2020,count` does.
pub(super) fn has_a_word_above_numbers(first: &[&str], columns: &[usize], below: &[Vec<String>]) -> bool {
    let holds_numbers =
        |at: usize| below.iter().all(|row| row.get(at).is_some_and(|it| it.parse::<f64>().is_ok()));
    let is_a_word = |field: &str| !field.is_empty() && could_be_header(field.as_bytes());
    !below.is_empty()
        && (0..first.len()).any(|at| !columns.contains(&at) && is_a_word(first[at]) && holds_numbers(at))
}
