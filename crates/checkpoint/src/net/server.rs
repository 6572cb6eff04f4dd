//! A worker's end of a connection for files. It holds two pages at most, whatever the caller sends or asks for.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{FileName, channel};
use lockstep_security::Stream;

use super::{FileReply, FileRequest, STREAM_BUFFER_BYTES, end_chunks, receive, receive_chunks, send_chunks};
use crate::disk::Files;
use crate::keeper::Event;

/// Callers give up much sooner. This only frees the thread of one that is gone.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

pub fn prepare(stream: Stream) -> io::Result<Stream> {
    stream.socket().set_read_timeout(Some(IDLE_TIMEOUT))?;
    stream.socket().set_write_timeout(Some(IDLE_TIMEOUT))?;
    Ok(stream.with_buffers(STREAM_BUFFER_BYTES))
}

pub fn serve(files: &Arc<Files>, mut stream: impl Read + Write) -> io::Result<()> {
    loop {
        match receive(&mut stream)? {
            FileRequest::Get(name, range) => get(files, name, range, &mut stream)?,
            FileRequest::Put(name, segment_bytes) => return put(files, name, segment_bytes, stream),
            FileRequest::WantRoom => channel::send(
                &mut stream,
                if files.ask_for_room() { &FileReply::Kept } else { &FileReply::Absent },
            )?,
        }
    }
}

/// If a page turns out to be damaged, the connection ends without the last chunk.
fn get(files: &Arc<Files>, name: FileName, range: Range<u64>, mut stream: impl Write) -> io::Result<()> {
    let Some(file) = files.get(name) else { return channel::send(stream, &FileReply::Absent) };
    channel::send(&mut stream, &FileReply::Found { segment_bytes: file.trailer.segment_bytes })?;
    files.open(file).read(range, |bytes| send_chunks(&mut stream, bytes))?;
    end_chunks(stream)
}

fn put(
    files: &Arc<Files>,
    name: FileName,
    segment_bytes: Option<u64>,
    mut stream: impl Read + Write,
) -> io::Result<()> {
    if files.get(name).is_some() {
        return channel::send(stream, &FileReply::Kept);
    }
    let refusal = |error: io::Error| {
        // Only the worker's own executor puts whole segments.
        if name.fragment.is_none() {
            (files.tell)(Event::Missed(name.segment.checkpoint));
        }
        FileReply::Refused(error.to_string())
    };
    let mut writer = match files.create(name) {
        Ok(writer) => Ok(writer),
        Err(error) => return channel::send(stream, &refusal(error)),
    };
    channel::send(&mut stream, &FileReply::Ready)?;
    // After a failed write the rest is read all the same, since closing the socket early would lose the reply.
    receive_chunks(&mut stream, |bytes| {
        if let Ok(Err(error)) = writer.as_mut().map(|writer| writer.write(bytes)) {
            writer = Err(error);
        }
        Ok(())
    })?;
    match writer.and_then(|writer| writer.finish(name.fragment.and(segment_bytes))) {
        Ok(file) => files.keep(file, || channel::send(stream, &FileReply::Kept)),
        Err(error) => channel::send(stream, &refusal(error)),
    }
}
