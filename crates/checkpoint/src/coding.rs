//! Reed-Solomon coding of a segment, one stripe at a time.
//!
//! A *stripe* is a run of the segment that is cut into `data` equal shards, from which `parity` more are computed.
//! Fragment `i` is shard `i` of every stripe. So any range of a segment is decoded from about as many bytes as it has,
//! and buffers do not grow with the segment. The last stripe has shorter shards, and is padded with zeros.

use std::io;
use std::ops::Range;

use lockstep_protocol::ErasureCode;
use reed_solomon_simd::engine::{DefaultEngine, Engine, Naive};
use reed_solomon_simd::rate::{DefaultRateDecoder, DefaultRateEncoder, RateDecoder, RateEncoder};

use crate::disk::PAGE_BYTES;

/// The shards of a stripe have about this many pages together. Decoding has a fixed cost for each stripe.
const STRIPE_PAGES: usize = 64;

/// The library's fast engine first builds 8 MiB of tables, which smaller segments are not worth. Both give the same bytes.
const LEAST_BYTES_FOR_TABLES: u64 = 1 << 20;

/// The library works on blocks of this size.
const SHARD_ALIGNMENT: u64 = 64;

#[derive(Clone, Copy)]
pub struct Striping {
    code: ErasureCode,
    pub segment_bytes: u64,
    full_shard_bytes: u64,
}

impl Striping {
    pub fn new(code: ErasureCode, segment_bytes: u64) -> io::Result<Striping> {
        if code.data == 0 {
            return Err(io::Error::other("a code needs a data fragment"));
        }
        let full_shard_bytes = ((STRIPE_PAGES / code.fragments()).max(1) * PAGE_BYTES) as u64;
        Ok(Striping { code, segment_bytes, full_shard_bytes })
    }

    fn full_stripe_bytes(self) -> u64 {
        self.full_shard_bytes * u64::from(self.code.data)
    }

    pub fn stripes(self) -> Range<u64> {
        0..self.segment_bytes.div_ceil(self.full_stripe_bytes())
    }

    pub fn stripe_at(self, offset: u64) -> u64 {
        offset / self.full_stripe_bytes()
    }

    pub fn in_segment(self, stripe: u64) -> Range<u64> {
        let start = stripe * self.full_stripe_bytes();
        start..start.saturating_add(self.full_stripe_bytes()).min(self.segment_bytes)
    }

    pub fn shard_bytes(self, stripe: u64) -> usize {
        let Range { start, end } = self.in_segment(stripe);
        (end - start).div_ceil(self.code.data.into()).next_multiple_of(SHARD_ALIGNMENT) as usize
    }

    pub fn in_fragment(self, stripe: u64) -> Range<u64> {
        let start = stripe * self.full_shard_bytes;
        start..start.saturating_add(self.shard_bytes(stripe) as u64)
    }

    /// Returns where a data shard lies in the segment. The range may reach beyond the end, where the shard has zeros.
    pub fn data_shard(self, stripe: u64, index: u8) -> Range<u64> {
        let bytes = self.shard_bytes(stripe) as u64;
        let start = self.in_segment(stripe).start + u64::from(index) * bytes;
        start..start + bytes
    }

    /// `read` fills a buffer with the data shard of an index. `take` is given each parity shard with its index.
    pub fn encode(
        self,
        read: impl FnMut(u64, u8, &mut Vec<u8>) -> io::Result<()>,
        take: impl FnMut(u8, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        // With one data shard, encoding only copies.
        match self.segment_bytes < LEAST_BYTES_FOR_TABLES || self.code.data == 1 {
            true => self.encode_with(Naive::new(), read, take),
            false => self.encode_with(DefaultEngine::new(), read, take),
        }
    }

    fn encode_with(
        self,
        engine: impl Engine,
        mut read: impl FnMut(u64, u8, &mut Vec<u8>) -> io::Result<()>,
        mut take: impl FnMut(u8, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let (data, parity, mut shard) = (self.code.data.into(), self.code.parity.into(), Vec::new());
        let mut encoder = DefaultRateEncoder::new(data, parity, 2, engine, None).map_err(io::Error::other)?;
        for stripe in self.stripes() {
            encoder.reset(data, parity, self.shard_bytes(stripe)).map_err(io::Error::other)?;
            for index in 0..self.code.data {
                read(stripe, index, &mut shard)?;
                encoder.add_original_shard(&shard).map_err(io::Error::other)?;
            }
            let encoded = encoder.encode().map_err(io::Error::other)?;
            for (index, shard) in (self.code.data..=u8::MAX).zip(encoded.recovery_iter()) {
                take(index, shard)?;
            }
        }
        Ok(())
    }

    /// Returns a stripe's part of the segment, from `data` of its shards with distinct indices.
    pub fn decode(self, stripe: u64, shards: &[(u8, Vec<u8>)]) -> io::Result<Vec<u8>> {
        let (data, shard_bytes) = (usize::from(self.code.data), self.shard_bytes(stripe));
        let mut bytes = vec![0; data * shard_bytes];
        let mut place = |index: usize, shard: &[u8]| {
            bytes[index * shard_bytes..][..shard_bytes].copy_from_slice(shard);
        };
        let data_shards = shards.iter().filter(|(index, _)| *index < self.code.data);
        data_shards.clone().for_each(|(index, shard)| place((*index).into(), shard));
        let restored = match data_shards.count() == data {
            true => Ok(()),
            false if self.segment_bytes < LEAST_BYTES_FOR_TABLES => self.restore(Naive::new(), shards, place),
            false => self.restore(DefaultEngine::new(), shards, place),
        };
        restored.map_err(io::Error::other)?;
        let Range { start, end } = self.in_segment(stripe);
        bytes.truncate((end - start) as usize);
        Ok(bytes)
    }

    /// Hands `place` each data shard that is not among `shards`.
    fn restore(
        self,
        engine: impl Engine,
        shards: &[(u8, Vec<u8>)],
        mut place: impl FnMut(usize, &[u8]),
    ) -> Result<(), reed_solomon_simd::Error> {
        let (data, parity) = (self.code.data.into(), self.code.parity.into());
        let mut decoder = DefaultRateDecoder::new(data, parity, shards[0].1.len(), engine, None)?;
        shards.iter().try_for_each(|(index, shard)| match usize::from(*index).checked_sub(data) {
            None => decoder.add_original_shard((*index).into(), shard),
            Some(nth) => decoder.add_recovery_shard(nth, shard),
        })?;
        decoder.decode()?.restored_original_iter().for_each(|(index, shard)| place(index, shard));
        Ok(())
    }
}
