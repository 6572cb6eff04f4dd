//! A QUIC stream that behaves like a non-blocking socket.
//!
//! The caller's own thread copies to and from Quinn's buffers, as it would with the kernel's. When it cannot,
//! Quinn's waker later marks the stream ready and signals an eventfd, which the caller can poll.

use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::OwnedFd;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use parking_lot::Mutex;
use quinn::{RecvStream, SendStream};
use rustix::event::{EventfdFlags, PollFlags, eventfd};

pub(crate) struct QuicStream {
    send: Mutex<SendStream>,
    receive: Mutex<RecvStream>,
    readable: Arc<Readiness>,
    writable: Arc<Readiness>,
    pub signal: Arc<OwnedFd>,
}

/// It is false only while Quinn holds it as a waker.
struct Readiness {
    is_ready: AtomicBool,
    signal: Arc<OwnedFd>,
}

impl Wake for Readiness {
    fn wake(self: Arc<Self>) {
        if !self.is_ready.swap(true, Ordering::SeqCst) {
            let _already_signalled = rustix::io::write(&self.signal, &1u64.to_ne_bytes());
        }
    }
}

impl Readiness {
    fn attempt<T>(self: &Arc<Self>, mut poll: impl FnMut(&mut Context) -> Poll<T>) -> io::Result<T> {
        let waker = Waker::from(self.clone());
        let context = &mut Context::from_waker(&waker);
        if let Poll::Ready(result) = poll(context) {
            return Ok(result);
        }
        // A wake just before this store would be lost, were it not for the second try.
        self.is_ready.store(false, Ordering::SeqCst);
        let Poll::Ready(result) = poll(context) else { return Err(ErrorKind::WouldBlock.into()) };
        waker.wake();
        Ok(result)
    }
}

impl QuicStream {
    pub fn new(send: SendStream, receive: RecvStream) -> io::Result<QuicStream> {
        let signal = Arc::new(eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?);
        let ready = || Arc::new(Readiness { is_ready: true.into(), signal: signal.clone() });
        Ok(QuicStream {
            send: send.into(),
            receive: receive.into(),
            readable: ready(),
            writable: ready(),
            signal,
        })
    }

    pub fn readiness(&self) -> PollFlags {
        let mut flags = PollFlags::empty();
        flags.set(PollFlags::IN, self.readable.is_ready.load(Ordering::SeqCst));
        flags.set(PollFlags::OUT, self.writable.is_ready.load(Ordering::SeqCst));
        flags
    }

    pub fn read_onto(&self, buffer: &mut Vec<u8>, most_bytes: usize) -> io::Result<usize> {
        buffer.reserve_exact(most_bytes);
        let mut receive = self.receive.lock();
        let mut unfilled = tokio::io::ReadBuf::uninit(&mut buffer.spare_capacity_mut()[..most_bytes]);
        self.readable.attempt(|context| receive.poll_read_buf(context, &mut unfilled))??;
        let bytes = unfilled.filled().len();
        // SAFETY: Quinn has initialised the first `bytes` of the spare capacity.
        unsafe { buffer.set_len(buffer.len() + bytes) };
        Ok(bytes)
    }

    pub fn write(&self, slices: &[IoSlice]) -> io::Result<usize> {
        let (mut send, mut written_bytes) = (self.send.lock(), 0);
        for slice in slices.iter().filter(|slice| !slice.is_empty()) {
            let bytes = match self.writable.attempt(|context| pin!(send.write(slice)).poll(context)) {
                Err(_) if written_bytes > 0 => break,
                written => written??,
            };
            written_bytes += bytes;
            if bytes < slice.len() {
                break;
            }
        }
        Ok(written_bytes)
    }
}

impl Drop for QuicStream {
    /// Quinn discards what is unacknowledged when the last handle goes, whereas the kernel would deliver it.
    fn drop(&mut self) {
        let send = self.send.get_mut();
        let _already_closed = send.finish();
        super::RUNTIME.spawn(send.stopped());
    }
}
