//! Hive-style partitions, such as `src=5/`, on a column that the graph needs.
//!
//! Spark and Arrow leave a partition's column out of its files, and Lockstep does not read values from paths.
//! The remaining columns could then pass for the source and the target, or the weights could be lost. So a key that takes
//! several numbers counts as a column like any other, whatever its name.

use std::borrow::Cow;
use std::collections::BTreeMap;

use lockstep_protocol::{Ids, InputSpec, VertexTable};
use percent_encoding::percent_decode_str;

use super::role::Role;
use crate::file::{GLANCE_BYTES, InputFile};
use crate::listing::find::FileSet;
use crate::listing::path_names::split_path;
use crate::reader::columns::{Request, Table};
use crate::reader::names;
use crate::reader::opened::Opened;
use crate::reader::schema::Schema;
use crate::{Error, Result, Weights, recognise};

/// A key that is one of these words, alone or with `id`, names one end of a relation.
const END_WORDS: &str = "follower followee following followed sender receiver recipient caller callee citing cited parent \
                         child payer payee buyer seller referrer referer";

/// A key and its value.
type Pair<'a> = [Cow<'a, str>; 2];

/// Returns those of the folders in a path. Writers escape them as in a URL.
fn keys_in(path: &str) -> impl Iterator<Item = Pair<'_>> {
    let pairs = split_path(path).0.split('/').filter_map(|folder| folder.split_once('='));
    pairs.map(|(key, value)| [key, value].map(|it| percent_decode_str(it).decode_utf8_lossy()))
}

/// Returns the keys that take several numbers, or a number and a null, and are not in the `schema`. One may come more than once.
fn further_columns<'a>(set: &'a FileSet, schema: &'a Schema) -> impl Iterator<Item = String> {
    let mut first_values = BTreeMap::new();
    set.files.iter().flat_map(|file| keys_in(&file.path)).filter_map(move |[key, value]| {
        let is_a_column = (value.parse::<f64>().is_ok()
            || ["NULL", "__HIVE_DEFAULT_PARTITION__"].contains(&&*value))
            && *first_values.entry(key.clone()).or_insert_with(|| value.clone()) != value
            && schema.position_of(&key).is_none();
        is_a_column.then(|| key.into_owned())
    })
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
    let has_weights = schema.describe(Table::Edges.roles()).len() >= 3;
    let names_an_end = |[key, value]: &Pair<'_>| {
        let key = key.to_ascii_lowercase().replace(['_', '-', ' '], "");
        END_WORDS.split(' ').any(|word| word == key.strip_suffix("id").unwrap_or(&key))
            && (ids.are_strings() || value.parse::<i128>().is_ok())
    };
    let end = schema.file_without_names().and_then(|url| {
        let named = keys_in(url).find(names_an_end).map(|[key, _]| key.into_owned());
        named.or_else(|| further_columns(set, schema).next())
    });
    // The names do not say that these two columns are the ends, so any third could be one.
    let third = keys_in(&schema.file).map(|[key, _]| key.into_owned()).find(|_| schema.has_any_two_names());
    if let Some(key) = end.or(third) {
        let option = if has_weights { "--columns 1,2,3" } else { "--columns 1,2" };
        return Err(Error::BadInput(only_in_the_path(set, &key, "the source or the target", option)));
    }
    let weight = further_columns(set, schema).find(|key| !names::is_edge_label(key)).filter(|_| !has_weights);
    let name = |at: usize| schema.names.get(schema.positions[at]).map_or("", String::as_str);
    Ok(weight
        .map(|key| only_in_the_path(set, &key, "the weight", &format!("--columns {},{}", name(0), name(1)))))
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
    let key = well_known.or_else(|| further_columns(set, schema).next());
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
        Role::Table(VertexTable::Pairs) => {
            (Table::Edges, |key| names::is_source(key) || names::is_target(key))
        }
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
        Opened::Parquet(footer) => footer.column_names().into_iter().map(String::from).collect(),
        Opened::Text { encoding, mut first_bytes, .. } => {
            let top = recognise::decoded_top(file, encoding, &mut first_bytes, GLANCE_BYTES)?;
            let top = String::from_utf8_lossy(&top);
            let header = top.lines().next().unwrap_or_default();
            header.split(|it: char| !it.is_alphanumeric() && it != '_').map(String::from).collect()
        }
    })
}
