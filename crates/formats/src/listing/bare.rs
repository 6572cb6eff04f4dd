//! The files that an input has now, whether or not a job would accept them.

use lockstep_generate::{Base, Recipe};
use lockstep_protocol::{InputFault, InputSpec};
use lockstep_store::Object;

use super::find::FileSet;
use super::several::{self, LIST_SCHEME};
use crate::bvgraph::BvGraph;
use crate::{Error, Result};

/// Returns what [`Listing::files`](super::Listing::files) would, in any order, without judging the files. A file that a list
/// names and that is not there is given without a version. The result is empty only if the input has no files at all.
pub fn find_files(input: &InputSpec) -> Result<Vec<Object>> {
    let (mut sets, mut files, mut absent) = (Vec::new(), Vec::new(), Vec::new());
    for url in input.edge_urls() {
        match (url.strip_prefix(LIST_SCHEME), Recipe::from_url(url)?.as_ref().map(Recipe::base)) {
            (Some(list), _) => match several::describe_entries(list) {
                Err(Error::Inaccessible { url, fault: InputFault::Missing, .. }) if url == list => {}
                entries => {
                    let (found, others) = entries?;
                    files.extend(found);
                    absent.extend(others);
                }
            },
            (_, None) => sets.extend(of_edges(url)?),
            (_, Some(Base::Files { url, .. })) => sets.extend(of_edges(url)?),
            (_, Some(Base::Generated(_))) => {}
        }
    }
    for url in input.urls_beside_edges() {
        sets.push(FileSet::find(url)?);
    }
    files.extend(sets.iter().flat_map(FileSet::with_whole_urls));
    if !files.is_empty() {
        files.extend(absent);
    }
    Ok(files)
}

/// Returns the files, folders, globs and lists that an input names. It opens none of them.
pub fn urls_of(input: &InputSpec) -> Vec<String> {
    let place = |url: &String| match Recipe::from_url(url).ok().flatten().as_ref().map(Recipe::base) {
        None => Some(url.strip_prefix(LIST_SCHEME).unwrap_or(url).to_owned()),
        Some(Base::Files { url, .. }) => Some(url.clone()),
        Some(Base::Generated(_)) => None,
    };
    input.edge_urls().filter_map(place).chain(input.urls_beside_edges().cloned()).collect()
}

/// Returns an input that also names the folders in which its lists have files. It tells which disks the input needs.
pub fn with_listed_folders(input: &InputSpec) -> InputSpec {
    let lists = input.edge_urls().filter_map(|url| url.strip_prefix(LIST_SCHEME));
    let more_edges = input.more_edges.iter().cloned().chain(lists.flat_map(several::folders_of)).collect();
    InputSpec { more_edges, ..input.clone() }
}

fn of_edges(url: &str) -> Result<Vec<FileSet>> {
    let (mut set, all) = FileSet::find_among(url)?;
    match BvGraph::locate(&set) {
        Ok(Some((sets, _))) => return Ok(sets),
        // Files that no longer make a graph in that format are compared as they are.
        Ok(None) | Err(Error::BadInput(_) | Error::Inaccessible { fault: InputFault::Damaged, .. }) => {}
        Err(error) => return Err(error),
    }
    // Spark deletes the old parts before it writes the new ones. Such an input has changed, and is not gone.
    if set.files.is_empty() {
        set.files
            .extend(all.into_iter().filter(|file| file.path.split('/').any(|name| name == "_temporary")));
    }
    Ok(vec![set])
}
