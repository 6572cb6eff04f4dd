//! Spooled chunks that belong to a partition of the member that read them. They take no part in the shuffle, and the builder
//! reads them where they lie.

use std::sync::Arc;

use lockstep_engine::{Extent, Result};
use lockstep_graph::Encoder;

use super::input::UseChunk;

/// One chunk of a spool. Its scratch space outlasts an eviction of the spool.
pub struct SpooledChunk {
    pub(super) split: usize,
    /// Its place among the chunks of its split.
    pub(super) number: usize,
    pub(super) extent: Arc<Extent>,
    pub(super) bytes: u64,
}

/// The chunks of one partition.
#[derive(Default)]
pub struct Adopted(Vec<SpooledChunk>);

impl Adopted {
    pub fn push(&mut self, chunk: SpooledChunk) {
        self.0.push(chunk);
    }

    pub fn append(&mut self, mut more: Adopted) {
        self.0.append(&mut more.0);
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|chunk| chunk.bytes).sum()
    }

    /// Hands each chunk's record to `take`. If scratch has spoilt one, `read_again` is given its split and number, and must hand
    /// over the split's chunks from there on.
    pub(super) fn drain(
        mut self,
        read_again: impl Fn(usize, usize, UseChunk) -> Result<()>,
        mut take: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        self.0.sort_unstable_by_key(|chunk| (chunk.split, chunk.number));
        let mut bytes = Vec::new();
        for of_split in self.0.chunk_by(|a, b| a.split == b.split) {
            let mut rest = of_split.iter().peekable();
            while rest.next_if(|chunk| chunk.extent.read(&mut bytes).is_ok()).is_some() {
                take(&bytes)?;
            }
            let Some(&&SpooledChunk { split, number, .. }) = rest.peek() else { continue };
            let (mut encoder, mut numbers) = (Encoder::default(), number..);
            read_again(split, number, &mut |chunk| {
                let number = numbers.next();
                rest.next_if(|it| Some(it.number) == number).map_or(Ok(()), |_| take(encoder.chunk(chunk)))
            })?;
        }
        Ok(())
    }
}

impl Drop for Adopted {
    fn drop(&mut self) {
        free_unshared(self.0.drain(..).map(|chunk| chunk.extent));
    }
}

/// Frees the scratch space of the `extents` that neither a spool nor a partition's builder still has.
pub(super) fn free_unshared(extents: impl Iterator<Item = Arc<Extent>>) {
    Extent::free_all(extents.filter_map(Arc::into_inner).collect());
}
