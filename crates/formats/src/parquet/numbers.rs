//! Columns of numbers, as ids or as weights.

use bytes::{Buf, Bytes};
use half::f16;
use multiversion::multiversion;
use parquet::basic::{ConvertedType, Encoding, LogicalType, Type};
use parquet::data_type::{DoubleType, FloatType};
use parquet::schema::types::ColumnDescriptor;

use super::encodings::{Alp, Deltas, Runs};
use super::guard::Fault;
use crate::Integer;
use crate::reader::batch::{Weights, check_weight};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Number {
    Signed,
    Unsigned,
    Float,
}

impl Number {
    /// `None` for lists and structs, and for dates, decimals and the like, which are only stored as integers.
    pub(crate) fn of(column: &ColumnDescriptor) -> Option<Number> {
        use ConvertedType::*;
        if !is_flat(column) || !matches!(column.logical_type_ref(), None | Some(LogicalType::Integer(_))) {
            return None;
        }
        match (column.physical_type(), column.converted_type()) {
            (Type::INT32 | Type::INT64, NONE | INT_8 | INT_16 | INT_32 | INT_64) => Some(Number::Signed),
            (Type::INT32 | Type::INT64, _) if is_unsigned(column) => Some(Number::Unsigned),
            (Type::FLOAT | Type::DOUBLE, NONE) => Some(Number::Float),
            _ => None,
        }
    }
}

/// Whether the column is neither in a list nor in a struct.
pub(super) fn is_flat(column: &ColumnDescriptor) -> bool {
    column.max_rep_level() == 0 && column.path().parts().len() == 1
}

/// Whether it has 16-bit floats, which are stored as arrays of two bytes. The column may lie in a list.
pub(super) fn has_halves(column: &ColumnDescriptor) -> bool {
    column.logical_type_ref() == Some(&LogicalType::Float16)
}

/// Bytes of another length give NaN.
pub(super) fn widen_half(bytes: &[u8]) -> f64 {
    bytes.try_into().map_or(f64::NAN, |bytes| f16::from_le_bytes(bytes).into())
}

pub(crate) fn is_unsigned(column: &ColumnDescriptor) -> bool {
    use ConvertedType::*;
    matches!(column.converted_type(), UINT_8 | UINT_16 | UINT_32 | UINT_64)
}

/// The type of a column of integers.
pub(crate) fn integer_of(column: &ColumnDescriptor) -> Option<Integer> {
    use ConvertedType::*;
    Some(match (Number::of(column)?, column.converted_type(), column.physical_type()) {
        (Number::Float, ..) => return None,
        (Number::Signed, _, Type::INT64) => Integer::I64,
        (Number::Unsigned, _, Type::INT64) => Integer::U64,
        (_, INT_8, _) => Integer::I8,
        (_, UINT_8, _) => Integer::U8,
        (_, INT_16, _) => Integer::I16,
        (_, UINT_16, _) => Integer::U16,
        (Number::Signed, ..) => Integer::I32,
        (Number::Unsigned, ..) => Integer::U32,
    })
}

/// Gives an integer modulo 2^64, or any number as the bits of an `f64`.
pub(super) struct Numbers {
    number: Number,
    /// A stored value takes 4 or 8 bytes.
    value_bytes: usize,
    gives_floats: bool,
    /// The stored bits of each entry.
    dictionary: Vec<u64>,
    page: EncodedNumbers,
}

enum EncodedNumbers {
    Plain(Bytes),
    Indices(Runs),
    Deltas(Deltas),
    AlpFloats(Box<Alp<FloatType>>),
    AlpDoubles(Box<Alp<DoubleType>>),
    /// The first bytes of all values, then their second bytes, and so on.
    ByteStreams {
        streams: Bytes,
        next: usize,
    },
}

impl Numbers {
    pub(super) fn new(column: &ColumnDescriptor, number: Number, gives_floats: bool) -> Numbers {
        Numbers {
            number,
            value_bytes: if matches!(column.physical_type(), Type::INT32 | Type::FLOAT) { 4 } else { 8 },
            gives_floats,
            dictionary: Vec::new(),
            page: EncodedNumbers::Plain(Bytes::new()),
        }
    }

    /// Says how to understand the words that it gives.
    pub(super) fn number(&self) -> Number {
        if self.gives_floats { Number::Float } else { self.number }
    }

