//! The checksums of the objects that a ledger covers, from its base on.

use lockstep_protocol::LogEnd;

#[derive(Clone, Default)]
pub(super) struct Chain {
    /// The entry before the base.
    start: LogEnd,
    checksums: Vec<u64>,
}

impl Chain {
    pub fn after(start: LogEnd) -> Chain {
        Chain { start, checksums: Vec::new() }
    }

    pub fn base(&self) -> u64 {
        self.start.length
    }

    pub fn push(&mut self, checksum: u64) {
        self.checksums.push(checksum);
    }

    pub fn end(&self) -> LogEnd {
        self.end_at(self.base() + self.checksums.len() as u64)
    }

    /// Returns the end that the log had at this length, which is between the base and its present one.
    pub fn end_at(&self, length: u64) -> LogEnd {
        let last = ((length - self.base()) as usize).checked_sub(1);
        last.map_or(self.start, |last| LogEnd { length, checksum: self.checksums[last] })
    }

    pub fn has(&self, end: LogEnd) -> bool {
        (self.base()..=self.end().length).contains(&end.length) && self.end_at(end.length) == end
    }

    pub fn forget_before(&mut self, base: u64) {
        let start = self.end_at(base);
        self.checksums.drain(..(base - self.base()) as usize);
        self.start = start;
    }
}
