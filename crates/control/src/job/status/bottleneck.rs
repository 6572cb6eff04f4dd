//! Tells whether a job's supersteps mostly wait for the cores, the disk or the network.
//!
//! The member that spends the most time computing and on its disk sets the pace, and the others wait for it. So only that
//! member's time is divided. What it spends on neither goes to the links and to waiting for them.

use lockstep_protocol::{Bottleneck, Share};

pub(super) fn of<'a>(members: impl Iterator<Item = &'a Share>) -> Option<Bottleneck> {
    let timed = members.filter(|member| member.timing.supersteps > 0);
    let slowest = timed.max_by_key(|member| member.busy.saturating_sub(member.on_links))?;
    let (all_micros, disk_micros) = (slowest.timing.superstep_micros, slowest.timing.disk_micros);
    let network_micros = (slowest.on_links + slowest.blocked).as_micros() as u64;
    let shares = [
        (network_micros, Bottleneck::Network),
        (disk_micros, Bottleneck::Disk),
        (all_micros.saturating_sub(disk_micros + network_micros), Bottleneck::Cores),
    ];
    shares.into_iter().max_by_key(|&(micros, _)| micros).map(|(_, bottleneck)| bottleneck)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lockstep_protocol::Timing;

    use super::*;

    /// The times add up to a superstep of 10 microseconds.
    fn member(cores: u64, disk_micros: u64) -> Share {
        Share {
            busy: Duration::from_micros(cores + disk_micros),
            blocked: Duration::from_micros(10 - cores - disk_micros),
            timing: Timing { supersteps: 1, superstep_micros: 10, disk_micros, ..Timing::default() },
            ..Share::default()
        }
    }

    #[test]
    fn waiting_for_a_slower_member_counts_as_what_that_member_waits_for() {
        assert_eq!(of([member(2, 0), member(2, 7), member(1, 1)].iter()), Some(Bottleneck::Disk));
        assert_eq!(of([member(2, 0), member(7, 2)].iter()), Some(Bottleneck::Cores));
        assert_eq!(of([member(2, 0), member(2, 2)].iter()), Some(Bottleneck::Network));
        assert_eq!(of([Share::default()].iter()), None);
    }
}
