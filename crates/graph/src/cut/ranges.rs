//! Finds the range that an id lies in, mostly without a search.

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Ranges {
    /// The least id of each range but the first. Equal neighbours leave a range empty.
    pub starts: Vec<u64>,
    /// The span of `starts` is divided into cells of `1 << cell_shift` ids, and this counts the
    /// starts below each cell. Most cells hold none, so most ids need no search.
    starts_below: Vec<u32>,
    cell_shift: u32,
    origin: u64,
}

impl Ranges {
    pub fn new(starts: Vec<u64>) -> Ranges {
        let origin = starts.first().copied().unwrap_or(0);
        let span = starts.last().map_or(0, |last| last - origin);
        let cell_shift = (span / (32 * starts.len() as u64 + 2)).checked_ilog2().map_or(0, |bits| bits + 1);
        let mut below = 0;
        let count_below = |cell| {
            below +=
                starts[below..].iter().take_while(|&start| (start - origin) >> cell_shift < cell).count();
            below as u32
        };
        let starts_below = (0..(span >> cell_shift) + 2).map(count_below).collect();
        Ranges { starts, starts_below, cell_shift, origin }
    }

    /// Joins each run of so many ranges into one.
    pub fn coarser(&self, ranges: usize) -> Ranges {
        Ranges::new(self.starts.iter().copied().skip(ranges - 1).step_by(ranges).collect())
    }

    /// How many ranges lie below that of `id`.
    #[inline(always)]
    pub fn of(&self, id: u64) -> usize {
        let cell =
            ((id.saturating_sub(self.origin) >> self.cell_shift) as usize).min(self.starts_below.len() - 2);
        let (mut range, through) = (self.starts_below[cell] as usize, self.starts_below[cell + 1] as usize);
        if range != through {
            range += self.starts[range..through].partition_point(|&start| start <= id);
        }
        range
    }
}