    /// Leaves the stored bits of each value in the low bytes of its word.
    pub(super) fn decode(&mut self, into: &mut [u64]) -> Option<()> {
        match &mut self.page {
            EncodedNumbers::Plain(input) => read_plain(input, self.value_bytes, into),
            EncodedNumbers::Deltas(deltas) => deltas.read(into),
            EncodedNumbers::AlpFloats(floats) => floats.read(into, |float| float.to_bits().into()),
            EncodedNumbers::AlpDoubles(doubles) => doubles.read(into, |double| double.to_bits()),
            EncodedNumbers::Indices(indices) => {
                indices.read(into)?;
                let dictionary = &self.dictionary[..];
                into.iter_mut()
                    .try_for_each(|word| dictionary.get(*word as usize).map(|&entry| *word = entry))
            }
            EncodedNumbers::ByteStreams { streams, next } => {
                let values = *next..*next + into.len();
                *next = values.end;
                match self.value_bytes {
                    4 => join_streams::<4>(streams, values, into),
                    _ => join_streams::<8>(streams, values, into),
                }
            }
        }
    }

    pub(super) fn set_dictionary(&mut self, mut page: Bytes, entries: usize) -> Option<()> {
        self.dictionary = vec![0; (entries <= page.len() / self.value_bytes).then_some(entries)?];
        read_plain(&mut page, self.value_bytes, &mut self.dictionary)
    }

    /// `page` holds at most `rows` values.
    pub(super) fn begin_page(&mut self, page: Bytes, encoding: Encoding, rows: usize) -> Option<()> {
        self.page = match encoding {
            Encoding::PLAIN => EncodedNumbers::Plain(page),
            Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY => {
                EncodedNumbers::Indices(Runs::of_indices(page)?)
            }
            Encoding::DELTA_BINARY_PACKED if self.number != Number::Float => {
                EncodedNumbers::Deltas(Deltas::new(page).filter(|deltas| deltas.left() <= rows)?)
            }
            Encoding::ALP if self.number == Number::Float => match self.value_bytes {
                4 => EncodedNumbers::AlpFloats(Alp::new(page, rows)?),
                _ => EncodedNumbers::AlpDoubles(Alp::new(page, rows)?),
            },
            Encoding::BYTE_STREAM_SPLIT
                if page.len().is_multiple_of(self.value_bytes) && page.len() / self.value_bytes <= rows =>
            {
                EncodedNumbers::ByteStreams { streams: page, next: 0 }
            }
            _ => return None,
        };
        Some(())
    }

    pub(super) fn read(&mut self, into: &mut [u64]) -> Result<(), Fault> {
        self.decode(into).ok_or_else(Fault::undecodable)?;
        match (self.value_bytes, self.number) {
            (4, Number::Signed) => convert(into, |bits| i64::from(bits as i32).cast_unsigned()),
            (4, Number::Unsigned) => convert(into, |bits| u64::from(bits as u32)),
            (4, Number::Float) => convert(into, |bits| f64::from(f32::from_bits(bits as u32)).to_bits()),
            _ => {}
        }
        match (self.gives_floats, self.number) {
            (true, Number::Signed) => convert(into, |bits| (bits.cast_signed() as f64).to_bits()),
            (true, Number::Unsigned) => convert(into, |bits| (bits as f64).to_bits()),
            _ => {}
        }
        Ok(())
    }
}

/// Each of the `words` has the bits of an `f64`.
pub(super) fn checked_weights(words: &[u64], allowed: Weights) -> Result<&[f64], Fault> {
    let weights: &[f64] = bytemuck::cast_slice(words);
    for (index, &weight) in weights.iter().enumerate() {
        if let Err(fault) = check_weight(weight, allowed) {
            return Err(Fault::Value { index, problem: format!("the weight {weight} {fault}") });
        }
    }
    Ok(weights)
}

fn convert(words: &mut [u64], conversion: impl Fn(u64) -> u64) {
    words.iter_mut().for_each(|word| *word = conversion(*word));
}

fn read_plain(input: &mut Bytes, value_bytes: usize, into: &mut [u64]) -> Option<()> {
    let (bytes, words) = (input.get(..into.len() * value_bytes)?, into.iter_mut());
    match value_bytes {
        4 => words.zip(bytes.as_chunks().0).for_each(|(word, &it)| *word = u32::from_le_bytes(it).into()),
        _ => words.zip(bytes.as_chunks().0).for_each(|(word, &it)| *word = u64::from_le_bytes(it)),
    }
    input.advance(bytes.len());
    Some(())
}

/// Decodes `values` of a page in the encoding `BYTE_STREAM_SPLIT`. The compiler vectorises the loop.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn join_streams<const BYTES: usize>(
    page: &[u8],
    values: std::ops::Range<usize>,
    into: &mut [u64],
) -> Option<()> {
    let (stream_bytes, count) = (page.len() / BYTES, into.len());
    if values.end > stream_bytes {
        return None;
    }
    let mut streams = [&page[..count]; BYTES];
    for (byte, stream) in streams.iter_mut().enumerate() {
        *stream = &page[byte * stream_bytes + values.start..][..count];
    }
    for index in 0..count {
        into[index] = (0..BYTES).fold(0, |word, byte| word | u64::from(streams[byte][index]) << (8 * byte));
    }
    Some(())
}
