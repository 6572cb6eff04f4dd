//! What the key of a Hive-style partition, such as `day=5/`, may stand for.
//!
//! The lists here only excuse keys. A word that they lack can cost a refusal, but never a column.

use std::borrow::Cow;
use std::sync::LazyLock;

use percent_encoding::percent_decode_str;
use regex::Regex;

use super::paths::split_path;
use crate::reader::names::words;

/// A key that ends in one of these says when or in which share its rows were written, or what kind they are of.
const LABELS: &str = "date datetime timestamp dt ds ts yyyy dd hh part partition bucket shard chunk batch split hash mod run \
                      version snapshot region country tenant type kind group";
/// These may follow the word that decides, as in `shard_id`.
const SUFFIXES: &str = "id no nr num number key code index idx col utc";
/// These may name a moment, as in `event_day`, or be the unit of a measure, as in `delay_day`.
const UNITS: &str = "year quarter month week day hour hr minute mm p";
/// Beside these, a unit names a moment.
const OCCASIONS: &str = "event created updated start end order log load ingest ingestion pickup departure arrival \
                         part partition snapshot date";
/// These last for hours or days, so only a longer unit beside them names a moment.
const JOURNEYS: &str = "trip flight";

/// It finds a month, a day or an hour in digits, as `202401` or `2024013123`.
static DATE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new("^(19|20)[0-9]{2}(0[1-9]|1[0-2])((0[1-9]|[12][0-9]|3[01])([01][0-9]|2[0-3])?)?$")
        .expect("it is valid")
});

/// A key and its value.
pub(super) type Pair<'a> = [Cow<'a, str>; 2];

/// Returns those of the folders in a path. Writers escape them as in a URL.
pub(super) fn keys_in(path: &str) -> impl Iterator<Item = Pair<'_>> {
    let pairs = split_path(path).0.split('/').filter_map(|folder| folder.split_once('='));
    pairs.map(|(key, value)| [key, value].map(|it| percent_decode_str(it).decode_utf8_lossy()))
}

/// Returns the keys of a path that could be ids, since they have no word for a time or a share.
pub(super) fn possible_ids(path: &str) -> Vec<Pair<'_>> {
    let is_known = |word: &String| [LABELS, UNITS, "time"].iter().any(|list| is_in(list, word));
    undated(path).filter(|[key, _]| !words(key).iter().any(is_known)).collect()
}

/// Returns the keys of a path that could be weights or values, which are all that do not surely just divide the rows.
pub(super) fn possible_measures(path: &str) -> Vec<Pair<'_>> {
    undated(path).filter(|[key, value]| value.parse().is_ok_and(|value| !divides(key, value, path))).collect()
}

fn undated(path: &str) -> impl Iterator<Item = Pair<'_>> {
    // Without a year, `m` and `d` may be metres and a distance.
    let has_a_year = keys_in(path).any(|[key, value]| key == "y" && value.parse().is_ok_and(is_a_year));
    keys_in(path).filter(move |[key, value]| !(DATE.is_match(value) || has_a_year && is_in("y m d h", key)))
}

fn divides(key: &str, value: f64, path: &str) -> bool {
    let mut words = words(key);
    while words.pop_if(|word| is_in(SUFFIXES, word)).is_some() {}
    let Some([before @ .., head]) = words.split(|word| word == "of").next() else { return false };
    // A billion or more are the seconds since 1970, and `2024.01` is a month.
    let is_a_moment = value >= 1e9 || is_a_year(value) && is_in("year quarter month date dt", head);
    let is_a_fraction = value.fract() != 0.0 && !is_a_moment && !is_in("version snapshot", head);
    if is_a_fraction || words.iter().any(|word| is_in("per by", word)) {
        return false;
    }
    let names_an_occasion = |word: &String| {
        [UNITS, OCCASIONS, "of the"].iter().any(|list| is_in(list, word))
            || is_in(JOURNEYS, word) && is_in("year quarter month", head)
    };
    is_in(LABELS, head)
        || head == "time" && is_a_moment
        || is_in(UNITS, head)
            && (is_a_moment || words.iter().all(names_an_occasion) || has_a_date_of(before, path))
}

/// Whether the path dates this `occasion`, as `sale_year=2024/` does for `sale_month=1/`.
fn has_a_date_of(occasion: &[String], path: &str) -> bool {
    !occasion.is_empty()
        && keys_in(path).any(|[key, value]| match words(&key).strip_prefix(occasion) {
            Some([unit]) => is_in("date dt", unit) || unit == "year" && value.parse().is_ok_and(is_a_year),
            _ => false,
        })
}

fn is_a_year(value: f64) -> bool {
    (1900.0..2100.0).contains(&value)
}

fn is_in(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it == word)
}
