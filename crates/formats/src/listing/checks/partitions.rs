//! Hive-style partitions, such as `src=5/`, on a column that the graph needs.
//!
//! Spark and Arrow leave a partition's column out of its files, and Lockstep does not read values from paths.
//! The remaining columns could then pass for the source and the target, or the weights could be lost.

use lockstep_protocol::InputSpec;

use super::paths::split_path;
use super::role::Role;
use crate::file::{GLANCE_BYTES, InputFile};
use crate::listing::find::FileSet;
use crate::reader::columns::{Request, Table};
use crate::reader::names;
use crate::reader::opened::Opened;
use crate::{Error, Result, Weights, recognise};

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
        for (key, value) in split_path(&url).0.split('/').filter_map(|folder| folder.split_once('=')) {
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
