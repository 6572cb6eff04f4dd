//! All members of a mesh in one process, for tests of what runs on it.

use std::io;
use std::net::TcpListener;
use std::time::Duration;

use lockstep_protocol::{Attempt, Exchange, JobKey, PeerHello, Rank, channel};

use crate::{Mesh, MeshOptions};

impl Mesh {
    /// The meshes of `members` members, by rank, linked by real sockets.
    pub fn on_loopback(
        members: usize,
        exchange: Exchange,
        failure_timeout: Duration,
    ) -> io::Result<Vec<Mesh>> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?.to_string();
        let start = |rank| {
            let addresses = (0..members as u32).map(|peer| (Rank(peer), address.clone())).collect();
            Mesh::start(MeshOptions {
                job: JobKey(0),
                attempt: Attempt(1),
                rank,
                members,
                addresses,
                exchange: Some(exchange),
                failure_timeout,
            })
        };
        let meshes = (0..members as u32).map(Rank).map(start).collect::<io::Result<Vec<Mesh>>>()?;
        listener.set_nonblocking(true)?;
        while !meshes.iter().all(Mesh::is_linked) {
            match listener.accept() {
                Ok((socket, _)) => {
                    let hello: PeerHello = channel::receive(&socket)?;
                    meshes[hello.to.index()].accept(hello, socket);
                }
                Err(_) => std::thread::sleep(Duration::from_millis(1)),
            }
        }
        Ok(meshes)
    }
}
