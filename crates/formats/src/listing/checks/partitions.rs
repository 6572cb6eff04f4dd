//! Hive-style partitions, such as `src=5/`, on a column that the graph needs.
//!
//! Spark and Arrow leave a partition's column out of its files, and Lockstep does not read values from paths.
//! The remaining columns could then pass for the source and the target, or the weights could be lost.

use std::collections::BTreeMap;

use lockstep_protocol::{Ids, InputSpec, VertexTable};

use super::keys::{Pair, keys_in, possible_ids, possible_values, possible_weights};
use super::role::Role;
use crate::file::{GLANCE_BYTES, InputFile};
use crate::listing::find::FileSet;
use crate::reader::columns::{Request, Table};
use crate::reader::names;
use crate::reader::opened::Opened;
use crate::reader::schema::Schema;
use crate::{Error, Result, Weights, recognise};

/// A key that is one of these words, alone or with `id`, names one end of a relation.
const END_WORDS: &str = "follower followee following followed sender receiver recipient caller callee citing cited parent \
                         child payer payee buyer seller referrer referer";

/// Returns a key that may be a column of data: it is among a path's `candidates`, has several numbers, and is not in the `schema`.
fn unknown_column(set: &FileSet, schema: &Schema, candidates: fn(&str) -> Vec<Pair<'_>>) -> Option<String> {
    let mut first_values = BTreeMap::new();
    let mut all = set.files.iter().flat_map(|file| candidates(&file.path));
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
    let names_an_end = |[key, value]: &Pair<'_>| {
        let key = key.to_ascii_lowercase().replace(['_', '-', ' '], "");
        END_WORDS.split(' ').any(|word| word == key.strip_suffix("id").unwrap_or(&key))
            && (ids.are_strings() || value.parse::<i128>().is_ok())
    };
    if let Some([key, _]) = schema.file_without_names().and_then(|url| keys_in(url).find(names_an_end)) {
        return could_be_an_end(&key);
    }
    if schema.describe(Table::Edges.roles()).len() >= 3 {
        return Ok(None);
    }
    if let Some(key) = schema.file_without_names().and_then(|_| unknown_column(set, schema, possible_ids)) {
        return could_be_an_end(&key);
    }
    let key = unknown_column(set, schema, possible_weights);
    Ok(key.map(|key| only_in_the_path(set, &key, "the weight", "--columns SOURCE,TARGET")))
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
    let key = well_known.or_else(|| unknown_column(set, schema, possible_values));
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
