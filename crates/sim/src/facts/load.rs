//! What a wide cluster asks of the store and the coordinator, as counts, and the bound on each.

use std::cell::RefCell;
use std::fmt;

use Measure::*;

/// Deleting a folder counts as one request, although a bucket is sent one for every 32 files.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Measure {
    /// To find a coordinator, when all workers start at the same moment.
    SearchRequestsAtStart,
    /// From then on.
    SearchesASecond,
    ProbesASecond,
    /// For the graph and checkpoints.
    SavedStateRequestsASecond,
    /// For the log, the list of input files and saved state.
    OtherRequestsAnAttempt,
    /// To claim and stage the output.
    OutputRequestsAnAttempt,
    /// To publish it. A new leader must ask for every copy again, so its count starts anew.
    CopiesALeader,
    TransfersAtOnce,
    /// In the message that begins an attempt.
    BytesToAWorker,
    BytesInAReport,
    /// What either of those says about the files on the workers' disks, which is not counted there.
    BytesAboutFiles,
    /// All that a coordinator sends and gets, added up over the coordinators.
    MessagesASecond,
    LinksOfAWorker,
}

impl Measure {
    pub const ALL: [Measure; 13] = [
        SearchRequestsAtStart,
        SearchesASecond,
        ProbesASecond,
        SavedStateRequestsASecond,
        OtherRequestsAnAttempt,
        OutputRequestsAnAttempt,
        CopiesALeader,
        TransfersAtOnce,
        BytesToAWorker,
        BytesInAReport,
        BytesAboutFiles,
        MessagesASecond,
        LinksOfAWorker,
    ];

    pub(crate) fn bound(self, workers: u64) -> u64 {
        match self {
            // A listing, a read of each beacon, and now and then a second listing.
            SearchRequestsAtStart => 4 * workers,
            SearchesASecond => 700,
            ProbesASecond => workers / 3 + 50,
            // Set by the permits and the store's delay, whatever the size.
            SavedStateRequestsASecond => 2500,
            OtherRequestsAnAttempt => 12 * workers + 500,
            OutputRequestsAnAttempt | CopiesALeader => workers + 50,
            TransfersAtOnce => 32,
            // A run of partitions for each member, and the addresses of a few.
            BytesToAWorker => 4 * workers + 3000,
            BytesInAReport => 400,
            // A few segments, each with an address on every machine of its group, which has 128 at most.
            BytesAboutFiles => 16_000,
            MessagesASecond => 10 * workers + 12_000,
            LinksOfAWorker => 4 * workers.isqrt(),
        }
    }
}

/// The peak of each measure.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Load(pub(crate) [u64; Measure::ALL.len()]);

impl Load {
    pub fn peak(&self, measure: Measure) -> u64 {
        self.0[measure as usize]
    }

    pub(crate) fn add(&mut self, other: &Load) {
        self.0.iter_mut().zip(other.0).for_each(|(peak, other)| *peak = other.max(*peak));
    }
}

impl fmt::Display for Load {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut seen = Measure::ALL.into_iter().filter(|&measure| self.peak(measure) > 0);
        seen.try_for_each(|measure| writeln!(f, "{:>12}  {measure:?}, at most", self.peak(measure)))
    }
}

#[derive(Default)]
pub struct Meter {
    pub peaks: RefCell<Load>,
    /// For each measure: the second or the attempt that is being counted, and the count so far.
    pub counts: RefCell<[(u64, u64); Measure::ALL.len()]>,
}
