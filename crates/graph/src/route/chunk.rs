//! A batch of edges on its way from the input to a partition.

use crate::Packed;
use crate::bytes::{put_array, take_array};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Chunk {
    pub sources: Vec<u64>,
    pub targets: Vec<u64>,
    /// One for each edge if the program uses weights, else none.
    pub weights: Vec<f64>,
    /// Ids that are vertices whether or not an edge names them.
    pub vertices: Vec<u64>,
}

impl Chunk {
    /// Edges and listed vertices together.
    pub fn len(&self) -> usize {
        self.sources.len() + self.vertices.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn clear(&mut self) {
        self.sources.clear();
        self.targets.clear();
        self.weights.clear();
        self.vertices.clear();
    }

    /// Adds the reverse of every edge.
    pub fn add_reversed(&mut self) {
        let edges = self.sources.len();
        self.sources.extend_from_slice(&self.targets);
        self.targets.extend_from_slice(&self.sources[..edges]);
        self.weights.extend_from_within(..);
    }

    /// Undoes [`Self::add_reversed`].
    pub fn remove_reversed(&mut self) {
        self.sources.truncate(self.sources.len() / 2);
        self.targets.truncate(self.targets.len() / 2);
        self.weights.truncate(self.weights.len() / 2);
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        Packed::put_ids(&self.sources, out);
        Packed::put_ids(&self.targets, out);
        put_array(out, &self.weights);
        Packed::put_ids(&self.vertices, out);
    }

    /// Appends the chunk at the front of `input` to this one.
    pub fn take_more(&mut self, input: &mut &[u8]) -> Option<()> {
        Packed::take_ids(input, &mut self.sources)?;
        Packed::take_ids(input, &mut self.targets)?;
        self.weights.extend(take_array::<f64>(input)?);
        Packed::take_ids(input, &mut self.vertices)?;
        let edges = self.sources.len();
        (self.targets.len() == edges && [0, edges].contains(&self.weights.len())).then_some(())
    }
}
