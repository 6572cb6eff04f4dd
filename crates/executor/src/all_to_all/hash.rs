//! A salted hash of an id. It stands in for random choices, so that every member of every attempt makes the same ones.

/// Hashes with unlike `salt` are independent. This is the finaliser of MurmurHash3.
#[inline]
pub fn hash(id: u64, salt: u64) -> u64 {
    let bits = id ^ salt.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let bits = (bits ^ (bits >> 33)).wrapping_mul(0xff51_afd7_ed55_8ccd);
    let bits = (bits ^ (bits >> 33)).wrapping_mul(0xc4ce_b9fe_1a85_ec53);
    bits ^ (bits >> 33)
}

/// Below `bound`, evenly.
#[inline]
pub fn draw(id: u64, salt: u64, bound: u64) -> u64 {
    ((u128::from(hash(id, salt)) * u128::from(bound)) >> 64) as u64
}
