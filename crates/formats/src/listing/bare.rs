//! The files that an input has now, whether or not a job would accept them.

use lockstep_generate::{Base, Recipe};
use lockstep_protocol::{InputFault, InputSpec};
use lockstep_store::Object;

use super::find::FileSet;
use super::several::{self, LIST_SCHEME};
use crate::bvgraph::BvGraph;
use crate::{Error, Result};

/// Returns what [`Listing::files`](super::Listing::files) would, in any order, without judging the files.
pub fn find_files(input: &InputSpec) -> Result<Vec<Object>> {
    let recipe = Recipe::from_url(&input.edges)?;
    let mut sets = match recipe.as_ref().map(Recipe::base) {
        _ if several::applies_to(input) => vec![several::gather(input, FileSet::find)?],
        None => of_edges(&input.edges)?,
        Some(Base::Files { url, .. }) => of_edges(url)?,
        Some(Base::Generated(_)) => Vec::new(),
    };
    for url in input.urls_beside_edges() {
        sets.push(FileSet::find(url)?);
    }
    Ok(sets.iter().flat_map(FileSet::with_whole_urls).collect())
}

/// Returns the files, folders and globs that an input names.
pub fn urls_of(input: &InputSpec) -> Vec<String> {
    let places = |url: &String| match Recipe::from_url(url).ok().flatten().as_ref().map(Recipe::base) {
        None => url.strip_prefix(LIST_SCHEME).map_or_else(|| vec![url.clone()], several::places_of),
        Some(Base::Files { url, .. }) => vec![url.clone()],
        Some(Base::Generated(_)) => Vec::new(),
    };
    input.edge_urls().flat_map(places).chain(input.urls_beside_edges().cloned()).collect()
}

fn of_edges(url: &str) -> Result<Vec<FileSet>> {
    let (mut set, all) = FileSet::find_among(url)?;
    match BvGraph::sets_among(&set) {
        Ok(Some(sets)) => return Ok(sets),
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
