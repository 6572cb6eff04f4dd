//! Socket options that keep heartbeats and control messages from queueing behind a job's data.
//!
//! Each option is only a hint, so one that the kernel lacks or refuses is left out.

use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use socket2::SockRef;

/// The DSCP class AF42. Its bits also spell "low delay" in the older type of service, from which a Linux router
/// works out the priority of a packet that it forwards. Those of EF, CS6 and AF41 do not.
const TRAFFIC_CLASS: u32 = 36 << 2;

/// `TC_PRIO_INTERACTIVE`, which `pfifo_fast`, `prio` and `fq` put in their first band. It needs no privilege.
const PRIORITY: u32 = 6;

/// Linux has this option from version 6.15, and a second is the least that it allows.
const TCP_RTO_MAX_MS: libc::c_int = 44;
const LONGEST_BACKOFF_MS: libc::c_int = 1000;

/// This is about the kernel's default, which it would otherwise shorten in proportion to the back-off.
const GIVE_UP_AFTER: Duration = Duration::from_secs(15 * 60);

/// For a TCP socket that carries control messages, or that listens for such connections.
pub(crate) fn raise(socket: &impl AsFd) {
    let socket = SockRef::from(socket);
    socket.set_tos_v4(TRAFFIC_CLASS).ok();
    socket.set_tclass_v6(TRAFFIC_CLASS).ok();
    // Setting the type of service also sets the priority, so this comes after it.
    socket.set_priority(PRIORITY).ok();
    // While few packets are in flight, the first six retransmissions do not back off.
    socket.set_tcp_thin_linear_timeouts(true).ok();
    socket.set_tcp_user_timeout(Some(GIVE_UP_AFTER)).ok();
    let (value, bytes) = (LONGEST_BACKOFF_MS, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: The descriptor is open, and the pointer and the length describe `value`, which outlives the call.
    unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            TCP_RTO_MAX_MS,
            (&raw const value).cast(),
            bytes,
        )
    };
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connection::dial;
    use crate::connection::port::Port;

    #[test]
    fn a_dialled_connection_is_marked_as_control_traffic() {
        let port = Port::open("127.0.0.1:0", None).unwrap();
        let stream = dial(&port.advertised, Duration::from_secs(60)).unwrap();
        let socket = SockRef::from(&stream);
        assert_eq!((socket.tos_v4().unwrap() >> 2, socket.priority().unwrap()), (36, 6));
        assert!(socket.tcp_thin_linear_timeouts().unwrap());
    }
}
