//! The files that an earlier listing of the same input names, which another build may have written.
//!
//! Builds differ in what they learn from files, but their listings all begin with the sets of files. Nothing is believed
//! of those but the names, and the caller must still compare the new listing's fingerprint with the job's.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_generate::GraphSpec;
use lockstep_protocol::{InputSpec, VertexTable};
use lockstep_store::Object;
use serde::Deserialize;

use super::find::FileSet;
use crate::{Error, Result};

/// The default stands for no listing, and leaves every file in.
#[derive(Default)]
pub(super) struct Earlier {
    urls: Option<BTreeSet<String>>,
}

/// The first variants of [`super::Edges`]. The others describe their graphs in a way that differs between builds.
#[derive(Deserialize)]
enum Edges {
    Files(FileSet),
    Generated(#[expect(dead_code, reason = "it is only decoded to get past it")] GraphSpec),
}

type Beginning = (Edges, [Option<FileSet>; 2], BTreeMap<VertexTable, FileSet>);

impl Earlier {
    /// Fails if one of the files is missing. Bytes that are no listing of this `input` name nothing.
    pub fn of(input: &InputSpec, encoded: &[u8]) -> Result<Earlier> {
        let beginning = super::intact_body(encoded).and_then(|it| postcard::from_bytes::<Beginning>(it).ok());
        let Some((edges, beside, tables)) = beginning else { return Ok(Earlier::default()) };
        let edges = if let Edges::Files(set) = edges { Some(set) } else { None };
        let sets = Vec::from_iter(edges.iter().chain(beside.iter().flatten()).chain(tables.values()));
        // The input may have moved with the store.
        let places = [super::urls_of(input), vec![super::several::url_of(input)]].concat();
        if sets.iter().any(|set| !places.contains(&set.url)) {
            return Ok(Earlier::default());
        }
        let mut urls = BTreeSet::new();
        for set in sets {
            let present = BTreeSet::from_iter(set.look_again()?.into_iter().map(|file| file.path));
            if let Some(file) = set.files.iter().find(|file| !present.contains(&file.path)) {
                let url = set.url_of(file);
                return Err(Error::missing(&url, format!("{url} has vanished since the job listed it")));
            }
            urls.extend(set.with_whole_urls().map(|file| file.path));
        }
        Ok(Earlier { urls: Some(urls) })
    }

    pub fn naming(urls: BTreeSet<String>) -> Earlier {
        Earlier { urls: Some(urls) }
    }

    /// As [`FileSet::find_among`], without the files that the set has gained.
    pub fn find_among(&self, url: &str) -> Result<(FileSet, Vec<Object>)> {
        let (mut set, mut all) = FileSet::find_among(url)?;
        if let Some(urls) = &self.urls {
            let gained = set.files.iter().filter(|file| !urls.contains(&set.url_of(file)));
            let gained = BTreeSet::from_iter(gained.map(|file| file.path.clone()));
            set.files.retain(|file| !gained.contains(&file.path));
            all.retain(|file| !gained.contains(&file.path));
        }
        Ok((set, all))
    }
}
