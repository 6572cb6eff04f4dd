//! Hive-style partitions, such as `src=5/`, on a column that the graph needs.
//!
//! Spark and Arrow leave a partition's column out of its files, and Lockstep does not read values from paths.
//! The remaining columns could then pass for the source and the target, or the weights could be lost.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::LazyLock;

use lockstep_protocol::{Ids, InputSpec, VertexTable};
use percent_encoding::percent_decode_str;
use regex::Regex;

use super::paths::split_path;
use super::role::Role;
use crate::file::{GLANCE_BYTES, InputFile};
use crate::listing::find::FileSet;
use crate::reader::columns::{Request, Table};
use crate::reader::names;
use crate::reader::opened::Opened;
use crate::reader::schema::Schema;
use crate::{Error, Result, Weights, recognise};

/// A key with one of these words says when or in which share its rows were written, or what kind they are of.
const DIVIDING_WORDS: &str = "year month week day hour minute quarter date time timestamp dt ds ts hr yyyy mm dd hh part \
                              partition p bucket shard chunk batch split hash mod run version snapshot region country \
                              tenant type kind group";

/// These make a measure of such a word before them, as in `run_length`, but not of one after them, as in `price_group`.
const QUANTITY_WORDS: &str = "length cost price weight distance duration";

/// Beside one of these, `time` is a duration.
const DURATION_WORDS: &str =
    "travel trip transit drive driving walk walking flight wait waiting response elapsed total mean avg";

/// A key that is one of these words, alone or with `id`, names one end of a relation.
const END_WORDS: &str = "follower followee following followed sender receiver recipient caller callee citing cited parent \
                         child payer payee buyer seller referrer referer";

/// Returns the keys and values of the folders in a path. Writers escape them as in a URL.
fn keys_in(path: &str) -> impl Iterator<Item = [Cow<'_, str>; 2]> {
    let pairs = split_path(path).0.split('/').filter_map(|folder| folder.split_once('='));
    pairs.map(|(key, value)| [key, value].map(|it| percent_decode_str(it).decode_utf8_lossy()))
}

/// It finds a month, a day or an hour in digits, as `202401` or `2024013123`.
static DATE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new("^(19|20)[0-9]{2}(0[1-9]|1[0-2])((0[1-9]|[12][0-9]|3[01])([01][0-9]|2[0-3])?)?$")
        .expect("it is valid")
});

/// It finds the words of `event_day`, `eventDay` or `EVENT_DAY`.
static WORD: LazyLock<Regex> = LazyLock::new(|| Regex::new("[A-Z]?[a-z]+|[A-Z]+").expect("it is valid"));

/// Whether a folder's name only divides the rows. Of the known words in its `key`, the last one before any `of` decides.
fn divides(key: &str, value: &str) -> bool {
    let words = Vec::from_iter(WORD.find_iter(key).map(|word| word.as_str()));
    let is_in = |list: &str, word: &str| list.split(' ').any(|it| it.eq_ignore_ascii_case(word));
    let has = |list: &str| words.iter().any(|word| is_in(list, word));
    let is_known = |word: &&&str| is_in(DIVIDING_WORDS, word) || is_in(QUANTITY_WORDS, word);
    let head = words.split(|word| is_in("of", word)).find_map(|words| words.iter().rfind(is_known));
    // `2024.01` is a month, and a billion or more are the seconds since 1970.
    let is_a_fraction =
        value.parse().is_ok_and(|it: f64| it.fract() != 0.0 && !(1900.0..2100.0).contains(&it) && it < 1e9);
    let is_a_measure = has("per")
        || is_a_fraction && !has("version snapshot")
        || head.is_some_and(|it| is_in("time", it)) && has(DURATION_WORDS);
    head.is_some_and(|word| is_in(DIVIDING_WORDS, word)) && !is_a_measure
}

/// Returns the keys and values of a path, less those that only divide the rows.
fn keys_of_data(path: &str) -> impl Iterator<Item = [Cow<'_, str>; 2]> {
    // Without a year, `m` and `d` may be metres and a distance.
    let has_a_year = keys_in(path).any(|[key, value]| key == "y" && matches!(value.parse(), Ok(1900..2100)));
    keys_in(path).filter(move |[key, value]| {
        let is_a_time = DATE.is_match(value) || has_a_year && ["y", "m", "d", "h"].contains(&&**key);
        !is_a_time && !divides(key, value)
    })
}

/// Returns a key of no known meaning that may be a column of data: it has several numbers, and the `schema` lacks it.
fn unknown_column(set: &FileSet, schema: &Schema) -> Option<String> {
    let mut first_values = BTreeMap::new();
    let mut all = set.files.iter().flat_map(|file| keys_of_data(&file.path));
    let [key, _] = all.find(|[key, value]| {
        value.parse::<f64>().is_ok()
            && first_values.entry(key.clone()).or_insert_with(|| value.clone()) != value
            && schema.position_of(key).is_none()
    })?;
    Some(key.into_owned())
}

fn only_in_the_path(set: &FileSet, key: &str, role: &str, option: &str) -> String {
    format!(
        "{} has the column {key} only in its folders' names, where Lockstep does not read it, and it could be {role}; \
         write the data without partitioning by {key}, or, if it is not, pass {option}",
        set.url
    )
}

