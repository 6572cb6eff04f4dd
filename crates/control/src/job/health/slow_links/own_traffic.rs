//! Finds the machines whose links the job itself may have filled. What waits in their queues is no evidence against them.
//!
//! Delay does not grow in proportion to load: it is near zero until a link is full, and then jumps. So a machine that has more
//! to carry than the others is judged by what it carries. It is excused for as long as a sound link could need for that.

use std::collections::{BTreeMap, BTreeSet};

use super::observations::{Excess, Machine, Observations, TOLERANCE};
use crate::job::pace::median;

/// A machine has more to move than the others if it carries this many times the bytes of the median one.
const NOTABLE_LOAD: f64 = 1.25;

/// So many bytes may pass an idle link at once, however little it can sustain.
const BURST_BYTES: f64 = 128.0 * 1024.0;

/// A machine keeps up if fewer than one of its peers in so many find it slow.
const PEERS_FOR_EACH_COMPLAINT: usize = 3;

#[derive(Default)]
pub(super) struct OwnTraffic {
    /// The most bytes a second that each machine has carried in each direction, in any window of this attempt.
    peaks: BTreeMap<(Machine, bool), f64>,
    /// The same, in the windows in which the machine kept up.
    prompt_peaks: BTreeMap<(Machine, bool), f64>,
    /// The highest median of the peaks in any attempt, which is what a typical link is known to carry.
    capacity: f64,
    /// The median machine's bytes and the supersteps that have ended, since the attempt began to load, or to compute.
    volume: (f64, u64),
    /// The bytes of files that a sound link might not have delivered yet. They are counted when they enter a buffer.
    backlogs: BTreeMap<Machine, f64>,
}

impl OwnTraffic {
    pub fn for_next_attempt(&self) -> OwnTraffic {
        OwnTraffic { capacity: self.capacity, ..OwnTraffic::default() }
    }

    pub fn begin_computing(&mut self) {
        self.volume = (0.0, 0);
    }

    /// Takes in a window in which so many `supersteps` have ended, unless the job loads. Returns the machines that are excused.
    pub fn excuse(
        &mut self,
        window: &Observations,
        excesses: &[Excess],
        supersteps: Option<u64>,
    ) -> BTreeSet<Machine> {
        let (bytes, peers, mut complaints) = (window.bytes(), window.peers(), BTreeMap::new());
        excesses.iter().for_each(|it| *complaints.entry(it.subject).or_insert(0) += PEERS_FOR_EACH_COMPLAINT);
        let mut busier_way = BTreeMap::new();
        for (&end @ (machine, _), &bytes) in &bytes {
            let (peak, prompt) =
                (self.peaks.entry(end).or_default(), self.prompt_peaks.entry(end).or_default());
            *peak = peak.max(bytes / window.seconds);
            if complaints.get(&machine) < peers.get(&machine) {
                *prompt = prompt.max(bytes / window.seconds);
            }
            if busier_way.get(&machine).is_none_or(|&(most, _)| bytes > most) {
                busier_way.insert(machine, (bytes, end));
            }
        }
        let [typical, peak] = [&bytes, &self.peaks].map(|it| median(it.values().copied().collect()));
        self.capacity = self.capacity.max(peak);
        self.volume = (self.volume.0 + typical, self.volume.1 + supersteps.unwrap_or(0));

        let capacity = self.capacity * window.seconds;
        // Where a superstep is one burst, the least difference in load decides which links keep a queue.
        let is_bursty = self.volume.0 < BURST_BYTES * self.volume.1.max(1) as f64;
        busier_way.retain(|machine, &mut (messages, end)| {
            let is_busier = messages > (typical * NOTABLE_LOAD).max(capacity / TOLERANCE);
            let may_be_full = is_busier || (is_bursty && messages * TOLERANCE > capacity - BURST_BYTES);
            // A sound link keeps up until its queue has built up. Loading may fill it from the first moment.
            let was_sound = self.prompt_peaks[&end] * window.seconds * TOLERANCE >= messages
                && self.peaks[&end] * TOLERANCE >= peak;
            let is_full = (may_be_full && was_sound) || (is_busier && supersteps.is_none());
            let files =
                [&window.saved_bytes, &window.fetched_bytes].map(|it| it.get(machine).unwrap_or(&0.0));
            let due = self.backlogs.remove(machine).unwrap_or(0.0) + files[0] + files[1];
            let backlog = due - (capacity / TOLERANCE - messages).max(0.0);
            if backlog > 0.0 && window.moving_files.contains(machine) {
                self.backlogs.insert(*machine, backlog);
            }
            (backlog > 0.0 || is_full) && !window.losing_packets.contains(machine)
        });
        busier_way.into_keys().collect()
    }
}
