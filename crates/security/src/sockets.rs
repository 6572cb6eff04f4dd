//! The open connections of one identity, so that they can end with it.

use std::io::{self, ErrorKind};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// It holds `None` once the identity is revoked. It keeps no socket open.
pub(crate) struct Sockets(Mutex<Option<Vec<Weak<TcpStream>>>>);

impl Sockets {
    pub fn new() -> Sockets {
        Sockets(Mutex::new(Some(Vec::new())))
    }

    pub fn admit(&self, socket: TcpStream) -> io::Result<Arc<TcpStream>> {
        let (socket, mut open) = (Arc::new(socket), self.0.lock());
        let is_revoked = || io::Error::new(ErrorKind::ConnectionAborted, "the secret has been replaced");
        let open = open.as_mut().ok_or_else(is_revoked)?;
        if open.len() == open.capacity() {
            open.retain(|it| it.strong_count() > 0);
        }
        open.push(Arc::downgrade(&socket));
        Ok(socket)
    }

    pub fn close(&self) {
        for socket in self.0.lock().take().iter().flatten().filter_map(Weak::upgrade) {
            let _has_ended_already = socket.shutdown(Shutdown::Both);
        }
    }
}
