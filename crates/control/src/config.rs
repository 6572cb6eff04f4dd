//! A coordinator's settings.

use std::time::Duration;

use lockstep_protocol::{Build, StoreId};

use crate::io::{Io, ProcessName};

#[derive(Clone, Debug)]
pub struct Config {
    pub store_url: String,
    pub store_id: StoreId,
    /// The URL of the store of which this one is an adopted copy.
    pub original_url: Option<String>,
    /// Where workers and clients reach this coordinator.
    pub address: String,
    /// Where it serves HTTP.
    pub url: String,
    /// The jobs that this coordinator starts run on workers of this build alone.
    pub build: Build,
    /// That build's [`lockstep_protocol::VERSION`].
    pub protocol: u32,
    pub failure_timeout: Duration,
    /// The least time after which a member that nobody hears is given up. It is at most the failure timeout.
    pub suspicion_timeout: Duration,
    /// How many workers were started together with this coordinator. The cluster counts as having had them, however late they are.
    pub started_workers: u32,
    pub max_queued_jobs: u32,
    pub max_store_transfers: Option<u32>,
    pub store_bytes_per_second: Option<u64>,
    /// How long an ended job stays listed, with its history.
    pub retention: Duration,
    /// This process, if the cluster ends with it. Its claims on outputs may then be broken once it is gone.
    pub ephemeral: Option<ProcessName>,
    /// The Unix time at which this process's [`crate::Tick`] is zero. It decides nothing. It is shown, and refines the
    /// age that the store gives an inherited job.
    pub unix_time_at_zero: Duration,
}

impl Config {
    pub(crate) fn unix_seconds(&self, io: &Io) -> f64 {
        (self.unix_time_at_zero + io.clock().real.0).as_secs_f64()
    }
}
