//! What `LOCKSTEP_QUIC` may hold, separated by commas:
//!
//! - `cubic`, `bbr` or `fixed=BYTES`, for the congestion control. A fixed window ignores loss.
//! - `mtu=BYTES`, for the largest datagram that is probed for.
//! - `nogso`, to hand datagrams to the kernel one by one.
//! - `threads=COUNT`, for the threads that run the protocol.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig};
use quinn::{AckFrequencyConfig, EndpointConfig, MtuDiscoveryConfig, TransportConfig};

/// Quinn joins ten datagrams for segmentation offload, and the kernel takes at most 64 KiB at once.
const OFFLOADED_DATAGRAM_BYTES: u16 = 6500;
const WINDOW_BYTES: u32 = 4 << 20;

pub struct Settings {
    controller: Arc<dyn ControllerFactory + Send + Sync>,
    datagram_bytes: u16,
    offloads: bool,
    pub threads: usize,
}

impl Settings {
    pub fn from_environment() -> Option<Settings> {
        let text = std::env::var("LOCKSTEP_QUIC").ok()?;
        let has = |word| text.split(',').any(|it| it == word);
        let number = |name| text.split(',').find_map(|it| it.strip_prefix(name)?.parse::<u64>().ok());
        Some(Settings {
            controller: match number("fixed=") {
                Some(bytes) => Arc::new(FixedWindow(bytes)),
                None if has("bbr") => Arc::new(BbrConfig::default()),
                None => Arc::new(CubicConfig::default()),
            },
            datagram_bytes: number("mtu=").map_or(OFFLOADED_DATAGRAM_BYTES, |bytes| bytes as u16),
            offloads: !has("nogso"),
            threads: number("threads=").map_or(1, |count| count as usize),
        })
    }

    pub fn endpoint(&self) -> EndpointConfig {
        let mut config = EndpointConfig::default();
        config.max_udp_payload_size(self.datagram_bytes).expect("`mtu` is between 1200 and 65527");
        config
    }

    pub fn transport(&self) -> TransportConfig {
        // The defaults suit the internet. Every lost tail would wait 25 ms for a delayed acknowledgement.
        let mut acknowledgements = AckFrequencyConfig::default();
        acknowledgements.max_ack_delay(Some(Duration::from_millis(2)));
        // Random loss looks like a black hole for large datagrams, so the search must soon begin again.
        let mut discovery = MtuDiscoveryConfig::default();
        discovery.upper_bound(self.datagram_bytes).black_hole_cooldown(Duration::from_secs(1));
        let mut config = TransportConfig::default();
        config
            .congestion_controller_factory(self.controller.clone())
            .ack_frequency_config(Some(acknowledgements))
            .mtu_discovery_config(Some(discovery))
            .enable_segmentation_offload(self.offloads)
            .initial_rtt(Duration::from_millis(5))
            .keep_alive_interval(Some(Duration::from_millis(100)))
            .stream_receive_window(WINDOW_BYTES.into())
            .send_window(WINDOW_BYTES.into());
        config
    }
}

#[derive(Clone)]
struct FixedWindow(u64);

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

impl Controller for FixedWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.0
    }

    fn initial_window(&self) -> u64 {
        self.0
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