/// Fails if a column in the path could be an end of the edges. If it could be their weight, this returns the refusal for a
/// job that uses weights.
pub(in crate::listing) fn check_edges(set: &FileSet, schema: &Schema, ids: Ids) -> Result<Option<String>> {
    let could_be_an_end = |key: &str| {
        let option =
            if schema.describe(Table::Edges.roles()).len() < 3 { "--columns 1,2" } else { "--columns 1,2,3" };
        Err(Error::BadInput(only_in_the_path(set, key, "the source or the target", option)))
    };
    let names_an_end = |[key, value]: &[Cow<'_, str>; 2]| {
        let key = key.to_ascii_lowercase().replace(['_', '-', ' '], "");
        END_WORDS.split(' ').any(|word| word == key.strip_suffix("id").unwrap_or(&key))
            && (ids.are_strings() || value.parse::<i128>().is_ok())
    };
    if let Some([key, _]) = schema.file_without_names().and_then(|url| keys_in(url).find(names_an_end)) {
        return could_be_an_end(&key);
    }
    let has_no_weight = schema.describe(Table::Edges.roles()).len() < 3;
    let Some(key) = unknown_column(set, schema).filter(|_| has_no_weight) else { return Ok(None) };
    match schema.file_without_names() {
        Some(_) => could_be_an_end(&key),
        None => Ok(Some(only_in_the_path(set, &key, "the weight", "--columns SOURCE,TARGET"))),
    }
}

/// Fails if a column in the path could hold the weights of seeds, or initial values or labels.
pub(in crate::listing) fn check_values(set: &FileSet, schema: &Schema, table: VertexTable) -> Result<()> {
    let (is_value, option): (fn(&str) -> bool, _) = match table {
        VertexTable::Seeds => {
            (|it| names::is_weight(it) || it.eq_ignore_ascii_case("value"), "--seed-columns ID[,WEIGHT]")
        }
        _ => (names::is_value, Table::InitialValues.option()),
    };
    let chosen = schema.describe(Table::InitialValues.roles());
    let name = chosen.get(1).and_then(|column| column.name.as_deref());
    if name.is_some_and(is_value) {
        return Ok(());
    }
    // A folder above the table counts only if another column would take the place of its key.
    let path = if name.is_some() { &chosen[0].file } else { &set.files[0].path };
    let well_known = keys_in(path).find(|[key, _]| is_value(key)).map(|[key, _]| key.into_owned());
    let key = well_known.or_else(|| unknown_column(set, schema));
    key.map_or(Ok(()), |key| {
        Err(Error::BadInput(only_in_the_path(set, &key, "what the job needs of each id", option)))
    })
}

/// Fails if a column in the path has a well-known name for an id, or for an edge's weight.
pub(in crate::listing) fn check(set: &FileSet, role: Role, input: &InputSpec) -> Result<()> {
    let (table, is_needed): (_, fn(&str) -> bool) = match role {
        Role::Edges => {
            (Table::Edges, |key| names::is_source(key) || names::is_target(key) || names::is_weight(key))
        }
        Role::Vertices => (Table::Vertices, names::is_id),
        Role::Table(_) => (Table::InitialValues, names::is_id),
    };
    // The readers refuse a file that lacks a column which the user has named.
    let mut request = Request::new(table, input, Weights::Ignored, None);
    if let Role::Table(table) = role {
        request.names = crate::tables::columns_of(input, table).to_vec();
    }
    if request.gives_names() || request.insists_on_positions() {
        return Ok(());
    }
    // The partitions of one dataset have the same columns, so one file for each key is enough to look at.
    let mut found_in_a_file = Vec::new();
    for object in set.files.iter().filter(|file| file.bytes > 0) {
        let url = set.url_of(object);
        for [key, value] in keys_in(&url) {
            let key = &*key;
            if !is_needed(key) && !names::is_numbered(key) {
                continue;
            }
            let column = key.to_ascii_lowercase();
            // Beside numeric ids, `source=web` says where the rows came from.
            if found_in_a_file.contains(&column) || !input.ids.are_strings() && value.parse::<f64>().is_err()
            {
                continue;
            }
            let file = InputFile { is_glance: true, ..set.open()?.file(object) };
            let present = column_names(&file)?;
            let present = Vec::from_iter(present.iter().map(String::as_str));
            // A numbered column matters only where positions decide, which then have shifted.
            let is_beside_the_graph = !is_needed(key) && request.is_named_by(&present);
            if !is_beside_the_graph && !present.iter().any(|name| name.eq_ignore_ascii_case(key)) {
                return Err(Error::BadInput(format!(
                    "{url} has its column {key} only in the folder's name, {key}={value}, and Lockstep does not \
                     read columns from paths; write the data without partitioning by {key}, or, if it is no part of \
                     the graph, pass {} with names, or with positions written as position:1",
                    table.option()
                )));
            }
            found_in_a_file.push(column);
        }
    }
    Ok(())
}

/// For text, these are the words of its first line.
fn column_names(file: &InputFile) -> Result<Vec<String>> {
    Ok(match Opened::read(file, false)? {
        Opened::Parquet(footer) => footer.column_names().map(String::from).collect(),
        Opened::Text { encoding, mut first_bytes, .. } => {
            let top = recognise::decoded_top(file, encoding, &mut first_bytes, GLANCE_BYTES)?;
            let top = String::from_utf8_lossy(&top);
            let header = top.lines().next().unwrap_or_default();
            header.split(|it: char| !it.is_alphanumeric() && it != '_').map(String::from).collect()
        }
    })
}
