//! What `NAME.properties` says of a graph's size and of how it is coded.

use std::collections::HashMap;

use dsi_bitstream::dispatch::Codes;
use dsi_bitstream::traits::BE;
use serde::{Deserialize, Serialize};
use webgraph::graphs::bvgraph::CompFlags;

use super::error::damaged;
use crate::file::InputFile;
use crate::{Error, Result};

// Beyond these, a figure is taken for a mistake.
const MOST_FILE_BYTES: u64 = 1 << 20;
const MOST_COUNT: u64 = 1 << 48;
const MOST_WINDOW_LISTS: usize = 1 << 16;

/// The usual window of 7 and chains of 3 references need 28.
const MOST_LEAD_LISTS: usize = 1 << 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Properties {
    url: String,
    pub(crate) nodes: u64,
    pub(super) arcs: u64,
    /// How many lists before its own a list may copy from.
    pub(super) window_lists: usize,
    pub(super) least_interval: usize,
    /// How many lists before a split's first it may need, through chains of copies. `None` if there is
    /// no useful bound, so that the graph can only be read from its start.
    pub(super) lead_lists: Option<usize>,
    pub(super) codes: FieldCodes,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct FieldCodes {
    pub(super) outdegrees: Codes,
    pub(super) references: Codes,
    pub(super) blocks: Codes,
    pub(super) intervals: Codes,
    pub(super) residuals: Codes,
}

impl Properties {
    pub(super) fn read(file: &InputFile) -> Result<Properties> {
        let (url, mut text) = (&file.url, Vec::new());
        file.read(0..MOST_FILE_BYTES, &mut text)?;
        let map = java_properties::read(&text[..]).map_err(quoted);
        let properties = map.and_then(|map| Properties::parse(url, map)).map_err(|problem| {
            Error::BadInput(format!(
                "{url} does not describe a big-endian BVGraph ({problem}); copy it again, or convert the \
                 graph with WebGraph's tools"
            ))
        })?;
        if properties.arcs == 0 {
            return Err(Error::BadInput(format!("{url} declares no arcs; a graph needs at least one edge")));
        }
        Ok(properties)
    }

    fn parse(url: &str, mut map: HashMap<String, String>) -> Result<Properties, String> {
        let get = |key: &str| map.get(key).map(|value| value.trim()).ok_or(format!("it has no {key}"));
        let count = |key| {
            let count = get(key)?.parse().ok().filter(|&count: &u64| count <= MOST_COUNT);
            count.ok_or(format!("its {key} is no likely number"))
        };
        let class = get("graphclass")?;
        if !class.ends_with(".BVGraph") {
            return Err(format!("its graphclass is {class:?}"));
        }
        let (nodes, arcs) = (count("nodes")?, count("arcs")?);
        // The library would assume the usual values, and so misread a graph whose properties are cut short.
        let (window_lists, least_interval) =
            (count("windowsize")? as usize, count("minintervallength")? as usize);
        if window_lists > MOST_WINDOW_LISTS {
            return Err(format!("its windowsize is over {MOST_WINDOW_LISTS}"));
        }
        let flags = flags_for_the_library(get("compressionflags")?, map.contains_key("endianness"))?;
        map.insert("compressionflags".into(), flags);
        // It may be negative, for no limit.
        let chain = map.remove("maxrefcount").and_then(|chain| chain.parse().ok()).unwrap_or(usize::MAX);
        let lead_lists = Some(window_lists.saturating_mul(chain.saturating_add(1)));
        let lead_lists = lead_lists.filter(|&lists| lists <= MOST_LEAD_LISTS);

        let CompFlags { outdegrees, references, blocks, intervals, residuals, .. } =
            CompFlags::from_properties::<BE>(&map).map_err(quoted)?;
        let codes = FieldCodes { outdegrees, references, blocks, intervals, residuals };
        Ok(Properties { url: url.to_owned(), nodes, arcs, window_lists, least_interval, lead_lists, codes })
    }

    pub(super) fn check_arcs(&self, found: u64, graph_url: &str) -> Result<()> {
        let Properties { url, arcs, .. } = self;
        if found == *arcs {
            return Ok(());
        }
        Err(damaged(graph_url, format_args!("it has {found} arcs, but {url} declares {arcs}")))
    }
}

/// Spells Java's `flags` as the library takes them. Only the library's own graphs name their endianness.
fn flags_for_the_library(flags: &str, is_its_own: bool) -> Result<String, String> {
    let mut flags = Vec::from_iter(flags.split('|').map(str::trim).filter(|flag| !flag.is_empty()));
    let code = |field| flags.iter().find_map(|flag| flag.strip_prefix(field));
    // The library has one code for blocks and for their number, whereas Java has two.
    let count = code("BLOCK_COUNT_").or((!is_its_own).then_some("GAMMA"));
    if count.is_some_and(|count| count != code("BLOCKS_").unwrap_or("GAMMA")) {
        return Err("its blocks and their number have different codes, which Lockstep does not read".into());
    }
    // Java's `zetak` is that of the residuals' default code too. The library applies it only to codes that the flags name.
    if code("RESIDUALS_").is_none() {
        flags.push("RESIDUALS_ZETA");
    }
    flags.retain(|flag| !flag.starts_with("BLOCK_COUNT_"));
    Ok(flags.join("|"))
}

/// A library's message may hold text of the file, which only quotes keep from readers without the token.
fn quoted(error: impl ToString) -> String {
    format!("{:?}", error.to_string())
}
