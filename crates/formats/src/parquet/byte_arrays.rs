//! Columns of byte arrays, in any of Parquet's encodings.
//!
//! Turning an array into a word, such as a string's number, costs more than decoding it. So that is done once for each
//! entry of a dictionary, and once for each run of equal arrays in the other encodings.

use std::ops::Range;

use bytes::{Buf, Bytes};
use lockstep_graph::bytes::take_bytes;
use parquet::basic::{Encoding, Type};
use parquet::schema::types::ColumnDescriptor;

use super::encodings::{Deltas, Runs};
use super::guard::Fault;

pub(super) struct ByteArrays {
    /// Every array has this many bytes, if the column's type says so.
    fixed_bytes: Option<usize>,
    dictionary_page: Bytes,
    dictionary: Vec<Entry>,
    page: EncodedBytes,
}

struct Entry {
    /// In the dictionary's page.
    place: Range<u32>,
    /// Set when a row first has the entry. One that only other splits' rows have must get no number.
    number: Option<u64>,
}

enum EncodedBytes {
    /// Each array follows its length, unless all have the given one.
    Plain(Bytes, Option<usize>),
    Indices(Runs),
    /// `DELTA_LENGTH_BYTE_ARRAY`.
    Joined {
        lengths: Deltas,
        strings: Bytes,
    },
    /// `DELTA_BYTE_ARRAY`.
    FrontCoded(Box<FrontCoded>),
}

/// Each string is a prefix of the one before it, and then a suffix.
struct FrontCoded {
    prefix_lengths: Deltas,
    suffix_lengths: Deltas,
    suffixes: Bytes,
    last: Vec<u8>,
    batch_of_prefix_lengths: Vec<u64>,
}

impl ByteArrays {
    pub(super) fn new(column: &ColumnDescriptor) -> ByteArrays {
        let is_fixed = column.physical_type() == Type::FIXED_LEN_BYTE_ARRAY;
        // With arrays of no bytes, a short page could claim any number of them.
        let fixed_bytes = is_fixed.then(|| column.type_length().max(1) as usize);
        let page = EncodedBytes::Plain(Bytes::new(), fixed_bytes);
        ByteArrays { fixed_bytes, dictionary_page: Bytes::new(), dictionary: Vec::new(), page }
    }

    pub(super) fn set_dictionary(&mut self, page: Bytes, entries: usize) -> Option<()> {
        let mut rest = &page[..];
        let entry = |_| {
            let bytes = take_plain(&mut rest, self.fixed_bytes)?.len();
            let end = page.len() - rest.len();
            Some(Entry { place: (end - bytes) as u32..u32::try_from(end).ok()?, number: None })
        };
        self.dictionary = (0..entries).map(entry).collect::<Option<_>>()?;
        self.dictionary_page = page;
        Some(())
    }

    pub(super) fn begin_page(&mut self, page: Bytes, encoding: Encoding) -> Option<()> {
        self.page = match encoding {
            Encoding::PLAIN => EncodedBytes::Plain(page, self.fixed_bytes),
            Encoding::BYTE_STREAM_SPLIT => {
                let bytes = self.fixed_bytes.filter(|&bytes| page.len().is_multiple_of(bytes))?;
                let count = page.len() / bytes;
                let joined = (0..page.len()).map(|at| page[at % bytes * count + at / bytes]);
                EncodedBytes::Plain(joined.collect(), self.fixed_bytes)
            }
            Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY => {
                EncodedBytes::Indices(Runs::of_indices(page)?)
            }
            Encoding::DELTA_LENGTH_BYTE_ARRAY => {
                let lengths = Deltas::new(page)?;
                EncodedBytes::Joined { strings: lengths.rest()?, lengths }
            }
            Encoding::DELTA_BYTE_ARRAY => {
                let prefix_lengths = Deltas::new(page)?;
                let suffix_lengths = Deltas::new(prefix_lengths.rest()?)?;
                EncodedBytes::FrontCoded(Box::new(FrontCoded {
                    suffixes: suffix_lengths.rest()?,
                    prefix_lengths,
                    suffix_lengths,
                    last: Vec::new(),
                    batch_of_prefix_lengths: Vec::new(),
                }))
            }
            _ => return None,
        };
        Some(())
    }

