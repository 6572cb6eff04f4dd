//! Carrying one connection through the faults.
//!
//! Each direction is a reader and a writer with a short queue between them. The queue is the wire:
//! it lets latency be added without limiting bandwidth, and pushes back once it is full.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::WriteHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

use super::faults::{Direction, Shared, Stall};
use super::http;
use super::wire::{Wire, forward_chunk};

const CHUNK_BYTES: usize = 64 << 10;
/// This is more than the head of a reply.
const START_OF_REPLY_BYTES: usize = 2000;
const CHUNKS_ON_THE_WIRE: usize = 32;

pub(super) async fn accept(listener: TcpListener, target: SocketAddr, shared: Arc<Shared>) {
    loop {
        if let Ok((client, _)) = listener.accept().await {
            shared.connections.fetch_add(1, Ordering::Relaxed);
            tokio::spawn(serve(client, target, shared.clone()));
        }
    }
}

async fn serve(mut client: TcpStream, target: SocketAddr, shared: Arc<Shared>) {
    let mut cuts = shared.cuts.subscribe();
    let refusing = shared.faults.borrow().refusing;
    if !refusing && let Ok(mut server) = TcpStream::connect(target).await {
        let ended_in_order = tokio::select! {
            biased;
            _ = cuts.changed() => false,
            outcome = carry(&mut client, &mut server, &shared) => outcome.is_ok(),
        };
        if ended_in_order {
            return;
        }
        let _ = server.set_zero_linger();
    }
    // Without lingering, a close is a reset.
    let _ = client.set_zero_linger();
}

async fn carry(client: &mut TcpStream, server: &mut TcpStream, shared: &Shared) -> io::Result<()> {
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (from_client, to_client) = client.split();
    let (from_server, to_server) = server.split();
    let (swallow_reply, turn_away) = (&AtomicBool::new(false), &Notify::new());
    let stall_reply = &Mutex::new(None);
    let requests = async |wire: &Wire| {
        let mut reader = BufReader::with_capacity(CHUNK_BYTES, from_client);
        http::forward_requests(&mut reader, wire, shared, swallow_reply, stall_reply, turn_away).await?;
        while forward_chunk(&mut reader, usize::MAX, wire).await? > 0 {}
        Ok(())
    };
    let replies = async |wire: &Wire| {
        let mut reader = BufReader::with_capacity(CHUNK_BYTES, from_server);
        loop {
            tokio::select! {
                ready = reader.fill_buf() => if ready?.is_empty() { return Ok(()) },
                () = turn_away.notified() => {
                    let reply = http::reply_to_turn_away(&shared.faults.borrow());
                    wire.send(Ok(reply)).await;
                    continue;
                }
            }
            if swallow_reply.load(Ordering::Relaxed) {
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            let stall = stall_reply.lock().unwrap().take();
            if stall == Some(Stall::Content) {
                forward_chunk(&mut reader, START_OF_REPLY_BYTES, wire).await?;
            }
            if stall.is_some() {
                shared.until_stall_ends().await;
            }
            forward_chunk(&mut reader, usize::MAX, wire).await?;
        }
    };
    tokio::try_join!(
        flow(Direction::ToTarget, requests, to_server, shared),
        flow(Direction::FromTarget, replies, to_client, shared)
    )?;
    Ok(())
}

async fn flow(
    direction: Direction,
    read: impl AsyncFnOnce(&Wire) -> io::Result<()>,
    mut writer: WriteHalf<'_>,
    shared: &Shared,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(CHUNKS_ON_THE_WIRE);
    let reading = async {
        let wire = Wire(sender);
        let end = read(&wire).await;
        wire.send(end.map(|()| Vec::new())).await;
        Ok(())
    };
    let writing = async {
        while let Some((sent_at, chunk)) = receiver.recv().await {
            travel(direction, sent_at, chunk.as_ref().map_or(0, Vec::len), shared).await;
            match chunk?.as_slice() {
                [] => writer.shutdown().await?,
                bytes => {
                    shared.bytes_carried[direction as usize].fetch_add(bytes.len() as u64, Ordering::Relaxed);
                    writer.write_all(bytes).await?;
                }
            }
        }
        Ok(())
    };
    tokio::try_join!(reading, writing).map(drop)
}

/// Waits until a chunk may arrive.
async fn travel(direction: Direction, sent_at: Instant, bytes: usize, shared: &Shared) {
    let mut faults = shared.faults.subscribe();
    let (delay, bytes_per_second) = {
        let faults = faults.borrow();
        (faults.delay, faults.bytes_per_second)
    };
    if !delay.is_zero() {
        sleep_until(sent_at + delay).await;
    }
    if let Some(bytes_per_second) = bytes_per_second {
        sleep(Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64)).await;
    }
    let blocks = |hole: &Direction| [direction, Direction::Both].contains(hole);
    let _ = faults.wait_for(|faults| !faults.black_holes.iter().any(blocks)).await;
}
