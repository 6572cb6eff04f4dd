//! Whether a first line of string ids, which has no well-known names, is certainly a row.
//!
//! A line for which there is no such evidence is refused, and is never taken for a header. So two workers that
//! see different numbers of rows below it cannot read the file in two ways.

use std::net::IpAddr;

use crate::reader::names;

/// `columns` are those that would hold ids, and `below` holds the fields of the rows that follow `first`.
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
    if ids.iter().all(occurs_again) || first.iter().any(|field| names_no_column(field)) {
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

/// Nobody names a column by a number, a URL, a path, a mail or IP address, a host in a common domain or a hash.
fn names_no_column(field: &str) -> bool {
    const COMMON_LABELS: [&str; 6] = ["com", "org", "net", "edu", "gov", "www"];
    let is_hash = field.len() >= 8
        && field.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-')
        && field.bytes().any(|byte| byte.is_ascii_digit());
    field.parse().is_ok_and(f64::is_finite)
        || field.parse::<IpAddr>().is_ok()
        || field.starts_with('/')
        || field.contains("://")
        || field.split_once('@').is_some_and(|(user, host)| !user.is_empty() && host.contains('.'))
        || field.contains('.') && field.split('.').any(|label| COMMON_LABELS.contains(&label))
        || is_hash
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
