//! What the two ends tell each other once they are authenticated, and what follows from it.
//!
//! Terms travel inside TLS, so nobody between the ends can talk them out of encrypting.

use std::fs;
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::sync::LazyLock;

use lockstep_protocol::{Tls, VERSION, channel};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::introduction::Introduction;

/// Names this boot of this kernel, and the network namespace: within those an address means one thing.
static NETWORK: LazyLock<Option<String>> = LazyLock::new(|| {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{} {}", boot.trim(), fs::read_link("/proc/self/ns/net").ok()?.display()))
});

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub introduction: Introduction,
    pub tls: Tls,
    pub network: Option<String>,
    pub local: SocketAddr,
    pub remote: SocketAddr,
}

impl Terms {
    pub fn of(socket: &TcpStream, tls: Tls) -> io::Result<Terms> {
        let canonical = |address: SocketAddr| SocketAddr::new(address.ip().to_canonical(), address.port());
        let (local, remote) = (canonical(socket.local_addr()?), canonical(socket.peer_addr()?));
        Ok(Terms { introduction: Introduction::default(), tls, network: NETWORK.clone(), local, remote })
    }

    /// Returns `None` for bytes that are not yet a whole message.
    pub fn decode(bytes: &[u8]) -> Result<Option<Terms>, Error> {
        match channel::receive(bytes) {
            Ok(VERSION) => Ok(Some(channel::receive(bytes)?)),
            Ok(version) => {
                let introduction = channel::receive(bytes).unwrap_or(Introduction { version, worker: None });
                Err(Error::OtherVersion(introduction))
            }
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Both ends come to the same answer.
    pub fn need_encryption(&self, theirs: &Terms) -> bool {
        [self.tls, theirs.tls].into_iter().any(|tls| match tls {
            Tls::Auto => !self.stay_in_one_kernel(theirs),
            Tls::Always => true,
            Tls::Never => false,
        })
    }

    /// Whether the two sockets are the ends of one connection. With a relay between them, which could take
    /// over once the handshake is done, they would be the ends of two.
    pub fn stay_in_one_kernel(&self, theirs: &Terms) -> bool {
        let (local, remote) = (self.local.ip(), self.remote.ip());
        self.network.is_some()
            && (&self.network, self.local, self.remote) == (&theirs.network, theirs.remote, theirs.local)
            && (local == remote || local.is_loopback() && remote.is_loopback())
    }
}
