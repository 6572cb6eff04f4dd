//! Tables in which a log says which files hold the current rows.
//!
//! Such a table keeps files that it has replaced or has not committed, and may delete single rows by other
//! files. Lockstep does not read the logs, so it refuses files that lie in a table at any depth.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, thread};

use lockstep_store::{Object, absolute_url, split_url};

use super::{has_file_under, names_in, split_path};
use crate::listing::find::{self, FileSet};
use crate::{Error, Result};

struct Kind {
    name: &'static str,
    /// The folder at the table's top that holds the log.
    log_folder: &'static str,
    /// If that folder has an ordinary name, the log is known by a file whose name contains this.
    log_file: Option<&'static str>,
    /// A call with which the user can get the current rows.
    reader: &'static str,
}

const KINDS: [Kind; 4] = [
    Kind {
        name: "a Delta Lake table",
        log_folder: "_delta_log",
        log_file: None,
        reader: "deltalake's DeltaTable(path).to_pyarrow_table()",
    },
    Kind {
        name: "an Iceberg table",
        log_folder: "metadata",
        log_file: Some(".metadata.json"),
        reader: "PyIceberg's table.scan().to_arrow()",
    },
    Kind {
        name: "a Hudi table",
        log_folder: ".hoodie",
        log_file: None,
        reader: "spark.read.format(\"hudi\").load(path)",
    },
    Kind {
        name: "the output of Spark Structured Streaming",
        log_folder: "_spark_metadata",
        log_file: None,
        reader: "spark.read.load(path)",
    },
];

impl Kind {
    fn is_log_file(&self, path: &str) -> bool {
        self.log_file.is_none_or(|mark| path.contains(mark))
    }

    fn refuse(&self, set: &FileSet, table: &str) -> Error {
        let (url, table) = (set.url.trim_end_matches('/'), table.trim_end_matches('/'));
        let subject =
            if url == table { url.to_owned() } else { format!("{url} has files of {table}, which") };
        let Kind { name, log_folder, reader, .. } = self;
        Error::BadInput(format!(
            "{subject} is {name}. Only the log in {log_folder}/ says which of its files and rows are current. \
             Lockstep does not read that log, so it would also read deleted and uncommitted rows. Read the \
             table, for example with {reader}, and write it as plain Parquet to a folder outside the table"
        ))
    }

    /// Whether `folder` is the top of such a table. `child` is the name in it that leads to the input.
    fn is_at(&self, folder: &str, child: &str) -> Result<bool> {
        // An unrelated folder named `metadata` may be huge, so it is listed only beside Iceberg's own names.
        if self.log_file.is_some() && child != "data" && !child.contains('=') {
            return Ok(false);
        }
        match find::open(folder)?.list(self.log_folder) {
            Ok(log) => Ok(log.iter().any(|file| self.is_log_file(&file.path))),
            // A user may have the right to read the input and nothing above it.
            Err(lockstep_store::Error::Refused(_)) => Ok(false),
            Err(error) => Err(Error::from_store(folder, error)),
        }
    }
}

pub(super) fn check(set: &FileSet, all: &[Object]) -> Result<()> {
    for Object { path, .. } in all {
        for (table, name) in names_in(split_path(path).0) {
            if let Some(kind) = KINDS.iter().find(|kind| kind.log_folder == name && kind.is_log_file(path))
                && has_file_under(set, table)
            {
                return Err(kind.refuse(set, &set.url_at(table)));
            }
        }
    }
    let check_folder = |(folder, child): &(String, String)| {
        KINDS.iter().try_for_each(|kind| match kind.is_at(folder, child)? {
            true => Err(kind.refuse(set, folder)),
            false => Ok(()),
        })
    };
    let root = absolute_url(&set.root).map_err(|error| Error::from_store(&set.root, error))?;
    if find::open(&root)?.is_local() {
        let above: BTreeSet<_> = real_folders(set, &root).iter().flat_map(|it| ancestors(it)).collect();
        return above.iter().try_for_each(check_folder);
    }
    // Each request to a bucket waits for a round trip, so the folders above the root are asked at once.
    thread::scope(|scope| {
        let asked: Vec<_> = ancestors(&root).map(|above| scope.spawn(move || check_folder(&above))).collect();
        asked.into_iter().try_for_each(|thread| thread.join().expect("listing a folder does not panic"))
    })
}

/// Gives each folder above `url`, with the name in it that leads to `url`.
fn ancestors(url: &str) -> impl Iterator<Item = (String, String)> {
    std::iter::successors(split_url(url), |(folder, _)| split_url(folder).filter(|_| folder != "/"))
}

/// Gives the folders of a set on disk without symbolic links, because a link may lead into a table.
fn real_folders(set: &FileSet, root: &str) -> Vec<String> {
    let folders: BTreeSet<&str> = set.files.iter().map(|file| split_path(&file.path).0).collect();
    let real = folders.into_iter().filter_map(|folder| fs::canonicalize(Path::new(root).join(folder)).ok());
    real.filter_map(|folder| folder.into_os_string().into_string().ok()).collect()
}
