//! What the key of a Hive-style partition, such as `day=5/`, may stand for.
//!
//! A key with several numbers may be a column of the graph, unless its words say that it only divides the rows.

use std::borrow::Cow;
use std::sync::LazyLock;

use percent_encoding::percent_decode_str;
use regex::Regex;

use crate::listing::path_names::split_path;
use crate::reader::names::{head, words};

/// A key with one of these words says when or in which share its rows were written, or what kind they are of.
const DIVIDING_WORDS: &str = "year month week day hour minute quarter date time timestamp dt ds ts hr yyyy mm dd hh part \
                              partition p bucket shard chunk batch split hash mod run version snapshot region country \
                              tenant type kind group";
/// These say so too, but only as a key's head: `fold_change` and `period_ms` are measures.
const DIVIDING_HEADS: &str = "datetime yr qtr mon wk weekday dow doy dayofweek dayofmonth dayofyear weekofyear period epoch \
                              season semester fold slice worker";
/// A key with one of these as its head is no weight, although it may be an id or a vertex's label.
const CATEGORY_HEADS: &str =
    "id code key idx category class label status segment cluster community cohort tier layer";
/// The same holds for these, but only alone, as `mpg_city` shows.
const CATEGORIES: &str =
    "state city county district zone zip site store department channel market org company mode relation";

/// These make a measure of a dividing word before them, as in `run_length`, but not of one after them, as in `price_group`.
const QUANTITY_WORDS: &str = "length cost price weight distance duration";
/// Beside one of these, `time` is a duration.
const DURATION_WORDS: &str =
    "travel trip transit drive driving walk walking flight wait waiting response elapsed total mean avg lead";
/// A unit that follows a duration, or one of the spans, is that of a measure, as in `delay_day`.
const UNITS: &str = "month week day hour hr minute mm";
const SPANS: &str = "length distance duration delay gap";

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

/// Returns the keys of a path that could be ids. A time is none, even if it is a measure.
pub(super) fn possible_ids(path: &str) -> Vec<Pair<'_>> {
    let mut keys = possible_values(path);
    keys.retain(|[key, _]| !words(key).iter().any(|word| is_in(UNITS, word) || word == "time"));
    keys
}

/// Returns the keys of a path that could be the values of vertices.
pub(super) fn possible_values(path: &str) -> Vec<Pair<'_>> {
    undated(path).filter(|[key, value]| value.parse().is_ok_and(|value| !divides(key, value))).collect()
}

/// Returns the keys of a path that could be the weights of edges.
pub(super) fn possible_weights(path: &str) -> Vec<Pair<'_>> {
    let mut keys = possible_values(path);
    keys.retain(|[key, value]| !(value.parse::<i128>().is_ok() && is_a_category(key)));
    keys
}

fn undated(path: &str) -> impl Iterator<Item = Pair<'_>> {
    // Without a year, `m` and `d` may be metres and a distance.
    let has_a_year = keys_in(path).any(|[key, value]| key == "y" && value.parse().is_ok_and(is_a_year));
    keys_in(path).filter(move |[key, value]| !(DATE.is_match(value) || has_a_year && is_in("y m d h", key)))
}

/// Whether a folder's name only divides the rows. Of the known words in its `key`, the last one before any `of` decides.
fn divides(key: &str, value: f64) -> bool {
    let words = words(key);
    let has = |list: &str| words.iter().any(|word| is_in(list, word));
    let is_a_duration = |word: &str| word == "time" && has(DURATION_WORDS);
    let is_known = |word: &&String| is_in(DIVIDING_WORDS, word) || is_in(QUANTITY_WORDS, word);
    let known = words.split(|word| word == "of").find_map(|words| words.iter().rfind(is_known));
    // `2024.01` is a month, and a billion or more are the seconds since 1970.
    let is_a_fraction = value.fract() != 0.0 && !is_a_year(value) && value < 1e9;
    let has_a_unit =
        |[span, unit]: &[String; 2]| (is_in(SPANS, span) || is_a_duration(span)) && is_in(UNITS, unit);
    let is_a_measure =
        has("per") || is_a_fraction && !has("version snapshot") || words.last_chunk().is_some_and(has_a_unit);
    let has_a_dividing_head = head(&words).is_some_and(|word| is_in(DIVIDING_HEADS, word))
        && ![QUANTITY_WORDS, DURATION_WORDS, SPANS].into_iter().any(has);
    !is_a_measure
        && (has_a_dividing_head
            || known.is_some_and(|word| is_in(DIVIDING_WORDS, word) && !is_a_duration(word)))
}

fn is_a_category(key: &str) -> bool {
    is_in(CATEGORIES, &key.to_ascii_lowercase())
        || head(&words(key)).is_some_and(|word| is_in(CATEGORY_HEADS, word))
}

fn is_a_year(value: f64) -> bool {
    (1900.0..2100.0).contains(&value)
}

fn is_in(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it == word)
}
