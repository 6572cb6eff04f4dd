//! The kinds of table in which a log says which files are current, and where each keeps that log.

use super::path_names::{names_in, split_path};

pub(super) struct TableKind {
    pub(super) name: &'static str,
    /// The folder at the table's top that holds the log.
    pub(super) log_folder: &'static str,
    /// If that folder has an ordinary name, the log is known by a file in it whose name passes this test.
    pub(super) log_file: Option<fn(&str) -> bool>,
    /// How the user can get the current rows.
    pub(super) remedy: &'static str,
}

impl TableKind {
    pub(super) fn is_log_file(&self, name: &str) -> bool {
        self.log_file.is_none_or(|passes| passes(name))
    }
}

pub(super) const KINDS: [TableKind; 4] = [
    TableKind {
        name: "a Delta Lake table",
        log_folder: "_delta_log",
        log_file: None,
        remedy: "Pass deltalake's DeltaTable(path) to Lockstep's Python package as the edges, or write its rows as plain Parquet outside the table",
    },
    TableKind {
        name: "an Iceberg table",
        log_folder: "metadata",
        log_file: Some(is_iceberg_metadata),
        remedy: "Pass PyIceberg's table to Lockstep's Python package as the edges, or write its rows as plain Parquet outside the table",
    },
    TableKind {
        name: "a Hudi table",
        log_folder: ".hoodie",
        log_file: None,
        remedy: "Write spark.read.format(\"hudi\").load(path) as plain Parquet outside the table",
    },
    TableKind {
        name: "the output of Spark Structured Streaming",
        log_folder: "_spark_metadata",
        log_file: None,
        remedy: "Write spark.read.load(path) as plain Parquet outside the table",
    },
];

/// Iceberg writes `v7.metadata.json` or `00007-UUID.metadata.json`, lists of manifests `snap-ID-….avro`, and
/// manifests `UUID-m0.avro`.
fn is_iceberg_metadata(name: &str) -> bool {
    let is_number = |text: &str| text.parse::<u64>().is_ok();
    let stem = name.split('.').next().unwrap_or_default();
    if name.ends_with(".avro") {
        return stem.starts_with("snap-") || stem.rsplit_once("-m").is_some_and(|(_, it)| is_number(it));
    }
    let is_version = stem.strip_prefix('v').is_some_and(is_number)
        || stem.split_once('-').is_some_and(|(version, _)| version.len() >= 5 && is_number(version));
    is_version && name.contains(".metadata.json")
}

/// Gives each folder that is a table if `path` is what its name suggests: a log's folder, or a file in one.
pub(super) fn tables_logged_at(path: &str) -> impl Iterator<Item = &str> {
    let (parent, last) = split_path(path);
    names_in(path).filter_map(move |(table, name)| {
        let kind = KINDS.iter().find(|kind| kind.log_folder == name)?;
        (table == parent || kind.is_log_file(last)).then_some(table)
    })
}
