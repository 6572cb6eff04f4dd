//! Messages on a byte stream: a 4-byte little-endian length, then that many bytes of postcard.
//!
//! A reader never takes more than one message's bytes, so a socket can change hands between messages.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

const MAX_MESSAGE_BYTES: u32 = 256 << 20;

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(message, vec![0; 4]).expect("messages are plain data");
    let length = u32::try_from(bytes.len() - 4).expect("messages are far below 4 GiB");
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    bytes
}

pub fn send(mut stream: impl Write, message: &impl Serialize) -> io::Result<()> {
    stream.write_all(&encode(message))?;
    stream.flush()
}

pub fn receive<T: DeserializeOwned>(stream: impl Read) -> io::Result<T> {
    receive_at_most(stream, MAX_MESSAGE_BYTES)
}

pub fn receive_at_most<T: DeserializeOwned>(mut stream: impl Read, most_bytes: u32) -> io::Result<T> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length);
    if length > most_bytes {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "message too long"));
    }
    // The buffer grows with what arrives, not with what a stranger announces.
    let mut bytes = Vec::with_capacity(length.min(1 << 16) as usize);
    if stream.take(length.into()).read_to_end(&mut bytes)? < length as usize {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    postcard::from_bytes(&bytes).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

/// Sends a message together with a copy of an open socket.
pub fn send_with_socket(
    mut stream: &UnixStream,
    message: &impl Serialize,
    socket: BorrowedFd,
) -> io::Result<()> {
    let bytes = encode(message);
    let sockets = [socket];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    ancillary.push(SendAncillaryMessage::ScmRights(&sockets));
    let first = [IoSlice::new(&bytes[..1])];
    rustix::io::retry_on_intr(|| sendmsg(stream, &first, &mut ancillary, SendFlags::NOSIGNAL))?;
    stream.write_all(&bytes[1..])
}

/// Receives a message, and the socket that came with it, if any.
pub fn receive_with_socket<T: DeserializeOwned>(stream: &UnixStream) -> io::Result<(T, Option<OwnedFd>)> {
    let mut first = [0];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let received = rustix::io::retry_on_intr(|| {
        recvmsg(stream, &mut [IoSliceMut::new(&mut first)], &mut ancillary, RecvFlags::CMSG_CLOEXEC)
    })?;
    let socket = ancillary.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut sockets) => sockets.next(),
        _ => None,
    });
    Ok((receive(first[..received.bytes].chain(stream))?, socket))
}
