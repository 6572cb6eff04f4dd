//! Links over QUIC, as an experiment. `LOCKSTEP_QUIC` turns them on; [`settings`] says what it may hold.
//!
//! The members of a pair still meet over TCP, where the one that was called names its UDP port. The caller
//! then opens a QUIC connection with one stream, in which both prove that they hold the cluster's key.
//!
//! QUIC lets only a client change its address. So a member has one endpoint that answers, and one that dials
//! and takes a new port whenever one of its connections stops being acknowledged.

mod channel;
mod settings;
mod stream;

use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use lockstep_protocol::{PeerHello, Rank};
use lockstep_security::{Identity, Stream};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{ClientConfig, Connection, Endpoint, ServerConfig, TokioRuntime};
use socket2::SockRef;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};

pub(crate) use channel::Channel;
use settings::Settings;
use stream::QuicStream;

/// A connection that has had no acknowledgement for this long is moved to another port.
const STALL: Duration = Duration::from_millis(400);
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// It outlives every mesh, because what a member wrote last must still be delivered.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = Settings::from_environment().map_or(1, |settings| settings.threads);
    let runtime =
        Builder::new_multi_thread().worker_threads(threads).thread_name("quic").enable_all().build();
    runtime.expect("the QUIC thread can start")
});

pub(crate) struct Endpoints {
    answering: Endpoint,
    dialling: Endpoint,
}

impl Endpoints {
    /// Gives `None` if links are to use TCP.
    pub fn if_chosen(identity: &Identity) -> io::Result<Option<Endpoints>> {
        let Some(settings) = Settings::from_environment() else { return Ok(None) };
        let (transport, (client, server)) = (Arc::new(settings.transport()), identity.tls_configs());
        let mut client =
            ClientConfig::new(Arc::new(QuicClientConfig::try_from(client).map_err(io::Error::other)?));
        let mut server = ServerConfig::with_crypto(Arc::new(
            QuicServerConfig::try_from(server).map_err(io::Error::other)?,
        ));
        client.transport_config(transport.clone());
        server.transport_config(transport);

        let _in_runtime = RUNTIME.enter();
        let endpoint = |server| Endpoint::new(settings.endpoint(), server, socket()?, Arc::new(TokioRuntime));
        let (answering, mut dialling) = (endpoint(Some(server))?, endpoint(None)?);
        dialling.set_default_client_config(client);
        Ok(Some(Endpoints { answering, dialling }))
    }

    pub fn dial(&self, mut call: &Stream, hello: PeerHello, patience: Duration) -> io::Result<Channel> {
        let mut port = [0; 2];
        call.read_exact(&mut port)?;
        let address = SocketAddr::new(call.socket().peer_addr()?.ip(), u16::from_le_bytes(port));
        within(patience, async {
            let connection = self.dialling.connect(address, "lockstep").map_err(io::Error::other)?.await?;
            let (mut send, mut receive) = connection.open_bi().await?;
            let hello = postcard::to_stdvec(&hello).map_err(io::Error::other)?;
            send.write_all(&[&[hello.len() as u8], &hello[..]].concat()).await?;
            receive.read_exact(&mut [0]).await.map_err(io::Error::other)?;
            send.write_all(&[0]).await?;
            tokio::spawn(migrate_when_stalled(self.dialling.clone(), connection));
            Ok(Channel::Quic(QuicStream::new(send, receive)?))
        })
    }

    /// Takes the next connection, which may be that of another call than this one. So `is_expected` checks it.
    pub fn answer(
        &self,
        mut call: &Stream,
        is_expected: impl Fn(PeerHello) -> bool,
        patience: Duration,
    ) -> io::Result<(Rank, Channel)> {
        call.write_all(&self.answering.local_addr()?.port().to_le_bytes())?;
        call.flush()?;
        within(patience, async {
            let connection = self.answering.accept().await.ok_or(ErrorKind::NotConnected)?.await?;
            let (mut send, mut receive) = connection.accept_bi().await?;
            let mut length = [0];
            receive.read_exact(&mut length).await.map_err(io::Error::other)?;
            let mut hello = vec![0; length[0].into()];
            receive.read_exact(&mut hello).await.map_err(io::Error::other)?;
            let hello: PeerHello = postcard::from_bytes(&hello).map_err(io::Error::other)?;
            if !is_expected(hello) {
                return Err(ErrorKind::InvalidData.into());
            }
            send.write_all(&[0]).await?;
            receive.read_exact(&mut [0]).await.map_err(io::Error::other)?;
            Ok((hello.from, Channel::Quic(QuicStream::new(send, receive)?)))
        })
    }
}

fn within<T>(patience: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    RUNTIME.block_on(async { timeout(patience, work).await? })
}

fn socket() -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind((IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0))?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    Ok(socket)
}

/// Keep-alives make sure that a healthy connection is acknowledged several times in each [`STALL`].
async fn migrate_when_stalled(endpoint: Endpoint, connection: Connection) {
    const LOOKS: u32 = 4;
    let (mut acknowledgements, mut silent_looks) = (0, 0);
    while connection.close_reason().is_none() {
        sleep(STALL / LOOKS).await;
        let before = std::mem::replace(&mut acknowledgements, connection.stats().frame_rx.acks);
        silent_looks = if before == acknowledgements { silent_looks + 1 } else { 0 };
        if silent_looks == LOOKS {
            silent_looks = 0;
            let _tried_again_later = socket().and_then(|socket| endpoint.rebind(socket));
        }
    }
}
