//! A member's copy of the whole graph, as compressed sparse rows in a file in memory. The file can outlast the job.
//!
//! ```text
//! head  first vertices  starts of the vertex lists  names  bounds  edges  vertex lists
//! ```
//!
//! Vertices are numbered partition by partition, in the order of their shards. Only a replica that is to be kept has the
//! partitions' [vertex lists](crate::VertexList), from which a later job makes its plan.
//!
//! Invariant: the head has a key only while all the rest is complete, and nothing is written after that.

use std::fs::File;
use std::io;
use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use lockstep_program::VertexId;
use lockstep_protocol::PartitionId;
use memmap2::MmapMut;

use super::query::End;

/// A hash of all that decides a replica's contents.
pub type ReplicaKey = u128;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Head {
    pub key: [u64; 2],
    pub partitions: u64,
    pub vertices: u64,
    /// It is 0 if the replica has no names.
    pub named_vertices: u64,
    pub edges: u64,
    /// An edge is its target, and its weight in so many further words of 32 bits.
    pub weight_words: u64,
    /// A weight of one word is an integer that is divided by this, or an `f32` if this is 0.
    pub scale: f64,
    pub list_bytes: u64,
}

#[derive(Clone, Copy)]
pub(super) enum Section {
    FirstVertices,
    ListStarts,
    Names,
    Bounds,
    Edges,
    Lists,
}

impl Head {
    pub fn edge_words(&self) -> usize {
        1 + self.weight_words as usize
    }

    /// Returns where a section lies in the file. The bounds have one more place than they need, for their filling.
    pub fn range_of(&self, section: Section) -> Range<usize> {
        let (of_partitions, of_edges) = (8 * (self.partitions + 1), 4 * self.edges * (1 + self.weight_words));
        let sizes = [
            of_partitions,
            of_partitions,
            8 * self.named_vertices,
            4 * (self.vertices + 2),
            of_edges,
            self.list_bytes,
        ];
        let start = size_of::<Head>() + sizes[..section as usize].iter().sum::<u64>() as usize;
        start..start + sizes[section as usize] as usize
    }

    pub fn file_bytes(&self) -> u64 {
        self.range_of(Section::Lists).end as u64
    }
}

pub struct Replica {
    pub(super) head: Head,
    pub(super) bytes: MmapMut,
}

impl Replica {
    /// Maps the `file` if it holds a complete replica with this `key`.
    pub fn open(file: &File, key: ReplicaKey) -> Option<Replica> {
        let bytes = map(file).ok()?;
        let head: Head = bytemuck::pod_read_unaligned(bytes.get(..size_of::<Head>())?);
        let is_it = key != 0 && head.key == words_of(key) && head.file_bytes() == bytes.len() as u64;
        is_it.then_some(Replica { head, bytes })
    }

    /// Replaces what the `file` has by zeros, and by a `head` that has no key yet.
    pub(super) fn create(file: &File, head: Head) -> io::Result<Replica> {
        file.set_len(0)?;
        rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, head.file_bytes())?;
        Ok(Replica { head, bytes: map(file)? })
    }

    pub(super) fn seal(&mut self, key: ReplicaKey) {
        self.bytes[..size_of::<Head>()].copy_from_slice(bytemuck::bytes_of(&self.head));
        // The process may be killed at any instruction.
        std::sync::atomic::fence(std::sync::atomic::Ordering::SeqCst);
        self.head.key = words_of(key);
        self.bytes[..size_of::<ReplicaKey>()].copy_from_slice(cast_slice(&self.head.key));
    }

    pub fn file_bytes(&self) -> u64 {
        self.head.file_bytes()
    }

    pub fn vertex_list(&self, partition: PartitionId) -> &[u8] {
        let starts = &self.section::<u64>(Section::ListStarts)[partition.index()..];
        &self.section(Section::Lists)[starts[0] as usize..starts[1] as usize]
    }

    pub(super) fn section<T: Pod>(&self, section: Section) -> &[T] {
        cast_slice(&self.bytes[self.head.range_of(section)])
    }

    pub(super) fn section_mut<T: Pod>(&mut self, section: Section) -> &mut [T] {
        cast_slice_mut(&mut self.bytes[self.head.range_of(section)])
    }

    pub(super) fn names(&self) -> &[VertexId] {
        self.section(Section::Names)
    }

    /// Has the number of each partition's first vertex, and last the number of all.
    pub(super) fn first_vertices(&self) -> &[u64] {
        self.section(Section::FirstVertices)
    }

    pub(super) fn number_of(&self, end: End) -> u32 {
        self.first_vertices()[end.partition.index()] as u32 + end.vertex
    }
}

fn words_of(key: ReplicaKey) -> [u64; 2] {
    [key as u64, (key >> 64) as u64]
}

fn map(file: &File) -> io::Result<MmapMut> {
    // SAFETY: the file has no name, and a worker lends it to one executor at a time, which resizes it only while it has no replica.
    unsafe { MmapMut::map_mut(file) }
}
