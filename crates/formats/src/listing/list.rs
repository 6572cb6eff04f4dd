//! Finds a job's files, checks them, and makes the [`Listing`].

use std::collections::BTreeMap;

use lockstep_generate::{Base, Recipe};
use lockstep_protocol::{InputSpec, VertexTable};

use super::checks::Role;
use super::earlier::Earlier;
use super::evidence::Evidence;
use super::find::FileSet;
use super::preview::Look;
use super::{Edges, Listing, checks, several};
use crate::bvgraph::BvGraph;
use crate::file::damaged;
use crate::file::encoding::Encoding;
use crate::text::declared::Declared;
use crate::{Error, Result, prepared, tables};

impl Listing {
    /// Fails if the edges are missing or have no bytes, or if the vertices or a table are missing.
    /// It also fails if the first rows of an input cannot be read, or do not settle which column is which.
    /// Of a graph in WebGraph's format, this reads all of the offsets, or else all of the graph.
    pub fn list(input: &InputSpec) -> Result<Listing> {
        Listing::list_again(input, &[])
    }

    /// Does the same, but needs the files of an `earlier` encoded listing, and leaves out those that folders have gained since.
    pub fn list_again(input: &InputSpec, earlier: &[u8]) -> Result<Listing> {
        Listing::list_within(input, &Earlier::of(input, earlier)?)
    }

    /// Does the same as [`Listing::list`], but leaves out all files that are not among these `urls`.
    pub fn list_only(input: &InputSpec, urls: impl IntoIterator<Item = String>) -> Result<Listing> {
        Listing::list_within(input, &Earlier::naming(urls.into_iter().collect()))
    }

    fn list_within(input: &InputSpec, earlier: &Earlier) -> Result<Listing> {
        let recipe = Recipe::from_url(&input.edges)?;
        let edges = match recipe.as_ref().map(Recipe::base) {
            _ if several::applies_to(input) => Edges::Files(find_several(input, earlier)?),
            None => find_edges(&input.edges, input, earlier)?,
            Some(Base::Files { url, .. }) => find_edges(url, input, earlier)?,
            Some(Base::Generated(spec)) => Edges::Generated(*spec),
        };
        if let Edges::Prepared(folder) = &edges {
            let url = &folder.set.url;
            if recipe.is_some() {
                return Err(Error::BadInput(format!("{url} is a prepared graph; a base must be edge files")));
            }
            if input.undirected && folder.has_mirrored_entries() {
                return Err(Error::BadInput(format!(
                    "{url} was prepared from a symmetric matrix, whose edges it already has in both directions; leave \
                     out --undirected, or give it to `lockstep prepare` with the matrix"
                )));
            }
            folder.check_kind_of_strings(input.ids)?;
            if !input.columns.is_empty() || input.header.is_some() {
                return Err(Error::BadInput(format!(
                    "{url} is a prepared graph, which has no columns or header; give those options to \
                     `lockstep prepare` alone"
                )));
            }
        }
        if matches!(edges, Edges::Generated(_) | Edges::BvGraph(_)) && !input.columns.is_empty() {
            return Err(Error::BadInput(format!(
                "{} has no columns to choose from; leave out --columns",
                input.edges
            )));
        }
        let may_hold_strings = match &edges {
            Edges::Prepared(folder) => folder.has_strings(),
            edges => recipe.is_none() && matches!(edges, Edges::Files(_)),
        };
        if input.ids.are_strings() && !may_hold_strings {
            let url = &input.edges;
            return Err(Error::BadInput(format!("the ids of {url} are numbers; leave out --ids string")));
        }
        let beside_edges = |url: Option<&String>, role| {
            url.map(|url| find_beside(&edges, url, role, input, earlier)).transpose()
        };
        let vertices = beside_edges(input.vertices.as_ref(), Role::Vertices)?;
        let labels = beside_edges(input.labels.as_ref(), Role::Table(VertexTable::Initial))?;
        if labels.is_some() && (recipe.is_some() || !matches!(edges, Edges::Files(_) | Edges::Prepared(_))) {
            return Err(Error::BadInput(format!(
                "{} is a whole graph, so the labels in --initial cannot be added to it; give the new edges as files",
                input.edges
            )));
        }
        let mut tables = BTreeMap::new();
        for table in VertexTable::ALL {
            tables.extend(beside_edges(input.url_of(table), Role::Table(table))?.map(|set| (table, set)));
        }
        let lift = recipe.and_then(|recipe| recipe.lift());
        let listing = Listing {
            edges,
            vertices,
            labels,
            tables,
            lift,
            look: Look::default(),
            evidence: Evidence::default(),
        };
        let evidence = Evidence::of(listing.files_without_checksums(), listing.tables.values());
        Ok(Listing { look: Look::at(&listing, input)?, evidence, ..listing })
    }
}

fn find_edges(url: &str, input: &InputSpec, earlier: &Earlier) -> Result<Edges> {
    let (set, all) = earlier.find_among(url)?;
    if let Some(graph) = BvGraph::among(&set)? {
        return Ok(Edges::BvGraph(graph));
    }
    let set = existing(set)?;
    if prepared::Folder::is_among(&set) {
        return prepared::Folder::of(set).map(Edges::Prepared);
    }
    if input.vertices.is_none() && input.labels.is_none() && set.files.iter().all(|file| file.bytes == 0) {
        return Err(Error::BadInput(format!("{url} is empty; a graph needs at least one edge")));
    }
    checks::check(&set, &all, Role::Edges, input)?;
    Ok(Edges::Files(set))
}

fn find_several(input: &InputSpec, earlier: &Earlier) -> Result<FileSet> {
    let find_one = |url: &str| match Recipe::from_url(url)?
        .is_none()
        .then(|| find_edges(url, input, earlier))
        .transpose()?
    {
        Some(Edges::Files(set)) => Ok(set),
        _ => Err(Error::BadInput(format!(
            "{url} is a whole graph, and not a table of edges, so it must be the only --input"
        ))),
    };
    let set = existing(several::gather(input, find_one)?)?;
    checks::mixtures::check(&set, Role::Edges)?;
    checks::vertex_lists::check(&set, input)?;
    checks::partitions::check(&set, Role::Edges, input).map(|()| set)
}

/// Finds the vertices or a table that go with `edges`.
fn find_beside(
    edges: &Edges,
    url: &str,
    role: Role,
    input: &InputSpec,
    earlier: &Earlier,
) -> Result<FileSet> {
    let (set, all) = earlier.find_among(url)?;
    let set = existing(set)?;
    checks::check(&set, &all, role, input)?;
    if let Edges::Files(edges) = edges {
        checks::check_apart(edges, &set, role)?;
    }
    if let Role::Table(table) = role {
        tables::check_complete(&set, table)?;
    }
    Ok(set)
}

fn existing(set: FileSet) -> Result<FileSet> {
    let url = &set.url;
    if set.files.is_empty() {
        let advice = "check the path, and note that names starting with _ or . are skipped";
        return Err(Error::missing(url, format!("no files found at {url}; {advice}")));
    }
    for file in &set.files {
        let encoding = Encoding::from_name(&file.path);
        if file.bytes == 0 && encoding != Encoding::Plain {
            return Err(damaged(&set.url_of(file), encoding, "it is empty"));
        }
        if file.bytes == 0 && Declared::from_name(&file.path).is_some() {
            let url = set.url_of(file);
            return Err(Error::BadInput(format!(
                "{url} is empty, so it is truncated; copy or write it again"
            )));
        }
    }
    Ok(set)
}
