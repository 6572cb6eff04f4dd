//! One direction of a proxied connection.

use std::io;

use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::tcp::ReadHalf;
use tokio::sync::mpsc;
use tokio::time::Instant;

pub(super) type Reader<'a> = BufReader<ReadHalf<'a>>;

/// The sending end of one direction. An empty chunk is the end of the stream, and an error a reset.
pub(super) struct Wire(pub mpsc::Sender<(Instant, io::Result<Vec<u8>>)>);

impl Wire {
    pub async fn send(&self, chunk: io::Result<Vec<u8>>) {
        // The receiver goes only when the whole connection does.
        let _ = self.0.send((Instant::now(), chunk)).await;
    }
}

/// Puts up to `limit_bytes` on the wire, and gives how many. Zero is the end of the stream.
pub(super) async fn forward_chunk(
    reader: &mut Reader<'_>,
    limit_bytes: usize,
    wire: &Wire,
) -> io::Result<usize> {
    let available = reader.fill_buf().await?;
    let bytes = available.len().min(limit_bytes);
    if bytes > 0 {
        wire.send(Ok(available[..bytes].to_vec())).await;
        reader.consume(bytes);
    }
    Ok(bytes)
}
