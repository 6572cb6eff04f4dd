//! Lists that two homes keep in the same order, so that labels and ids can travel between them by position, without addresses.
//!
//! *News* for a list is one column of numbers that are as wide as a label: a bit for each entry, and then a label for each
//! bit that is set.

use std::ops::Range;

use lockstep_engine::{Error, PageBuffer, Result};

use super::ballots::{BLANK, LABEL_BITS, Label};
use crate::all_to_all::{AllToAll, Kept, Outbox, RecordBatches, Stop};

const WORD_BITS: usize = LABEL_BITS as usize;

/// One home's lists, one for each other home and for itself.
#[derive(Default)]
pub struct Lists {
    ranges: Vec<Range<u32>>,
    entries: Kept<u32>,
}

/// [`Lists`] that are being written or read.
pub struct OpenLists<Ranges = Vec<Range<u32>>, Entries = Vec<u32>> {
    ranges: Ranges,
    /// This member sends to the homes from this one on.
    first_home: usize,
    pub entries: Entries,
}

impl Lists {
    pub fn open<'a>(
        &'a self,
        all_to_all: &AllToAll,
        buffer: &'a mut PageBuffer,
    ) -> Result<OpenLists<&'a [Range<u32>], &'a [u32]>, Stop> {
        all_to_all.admit(self.entries.reading_bytes())?;
        Ok(OpenLists {
            ranges: &self.ranges,
            first_home: all_to_all.first_home(),
            entries: self.entries.read(buffer)?,
        })
    }

    pub fn read_ahead(&self) {
        self.entries.read_ahead();
    }

    /// Sends each other end a value for each entry of its list, labelled with this `home`.
    pub fn send(
        &self,
        all_to_all: &AllToAll,
        home: usize,
        value_of: impl Fn(usize) -> u64,
        outbox: &mut Outbox<1>,
    ) -> Result<(), Stop> {
        let (mut buffer, mut values) = (PageBuffer::default(), Vec::new());
        outbox.set_label(home as u64)?;
        for (other, list) in self.open(all_to_all, &mut buffer)?.iter() {
            values.clear();
            values.extend(list.iter().map(|&entry| value_of(entry as usize)));
            outbox.send_columns(other, [&values])?;
        }
        Ok(())
    }

    /// Sets each entry's place in a `table` to what `convert` makes of the other end and of the value that it has [sent](Self::send).
    pub fn receive(
        &self,
        all_to_all: &AllToAll,
        values: &RecordBatches<1>,
        table: &mut [u64],
        convert: impl Fn(usize, u64) -> u64,
    ) -> Result<(), Stop> {
        let mut buffer = PageBuffer::default();
        let lists = self.open(all_to_all, &mut buffer)?;
        if values.records() != lists.entries.len() as u64 {
            return Err(Error::malformed_frame().into());
        }
        values.for_each_batch(|other, [values]| {
            let list = Some(lists.of(other)?)
                .filter(|it| it.len() == values.len())
                .ok_or_else(Error::malformed_frame)?;
            list.iter()
                .zip(values)
                .for_each(|(&entry, &value)| table[entry as usize] = convert(other as usize, value));
            Ok(())
        })
    }
}

impl OpenLists {
    /// There must be fewer than 2^32 entries in all.
    pub fn new(all_to_all: &AllToAll, capacity: usize) -> OpenLists {
        OpenLists {
            ranges: vec![0..0; all_to_all.homes()],
            first_home: all_to_all.first_home(),
            entries: Vec::with_capacity(capacity),
        }
    }

    /// Makes the list for `home` of the `entries` that are paired with `true`. Nothing branches on that.
    #[inline]
    pub fn set(&mut self, home: usize, entries: impl ExactSizeIterator<Item = (u32, bool)>) -> Result<()> {
        let (start, mut count) = (self.entries.len(), 0);
        self.entries.resize(start + entries.len(), 0);
        let list = &mut self.entries[start..];
        for (entry, is_kept) in entries {
            list[count] = entry;
            count += usize::from(is_kept);
        }
        self.entries.truncate(start + count);
        *self.ranges.get_mut(home).ok_or_else(Error::malformed_frame)? = start as u32..(start + count) as u32;
        Ok(())
    }

    pub fn view(&self) -> OpenLists<&[Range<u32>], &[u32]> {
        OpenLists { ranges: &self.ranges, first_home: self.first_home, entries: &self.entries }
    }

    pub fn close(self, all_to_all: &AllToAll) -> Lists {
        Lists { ranges: self.ranges, entries: all_to_all.keep(self.entries) }
    }
}

impl<'a> OpenLists<&'a [Range<u32>], &'a [u32]> {
    /// Returns where the list for `home` lies among the entries.
    pub fn range(&self, home: u64) -> Result<Range<usize>> {
        let range = self.ranges.get(home as usize).ok_or_else(Error::malformed_frame)?;
        Ok(range.start as usize..range.end as usize)
    }

    pub fn of(&self, home: u64) -> Result<&'a [u32]> {
        Ok(&self.entries[self.range(home)?])
    }

    /// Yields the lists that are not empty, each with its home, in the order of sending.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &'a [u32])> {
        let list = |range: &Range<u32>| &self.entries[range.start as usize..range.end as usize];
        let homes = (self.first_home..self.ranges.len()).chain(0..self.first_home);
        homes.map(move |home| (home, list(&self.ranges[home]))).filter(|(_, list)| !list.is_empty())
    }
}

/// Replaces `news` by that for a `list`, and returns whether any entry has a label that is not [`BLANK`].
#[inline]
pub fn write_news(list: &[u32], label_of: impl Fn(u32) -> Label, news: &mut Vec<u64>) -> bool {
    let (words, mut count) = (list.len().div_ceil(WORD_BITS), 0);
    news.resize(words + list.len(), 0);
    let (flags, labels) = news.split_at_mut(words);
    for (word, entries) in flags.iter_mut().zip(list.chunks(WORD_BITS)) {
        let mut bits = 0;
        for (bit, &entry) in entries.iter().enumerate() {
            let label = label_of(entry);
            labels[count] = label.into();
            bits |= u64::from(label != BLANK) << bit;
            count += usize::from(label != BLANK);
        }
        *word = bits;
    }
    news.truncate(words + count);
    count > 0
}

/// Hands `take` each position that has a label in the `news` for a list of so many `entries`.
#[inline]
pub fn read_news(entries: usize, news: &[u64], mut take: impl FnMut(usize, Label)) -> Result<()> {
    let (flags, labels) =
        news.split_at_checked(entries.div_ceil(WORD_BITS)).ok_or_else(Error::malformed_frame)?;
    let mut labels = labels.iter();
    for (first, mut bits) in (0..).step_by(WORD_BITS).zip(flags.iter().copied()) {
        while bits != 0 {
            let position = first + bits.trailing_zeros() as usize;
            let &label = labels.next().filter(|_| position < entries).ok_or_else(Error::malformed_frame)?;
            take(position, label as Label % (1 << LABEL_BITS));
            bits &= bits - 1;
        }
    }
    Ok(())
}
