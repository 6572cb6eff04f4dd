//! What members tell each other at the barrier.
//!
//! A relay merges its row's reports into one, so a member reads as many reports as it has links. They are
//! merged by rank within a row and then by row, so all members come to the same bits.

use lockstep_program::{Aggregate, Datum, Fold, Program};
use serde::{Deserialize, Serialize};

use super::account::Account;
use crate::{CallScope, Error, Result, Watched};

/// Of one member, one row, or all.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StepReport {
    pub any_awake: bool,
    /// Whether a job that settles holds any message back.
    pub any_held: bool,
    pub any_requests: bool,
    /// Whether any messages to all neighbours have yet to be sent, for their receivers to gather.
    pub any_to_gather: bool,
    pub any_changes: bool,
    pub calls: u64,
    pub sent: u64,
    pub late: Late,
    pub spilled_bytes: u64,
    /// This sums up what the shards have sent, if they [log](crate::ReplayLog) that.
    #[serde(with = "postcard::fixint::le")]
    pub fingerprint: u64,
    /// Against a snapshot.
    pub veto: bool,
    /// An encoded [`Aggregate`].
    #[serde(with = "serde_bytes")]
    pub aggregate: Vec<u8>,
    /// These are the hubs' messages: batches in a strict superstep, and otherwise pairs of a hub's number and its message.
    #[serde(with = "serde_bytes")]
    pub from_hubs: Vec<u8>,
}

/// What is known of a superstep only after its barrier, and so is told at the next.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Late {
    pub received: u64,
    pub network_bytes: u64,
    pub network_bytes_between_machines: u64,
    /// `None` if there was no superstep, or it has been told.
    pub account: Option<Account>,
}

impl Late {
    pub fn add(self, other: Late) -> Late {
        Late {
            received: self.received + other.received,
            network_bytes: self.network_bytes + other.network_bytes,
            network_bytes_between_machines: self.network_bytes_between_machines
                + other.network_bytes_between_machines,
            account: self.account.into_iter().chain(other.account).reduce(Account::add),
        }
    }
}

impl StepReport {
    /// Returns the aggregate both in the report and decoded.
    pub fn merge<P: Program>(reports: Vec<StepReport>) -> Result<(StepReport, Watched<Aggregate<P>>)> {
        CallScope::Aggregating
            .run(|| StepReport::fold::<P::Aggregator>(reports))
            .map(|(all, aggregate)| (all, Watched::new(aggregate)))
    }

    /// Does what [`Self::merge`] does, without timing the aggregator's code.
    pub fn fold<F: Fold>(reports: Vec<StepReport>) -> Result<(StepReport, F::Item)> {
        let (mut all, mut aggregate) = (StepReport::default(), F::identity());
        for report in reports {
            all.any_awake |= report.any_awake;
            all.any_held |= report.any_held;
            all.any_requests |= report.any_requests;
            all.any_to_gather |= report.any_to_gather;
            all.any_changes |= report.any_changes;
            all.calls += report.calls;
            all.sent += report.sent;
            all.late = all.late.add(report.late);
            all.spilled_bytes += report.spilled_bytes;
            all.fingerprint = all.fingerprint.wrapping_add(report.fingerprint);
            all.veto |= report.veto;
            // There can be megabytes of these, and a direct exchange has them all in its one row's report.
            match all.from_hubs.is_empty() {
                true => all.from_hubs = report.from_hubs,
                false => all.from_hubs.extend(report.from_hubs),
            }
            let more = F::Item::decode(&mut &report.aggregate[..]).ok_or_else(Error::malformed_frame)?;
            F::fold(&mut aggregate, more);
        }
        aggregate.encode(&mut all.aggregate);
        Ok((all, aggregate))
    }
}
