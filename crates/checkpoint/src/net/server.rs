//! A worker's end of a connection for files. It never waits for the caller, so it needs no thread of its own.
//! It holds three pages at most, whatever the caller sends or asks for.

use std::io::{self, ErrorKind, Read, Write};
use std::mem;
use std::ops::Range;
use std::sync::Arc;

use lockstep_protocol::{FileName, channel};

use super::{FileReply, FileRequest, LENGTH_BYTES, end_chunks, nonsense, receive, send_chunks};
use crate::disk::writer::{FileWriter, Reading};
use crate::disk::{FileReader, Files, PAGE_BYTES};
use crate::keeper::Event;

pub(crate) struct Session {
    files: Arc<Files>,
    task: Task,
    /// This has room for the next request or chunk, or only for its length until that has come.
    incoming: Vec<u8>,
    received_bytes: usize,
    outgoing: Vec<u8>,
    sent_bytes: usize,
    is_sending: bool,
}

enum Task {
    None,
    Get(FileReader, Range<u64>),
    /// After a failed write the rest is read all the same, since closing the socket early would lose the reply.
    Put {
        name: FileName,
        segment_bytes: Option<u64>,
        writer: io::Result<FileWriter>,
    },
}

impl Session {
    pub fn new(files: Arc<Files>) -> Session {
        let (incoming, outgoing) = Default::default();
        Session {
            files,
            task: Task::None,
            incoming,
            received_bytes: 0,
            outgoing,
            sent_bytes: 0,
            is_sending: false,
        }
    }

    /// Whether the next step must send something before it reads.
    pub fn is_sending(&self) -> bool {
        self.is_sending
    }

    /// Whether it waits for a request.
    pub fn is_idle(&self) -> bool {
        matches!(self.task, Task::None) && !self.is_sending
    }

    /// Moves one request or one page. After [`ErrorKind::WouldBlock`], the next call goes on where this one stopped. Any other
    /// error ends the connection, so a file with a damaged page never gets its last chunk.
    pub fn step(&mut self, mut stream: impl Read + Write) -> io::Result<()> {
        self.send(&mut stream)?;
        if !matches!(self.task, Task::Get(..)) {
            self.receive_frame(&mut stream)?;
        }
        self.task = match mem::replace(&mut self.task, Task::None) {
            Task::None => self.begin(receive(&self.incoming[..])?),
            Task::Get(reader, range) => self.read_page(reader, range)?,
            Task::Put { name, segment_bytes, writer } => match &self.incoming[LENGTH_BYTES..] {
                [] => self.end_put(name, segment_bytes, writer),
                chunk => Task::Put {
                    name,
                    segment_bytes,
                    writer: writer.and_then(|mut it| it.write(chunk).map(|()| it)),
                },
            },
        };
        self.is_sending = !self.outgoing.is_empty();
        self.send(stream)
    }

    fn send(&mut self, mut stream: impl Write) -> io::Result<()> {
        while self.sent_bytes < self.outgoing.len() {
            self.sent_bytes += progress(stream.write(&self.outgoing[self.sent_bytes..])?)?;
        }
        stream.flush()?;
        self.outgoing.clear();
        (self.sent_bytes, self.is_sending) = (0, false);
        Ok(())
    }

    /// Requests and chunks both begin with their length.
    fn receive_frame(&mut self, mut stream: impl Read) -> io::Result<()> {
        loop {
            let length =
                self.incoming[..self.received_bytes].first_chunk().map_or(0, |it| u32::from_le_bytes(*it));
            if length as usize > PAGE_BYTES {
                return Err(nonsense("a request or a chunk is too long"));
            }
            let frame_bytes = LENGTH_BYTES + length as usize;
            self.incoming.resize(frame_bytes, 0);
            if self.received_bytes == frame_bytes {
                self.received_bytes = 0;
                return Ok(());
            }
            self.received_bytes += progress(stream.read(&mut self.incoming[self.received_bytes..])?)?;
        }
    }

    fn reply(&mut self, reply: &FileReply, then: Task) -> Task {
        self.outgoing = channel::encode(reply);
        then
    }

    fn begin(&mut self, request: FileRequest) -> Task {
        match request {
            FileRequest::Get(name, range) => match self.files.get(name) {
                None => self.reply(&FileReply::Absent, Task::None),
                Some(file) => {
                    let found = FileReply::Found { segment_bytes: file.trailer.segment_bytes };
                    let range = range.start..range.end.min(file.trailer.content_bytes);
                    self.reply(&found, Task::Get(self.files.open(file), range))
                }
            },
            FileRequest::Put(name, _) if self.files.get(name).is_some() => {
                self.reply(&FileReply::Kept, Task::None)
            }
            FileRequest::Put(name, segment_bytes) => match self.files.create(name, reading_of(name)) {
                Ok(writer) => {
                    self.reply(&FileReply::Ready, Task::Put { name, segment_bytes, writer: Ok(writer) })
                }
                Err(error) => self.refuse(name, &error),
            },
            FileRequest::WantRoom if self.files.ask_for_room() => self.reply(&FileReply::Kept, Task::None),
            FileRequest::WantRoom => self.reply(&FileReply::Absent, Task::None),
        }
    }

    fn read_page(&mut self, mut reader: FileReader, range: Range<u64>) -> io::Result<Task> {
        if range.is_empty() {
            return end_chunks(&mut self.outgoing).map(|()| Task::None);
        }
        let end = range.end.min((range.start + 1).next_multiple_of(PAGE_BYTES as u64));
        reader.read(range.start..end, |bytes| send_chunks(&mut self.outgoing, bytes))?;
        Ok(Task::Get(reader, end..range.end))
    }

    fn end_put(
        &mut self,
        name: FileName,
        segment_bytes: Option<u64>,
        writer: io::Result<FileWriter>,
    ) -> Task {
        self.incoming = Vec::new();
        match writer.and_then(|writer| writer.finish(name.fragment.and(segment_bytes))) {
            Ok(file) => {
                self.files.keep(file);
                self.reply(&FileReply::Kept, Task::None)
            }
            Err(error) => self.refuse(name, &error),
        }
    }

    fn refuse(&mut self, name: FileName, error: &io::Error) -> Task {
        // Only the worker's own executor puts whole segments.
        if name.fragment.is_none() {
            (self.files.tell)(Event::Missed(name.segment.checkpoint));
        }
        self.reply(&FileReply::Refused(error.to_string()), Task::None)
    }
}

fn reading_of(name: FileName) -> Reading {
    if name.fragment.is_some() { Reading::AfterALoss } else { Reading::Soon }
}

/// A call that moves nothing has met the end of the stream.
fn progress(bytes: usize) -> io::Result<usize> {
    if bytes == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(bytes) }
}
