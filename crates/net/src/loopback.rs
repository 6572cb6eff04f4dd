//! All members of a mesh in one process, for tests of what runs on it.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{Attempt, Exchange, JobKey, Rank, Tls};
use lockstep_security::{Handshake, Identity, Secret};

use crate::{Mesh, MeshOptions, Routes};

impl Mesh {
    /// The meshes of `members` members, by rank, linked by real sockets.
    pub fn on_loopback(
        members: usize,
        exchange: Exchange,
        failure_timeout: Duration,
    ) -> io::Result<Vec<Mesh>> {
        Mesh::on_loopback_with(Tls::Auto, members, exchange, failure_timeout)
    }

    pub(crate) fn on_loopback_with(
        tls: Tls,
        members: usize,
        exchange: Exchange,
        failure_timeout: Duration,
    ) -> io::Result<Vec<Mesh>> {
        let machines: Arc<[u32]> = vec![0; members].into();
        let rows = Routes::choose(machines.clone(), 0, Some(exchange)).rows() as u32;
        Mesh::link_on_loopback(tls, machines, rows, Attempt(1), failure_timeout)
    }

    /// As [`Self::on_loopback`], for members that claim to be on these `machines`. See [`Routes::new`].
    pub fn on_loopback_as(
        machines: Arc<[u32]>,
        rows: u32,
        attempt: Attempt,
        failure_timeout: Duration,
    ) -> io::Result<Vec<Mesh>> {
        Mesh::link_on_loopback(Tls::Auto, machines, rows, attempt, failure_timeout)
    }

    fn link_on_loopback(
        tls: Tls,
        machines: Arc<[u32]>,
        rows: u32,
        attempt: Attempt,
        failure_timeout: Duration,
    ) -> io::Result<Vec<Mesh>> {
        let members = machines.len();
        let identity = Identity::of(&Secret::random(), tls);
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?.to_string();
        let start = |rank| {
            let addresses = (0..members as u32).map(|peer| (Rank(peer), address.clone())).collect();
            Mesh::start(MeshOptions {
                job: JobKey(0),
                attempt,
                author: Default::default(),
                rank,
                machines: machines.clone(),
                addresses,
                rows,
                failure_timeout,
                identity: identity.clone(),
                is_ready: true,
                replaces_connections: true,
            })
        };
        let meshes = (0..members as u32).map(Rank).map(start).collect::<io::Result<Vec<Mesh>>>()?;
        listener.set_nonblocking(true)?;
        let take_call = |socket| -> io::Result<()> {
            let connection = Handshake::as_server(&identity, socket)?.complete(failure_timeout)?;
            let (call, socket) = connection.take_call(failure_timeout)?;
            meshes[call.hello.to.index()].accept(call, socket);
            Ok(())
        };
        while !meshes.iter().all(Mesh::is_linked) {
            match listener.accept() {
                // A member whose call fails makes another.
                Ok((socket, _)) => drop(take_call(socket)),
                Err(_) => std::thread::sleep(Duration::from_millis(1)),
            }
        }
        Ok(meshes)
    }
}
