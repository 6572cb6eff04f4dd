//! The few large buffers in which a worker's files are put together.

use parking_lot::Mutex;

use super::pages::PAGE_BYTES;
use super::space::BLOCK_BYTES;

pub const BATCH_BYTES: usize = 256 << 10;

/// A buffer has room for a batch at an aligned address, and for the page that completes it with its checksum and a trailer.
const BUFFER_BYTES: usize = BATCH_BYTES + PAGE_BYTES + 2 * BLOCK_BYTES;

/// A worker has at most this many buffers. Further writers write one page at a time.
const MOST_BUFFERS: usize = 12;

/// The buffers that a worker's writers use in turn.
#[derive(Default)]
pub struct Buffers(Mutex<Stock>);

#[derive(Default)]
struct Stock {
    idle: Vec<Vec<u8>>,
    lent: usize,
}

impl Buffers {
    pub fn lend(&self) -> Option<Vec<u8>> {
        let mut stock = Some(self.0.lock()).filter(|stock| stock.lent < MOST_BUFFERS)?;
        stock.lent += 1;
        Some(stock.idle.pop().unwrap_or_else(|| Vec::with_capacity(BUFFER_BYTES)))
    }

    pub fn take_back(&self, buffer: Vec<u8>) {
        let mut stock = self.0.lock();
        stock.lent -= 1;
        stock.idle.push(buffer);
    }

    pub fn free_idle(&self) {
        self.0.lock().idle.clear();
    }
}
