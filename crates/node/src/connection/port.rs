//! The one port that a process listens on, and the address that others know it by.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, UdpSocket};

use lockstep_protocol::WorkerBuild;
use lockstep_security::Connection;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::Keyring;
use super::acceptor::Acceptor;
use crate::Error;
use crate::event_loop::spawn;

/// A whole cluster may dial at once. The kernel lowers this to its own limit.
const BACKLOG: i32 = 1 << 16;

pub(crate) struct Port {
    listener: TcpListener,
    pub advertised: String,
    /// Where a process of this machine reaches the port.
    pub local_address: SocketAddr,
}

impl Port {
    pub fn open(listen: &str, advertise: Option<String>) -> Result<Port, Error> {
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).ok();
        let open = || -> io::Result<Port> {
            let listener = bind(&in_family_of(listen, advertise.as_deref().unwrap_or_default()))?;
            let bound = listener.local_addr()?;
            Ok(Port { advertised: advertised(bound, advertise), local_address: local(bound), listener })
        };
        open().map_err(|error| {
            Error::Refused(format!("cannot listen on {listen}: {error}; try another --listen"))
        })
    }

    /// Gives control traffic's priority to the connections that this port accepts, from their handshakes on.
    pub fn raise_priority(&self) {
        super::priority::raise(&self.listener);
    }

    /// Calls `serve` for each connection that proves to be the cluster's, on a thread of that connection's own.
    /// Calls `on_refusal`, which must not block, for each worker that has the secret but another protocol.
    pub fn accept_all(
        self,
        keyring: Keyring,
        serve: impl Fn(Connection) + Clone + Send + 'static,
        on_refusal: impl Fn(WorkerBuild) + Send + 'static,
    ) -> Result<(), Error> {
        let admit = move |connection| {
            let serve = serve.clone();
            if let Err(error) = spawn("receive", move || serve(connection)) {
                tracing::warn!("cannot serve a connection: {error}");
            }
        };
        Acceptor::new(self.listener, keyring)
            .and_then(|acceptor| spawn("accept", move || acceptor.run(admit, on_refusal)))
            .map_err(|error| Error::Unavailable(format!("cannot accept connections: {error}")))
    }
}

pub(crate) fn bind(listen: &str) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(listen)?;
    rustix::net::listen(&listener, BACKLOG)?;
    Ok(listener)
}

fn local(bound: SocketAddr) -> SocketAddr {
    match bound.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => (Ipv4Addr::LOCALHOST, bound.port()).into(),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => (Ipv6Addr::LOCALHOST, bound.port()).into(),
        _ => bound,
    }
}

/// A port on all interfaces must take calls at its advertised address, even if that is of IPv6.
pub(crate) fn in_family_of(listen: &str, advertised: &str) -> String {
    let is_ipv6 = advertised.starts_with('[') || advertised.parse::<IpAddr>().is_ok_and(|ip| ip.is_ipv6());
    match listen.strip_prefix("0.0.0.0:") {
        Some(port) if is_ipv6 => format!("[::]:{port}"),
        _ => listen.to_owned(),
    }
}

/// A host that is given without a port gets the one that was bound.
pub(crate) fn advertised(bound: SocketAddr, given: Option<String>) -> String {
    match given {
        Some(given) => match given.parse::<IpAddr>() {
            Ok(ip) => SocketAddr::new(ip, bound.port()).to_string(),
            Err(_) if given.contains(':') => given,
            Err(_) => format!("{given}:{}", bound.port()),
        },
        None if bound.ip().is_unspecified() => SocketAddr::new(outward_ip(), bound.port()).to_string(),
        None => bound.to_string(),
    }
}

/// That of the default route or, on a network without one, of the first interface that leads anywhere.
pub(crate) fn outward_ip() -> IpAddr {
    // Connecting a UDP socket chooses a route and sends nothing. The address is reserved for documentation.
    let by_route = || {
        let socket = UdpSocket::bind("0.0.0.0:0").ok()?;
        socket.connect("192.0.2.1:9").ok()?;
        Some(socket.local_addr().ok()?.ip())
    };
    let by_interface = || {
        let addresses = if_addrs::get_if_addrs().ok()?.into_iter().map(|interface| interface.ip());
        addresses.filter(|ip| !ip.is_loopback()).min_by_key(IpAddr::is_ipv6)
    };
    by_route().or_else(by_interface).unwrap_or(Ipv4Addr::LOCALHOST.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wildcard_is_advertised_as_an_address_that_reaches_the_port() {
        let port = Port::open("0.0.0.0:0", None).unwrap();
        assert!(!port.advertised.starts_with("0.0.0.0"));
        std::net::TcpStream::connect(&port.advertised).unwrap();
    }

    #[test]
    fn a_wildcard_takes_the_family_of_the_advertised_address() {
        let listen = |advertised| in_family_of("0.0.0.0:7000", advertised);
        assert_eq!(["fd00::1", "[fd00::1]:80"].map(listen), ["[::]:7000"; 2]);
        assert_eq!(["10.0.0.1", "alpha:80", ""].map(listen), ["0.0.0.0:7000"; 3]);
        assert_eq!(in_family_of("127.0.0.1:0", "::1"), "127.0.0.1:0");
    }

    #[test]
    fn an_advertised_host_gets_the_bound_port_unless_it_has_one() {
        let advertise = |given: &str| advertised("0.0.0.0:7000".parse().unwrap(), Some(given.to_owned()));
        assert_eq!(advertise("alpha"), "alpha:7000");
        assert_eq!(advertise("alpha:80"), "alpha:80");
        assert_eq!(advertise("::1"), "[::1]:7000");
    }
}
