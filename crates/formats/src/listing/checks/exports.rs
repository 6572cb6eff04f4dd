//! Folders that `lockstep generate` has not finished writing, as its marker shows.

use lockstep_store::Object;

use super::paths::{find, has_file_under};
use crate::listing::find::{FileSet, open};
use crate::listing::path_names::split_path;
use crate::output::marker::{MARKER, Marker};
use crate::{Error, Result};

pub(super) fn check(set: &FileSet, all: &[Object]) -> Result<()> {
    for object in all {
        let (folder, name) = split_path(&object.path);
        if name != MARKER || !has_file_under(set, folder) {
            continue;
        }
        let url = set.url_of(object);
        let marker =
            Marker::read(&open(&set.root)?, object).map_err(|error| Error::from_store(&url, error))?;
        let Some(marker) = marker else {
            return Err(Error::BadInput(format!(
                "{url} is damaged; generate the graph again in a new folder"
            )));
        };
        if let Some(missing) = marker.names().find(|name| find(all, &format!("{folder}{name}")).is_none()) {
            return Err(Error::BadInput(format!(
                "{} is missing, so `lockstep generate` is running or has failed, or one of its shares has not \
                 been written; finish the graph, or remove {url} to read the files that are there",
                set.url_at(&format!("{folder}{missing}"))
            )));
        }
    }
    Ok(())
}
