//! A random order of the vertices, so that spreading the least label takes few changes however the ids lie.

use lockstep_program::VertexId;

/// A bijection between ids and labels, in which the pivot has the label 0.
pub(crate) struct Order {
    pub pivot: VertexId,
}

impl Order {
    /// Their product is 1, modulo 2^64.
    const FACTORS: (u64, u64) = (0x9e37_79b9_7f4a_7c15, 0xf1de_83e1_9937_733d);

    pub fn label_of(&self, id: VertexId) -> u64 {
        Order::scramble(id ^ self.pivot, Order::FACTORS.0)
    }

    pub fn id_of(&self, label: u64) -> VertexId {
        Order::scramble(label, Order::FACTORS.1) ^ self.pivot
    }

    fn scramble(bits: u64, factor: u64) -> u64 {
        let product = bits.wrapping_mul(factor);
        (product ^ (product >> 32)).wrapping_mul(factor)
    }
}