    /// `word_of` gives an array's word, or says what is wrong with the array.
    pub(super) fn read(
        &mut self,
        into: &mut [u64],
        word_of: impl Fn(&[u8]) -> Result<u64, String>,
    ) -> Result<(), Fault> {
        let number_of =
            |index, array: &[u8]| word_of(array).map_err(|problem| Fault::Value { index, problem });
        self.page.read(into, number_of, |index, entry| {
            let Entry { place, number } = self.dictionary.get_mut(entry).ok_or_else(Fault::undecodable)?;
            if let Some(number) = number {
                return Ok(*number);
            }
            let string = &self.dictionary_page[place.start as usize..place.end as usize];
            Ok(*number.insert(number_of(index, string)?))
        })
    }

    pub(super) fn skip(&mut self, scratch: &mut [u64]) -> Option<()> {
        self.page.read(scratch, |_, _| Ok(0), |_, _| Ok(0)).ok()
    }
}

impl EncodedBytes {
    /// Both functions are given the index in `into`, and then the string, or its place in the dictionary.
    fn read(
        &mut self,
        into: &mut [u64],
        of_string: impl Fn(usize, &[u8]) -> Result<u64, Fault>,
        mut of_entry: impl FnMut(usize, usize) -> Result<u64, Fault>,
    ) -> Result<(), Fault> {
        match self {
            EncodedBytes::Plain(strings, bytes) => {
                read_whole(strings, into, |rest, _| take_plain(rest, *bytes), of_string)
            }
            EncodedBytes::Joined { lengths, strings } => {
                lengths.read(into).ok_or_else(Fault::undecodable)?;
                read_whole(strings, into, |rest, length| take_bytes(rest, length as u32 as usize), of_string)
            }
            EncodedBytes::FrontCoded(strings) => strings.read(into, of_string),
            EncodedBytes::Indices(indices) => {
                indices.read(into).ok_or_else(Fault::undecodable)?;
                for (index, word) in into.iter_mut().enumerate() {
                    *word = of_entry(index, *word as usize)?;
                }
                Ok(())
            }
        }
    }
}

impl FrontCoded {
    fn read(
        &mut self,
        into: &mut [u64],
        of_string: impl Fn(usize, &[u8]) -> Result<u64, Fault>,
    ) -> Result<(), Fault> {
        let prefix_lengths = &mut self.batch_of_prefix_lengths;
        prefix_lengths.resize(into.len(), 0);
        self.prefix_lengths.read(prefix_lengths).ok_or_else(Fault::undecodable)?;
        self.suffix_lengths.read(into).ok_or_else(Fault::undecodable)?;
        let (mut rest, mut number) = (&self.suffixes[..], 0);
        for (index, (word, &prefix)) in into.iter_mut().zip(&*prefix_lengths).enumerate() {
            let prefix = prefix as u32 as usize;
            let suffix = take_bytes(&mut rest, *word as u32 as usize).filter(|_| prefix <= self.last.len());
            let suffix = suffix.ok_or_else(Fault::undecodable)?;
            if index == 0 || prefix < self.last.len() || !suffix.is_empty() {
                self.last.truncate(prefix);
                self.last.extend_from_slice(suffix);
                number = of_string(index, &self.last)?;
            }
            *word = number;
        }
        self.suffixes.advance(self.suffixes.len() - rest.len());
        Ok(())
    }
}

/// Reads strings that lie whole in `input`. `take` is also given what the string's word in `into` held before.
fn read_whole(
    input: &mut Bytes,
    into: &mut [u64],
    take: impl for<'s> Fn(&mut &'s [u8], u64) -> Option<&'s [u8]>,
    of_string: impl Fn(usize, &[u8]) -> Result<u64, Fault>,
) -> Result<(), Fault> {
    let (mut rest, mut last, mut number) = (&input[..], None, 0);
    for (index, word) in into.iter_mut().enumerate() {
        let string = take(&mut rest, *word).ok_or_else(Fault::undecodable)?;
        if last.replace(string) != Some(string) {
            number = of_string(index, string)?;
        }
        *word = number;
    }
    input.advance(input.len() - rest.len());
    Ok(())
}

fn take_plain<'s>(input: &mut &'s [u8], fixed_bytes: Option<usize>) -> Option<&'s [u8]> {
    let length = fixed_bytes.or_else(|| Some(input.try_get_u32_le().ok()? as usize))?;
    take_bytes(input, length)
}
