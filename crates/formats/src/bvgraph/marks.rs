//! Places at which reading can start, spread evenly over the graph file, and found in one streaming pass.

use std::collections::VecDeque;

use dsi_bitstream::codes::GammaRead;
use serde::{Deserialize, Serialize};
use webgraph::graphs::bvgraph::OffsetDegIter;

use super::bits::{Words, decoding, give_up, position};
use super::decoder::Decoder;
use super::error::damaged;
use super::properties::Properties;
use crate::Result;
use crate::file::InputFile;

/// In all marks together, since every worker fetches them. That is 4,500 marks of the usual size.
const MOST_OFFSETS: u64 = 1 << 17;
const LEAST_SPACING_BITS: u64 = 1 << 12;
/// Writers fill their last word.
const MOST_PADDING_BYTES: u64 = 16;
/// A scan of less takes a second or so.
const SLOW_SCAN_BYTES: u64 = 64 << 20;

/// The first is at vertex 0 and bit 0, and the last just after the last list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Mark {
    pub(super) node: u64,
    pub(super) bit: u64,
    /// Where the lists just before start, which those from here on may copy from.
    lead_bits: Vec<u64>,
}

impl Mark {
    pub(super) fn first_bit(&self) -> u64 {
        self.lead_bits.first().copied().unwrap_or(self.bit)
    }

    /// Where the list of `node` starts, if this mark says.
    pub(super) fn bit_of(&self, node: u64) -> Option<u64> {
        match self.node.checked_sub(node)? {
            0 => Some(self.bit),
            back => Some(self.lead_bits[self.lead_bits.len().checked_sub(back as usize)?]),
        }
    }
}

/// The offsets file has the γ code of 0, and then of each list's length in bits.
pub(super) fn from_offsets(
    offsets: &InputFile,
    graph: &InputFile,
    properties: &Properties,
) -> Result<Vec<Mark>> {
    let words = Words::new(offsets, 0..8 * offsets.object.bytes)?;
    let (marks, end_bit) = decoding(offsets, || {
        let (mut bits, mut bit) = (words.bits_from(0), 0u64);
        let marks = choose(graph, properties, |node| {
            let Ok(length) = bits.read_gamma();
            if (length == 0) != (node == 0) {
                give_up(damaged(&offsets.url, format_args!("vertex {node} has an impossible offset")));
            }
            bit = bit.saturating_add(length);
            bit
        });
        (marks, position(&mut bits))
    })?;
    check_end(offsets, end_bit, "the offsets of all vertices")?;
    check_end(graph, marks[marks.len() - 1].bit, &format!("according to {}, the lists", offsets.url))?;
    Ok(marks)
}

/// Passes over every list without building it.
pub(super) fn by_scanning(graph: &InputFile, properties: &Properties) -> Result<Vec<Mark>> {
    if graph.object.bytes >= SLOW_SCAN_BYTES {
        let remedy = match properties.lead_lists {
            Some(_) => {
                "has no .offsets file, so one thread scans it first; `webgraph build offsets` writes one"
            }
            None => {
                "has too long chains of references, so one thread reads it; `webgraph to bvgraph` shortens them"
            }
        };
        tracing::warn!("{} {remedy}", graph.url);
    }
    let Properties { nodes, window_lists, least_interval, .. } = *properties;
    let (words, mut arcs) = (Words::new(graph, 0..8 * graph.object.bytes)?, 0u64);
    let marks = decoding(graph, || {
        let decoder = Decoder::new(words.bits_from(0), 0, &graph.url, properties);
        let mut lists = OffsetDegIter::new(decoder, nodes as usize, window_lists, least_interval);
        choose(graph, properties, |_| match lists.next() {
            Some((bit, degree)) => {
                arcs = arcs.saturating_add(degree as u64);
                bit
            }
            None => lists.get_pos(),
        })
    })?;
    check_end(graph, marks[marks.len() - 1].bit, "the lists of all vertices")?;
    properties.check_arcs(arcs, &graph.url)?;
    Ok(marks)
}

/// `bit_of` is asked for each of `0..=nodes` in turn.
fn choose(graph: &InputFile, properties: &Properties, mut bit_of: impl FnMut(u64) -> u64) -> Vec<Mark> {
    let lead_lists = properties.lead_lists.unwrap_or(0);
    let most_marks = MOST_OFFSETS / (lead_lists as u64 + 1);
    let spacing_bits = (8 * graph.object.bytes / most_marks).max(LEAST_SPACING_BITS);
    let (mut marks, mut lead_bits, mut due_bit) = (Vec::new(), VecDeque::new(), Some(0));
    for node in 0..=properties.nodes {
        let bit = bit_of(node);
        if due_bit.is_some_and(|due| bit >= due) || node == properties.nodes {
            marks.push(Mark { node, bit, lead_bits: lead_bits.iter().copied().collect() });
            let has_more = properties.lead_lists.is_some() && bit < 8 * graph.object.bytes;
            due_bit = has_more.then(|| bit + spacing_bits);
        }
        lead_bits.push_back(bit);
        if lead_bits.len() > lead_lists {
            lead_bits.pop_front();
        }
    }
    marks
}

fn check_end(file: &InputFile, end_bit: u64, what: &str) -> Result<()> {
    let (bytes, needed) = (file.object.bytes, end_bit.div_ceil(8));
    if (needed..=needed + MOST_PADDING_BYTES).contains(&bytes) {
        return Ok(());
    }
    Err(damaged(&file.url, format_args!("it has {bytes} bytes, but {what} take {needed}")))
}
