//! Options of `doctor`.

use std::time::Duration;

use clap::Args;
use lockstep_protocol::Exchange;

use super::{FstabArg, StoreArg, values};

#[derive(Args)]
pub struct DoctorArgs {
    #[command(flatten)]
    pub store: StoreArg,
    #[command(flatten)]
    pub fstab: FstabArg,
    /// How many workers take part [default: all of the cluster's]
    #[arg(long, value_name = "N", value_parser = values::count)]
    pub workers: Option<u32>,
    /// Time an exchange in which each worker sends this much, spread evenly over all others
    #[arg(long, value_name = "SIZE", value_parser = values::size_bytes, num_args = 1.., default_value = "4MiB")]
    pub exchange_bytes: Vec<u64>,
    /// Whether workers reach each other directly, or by row and column [default: as a small job would]
    // Give each way in turn to time both on your own cluster. `JobArgs::exchange` has the figures, and says
    // why neither is forced (journal/relays.md).
    #[arg(long, value_name = "WAY", value_parser = values::exchange())]
    pub exchange: Option<Exchange>,
    /// How many rounds of each kind to time [default: those that fit 2 s, from 3 to 200]
    #[arg(long, value_name = "R", value_parser = values::count)]
    pub rounds: Option<u32>,
    /// End within this time, and report what was measured until then
    #[arg(long, value_name = "TIME", value_parser = values::duration, default_value = "60s")]
    pub time_limit: Duration,
    /// Print one JSON object
    // See `StatusArgs::json` for this switch; docs/doctor.md has the fields.
    #[arg(long)]
    pub json: bool,
}
