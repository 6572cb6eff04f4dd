//! The edges between two marks. A vertex without out-edges is listed, since no edge may name it.

use std::ops::ControlFlow;

use webgraph::graphs::bvgraph::{self, RandomAccessDecoderFactory};
use webgraph::traits::SequentialLabeling;

use super::BvGraph;
use super::bits::{Words, decoding, give_up};
use super::decoder::Decoder;
use super::error::damaged;
use super::marks::Mark;
use super::properties::Properties;
use crate::file::InputFile;
use crate::reader::batch::{Rows, Sink};
use crate::reader::columns::Table;
use crate::{Result, Split};

impl BvGraph {
    pub(crate) fn read(&self, file: &InputFile, split: &Split, sink: &mut Sink<'_>) -> Result<()> {
        let share = split.share_of(self.marks[self.marks.len() - 1].bit);
        let mark_from = |bit| &self.marks[self.marks.partition_point(|mark| mark.bit < bit)];
        let (start, end) = (mark_from(share.start), mark_from(share.end));
        if start.node == end.node {
            return Ok(());
        }
        let properties @ &Properties { nodes, arcs, window_lists, least_interval, .. } = &self.properties;
        let words = Words::new(file, start.first_bit()..end.bit)?;
        let factory = AtMark { mark: start, words, url: &file.url, properties };
        let graph = bvgraph::BvGraph::new(factory, nodes as usize, arcs, window_lists, least_interval);
        let mut lists = decoding(file, || graph.iter_from(start.node as usize))?;
        let (mut edges, mut dead_ends) = (Rows::new(), Rows::new());
        for node in start.node..end.node {
            let targets =
                decoding(file, || lists.next_successors())?.map_err(|error| damaged(&file.url, error))?;
            if !targets.is_sorted_by(|a, b| a < b) || targets.last().is_some_and(|&last| last as u64 >= nodes)
            {
                return Err(damaged(&file.url, format_args!("vertex {node} has an impossible target")));
            }
            if give(node, targets, &mut edges, &mut dead_ends, sink).is_break() {
                return Ok(());
            }
            // This vouches for all that the next split takes from its mark.
            let Ok(bit) = lists.bit_pos();
            if end.bit_of(node + 1).is_some_and(|expected| bit != expected) {
                return Err(damaged(
                    &file.url,
                    format_args!("the list of vertex {node} ends in the wrong place"),
                ));
            }
        }
        if edges.flush(Table::Edges, sink).is_continue() {
            let _nothing_follows = dead_ends.flush(Table::Vertices, sink);
        }
        Ok(())
    }
}

fn give(
    node: u64,
    targets: &[usize],
    edges: &mut Rows,
    dead_ends: &mut Rows,
    sink: &mut Sink<'_>,
) -> ControlFlow<()> {
    if targets.is_empty() {
        dead_ends.push(node, node, None);
        if dead_ends.is_full() {
            dead_ends.flush(Table::Vertices, sink)?;
        }
    }
    for &target in targets {
        edges.push(node, target as u64, None);
        if edges.is_full() {
            edges.flush(Table::Edges, sink)?;
        }
    }
    ControlFlow::Continue(())
}

/// Random access to just those lists that the library needs in order to start at a mark.
struct AtMark<'a> {
    mark: &'a Mark,
    words: Words<'a>,
    url: &'a str,
    properties: &'a Properties,
}

impl RandomAccessDecoderFactory for AtMark<'_> {
    type Decoder<'a>
        = Decoder<'a>
    where
        Self: 'a;

    fn new_decoder(&self, node: usize) -> anyhow::Result<Decoder<'_>> {
        let Some(bit) = self.mark.bit_of(node as u64) else {
            give_up(damaged(self.url, format_args!("more references than maxrefcount lead to vertex {node}")))
        };
        Ok(Decoder::new(self.words.bits_from(bit), node as u64, self.url, self.properties))
    }
}
