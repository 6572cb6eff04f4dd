//! One round of the mesh, in which every member keeps what it is sent, as far as its memory allows.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lockstep_engine::{Error, Result, parallel_map};
use lockstep_graph::bytes::{put_count, take_count};
use lockstep_graph::{Packed, Strings};
use lockstep_protocol::Rank;
use parking_lot::Mutex;

use crate::member::Assignment;
use crate::memory::Budget;

/// Asking for room takes a system call, so it is asked for this much at a time.
const ASKING_BYTES: u64 = 2 << 20;

/// Strings, their numbers, or both. An address is the number of a partition, a split or a shard.
#[derive(Default)]
pub struct Letter {
    pub reply_to: usize,
    pub numbers: Packed,
    pub strings: Strings,
}

/// By address, with the sender of each, and in no order.
pub type Mail = BTreeMap<usize, Vec<(Rank, Letter)>>;

/// Takes a member, an address there, and the letter.
pub type SendLetter<'a> = &'a dyn Fn(Rank, usize, Letter) -> Result<()>;

/// Works on `items` on all threads. All members call this together.
pub fn exchange<T: Send>(
    assignment: &Assignment,
    budget: &Budget,
    items: Vec<T>,
    work: impl Fn(T, SendLetter) -> Result<()> + Sync,
) -> Result<Mail> {
    let (mail, received_bytes) = (Mutex::new(Mail::new()), AtomicU64::new(0));
    let receive = |from, _, frame: Vec<u8>| {
        let bytes = (frame.len() + size_of::<Letter>()) as u64;
        if received_bytes.fetch_add(bytes, Relaxed) % ASKING_BYTES + bytes >= ASKING_BYTES {
            budget.admit_more(assignment, ASKING_BYTES)?;
        }
        let (address, letter) = open(&frame).ok_or_else(Error::malformed_frame)?;
        mail.lock().entry(address).or_default().push((from, letter));
        Ok(())
    };
    let round = assignment.mesh.round(&receive);
    parallel_map(items, |(), item| {
        assignment.check()?;
        work(item, &|member, address, letter| round.send(member, 1, seal(address, &letter)))
    })?;
    round.finish()?;
    Ok(mail.into_inner())
}

fn seal(address: usize, letter: &Letter) -> Vec<u8> {
    let mut frame = Vec::new();
    [address, letter.reply_to].into_iter().for_each(|count| put_count(&mut frame, count as u64));
    letter.numbers.put(&mut frame);
    letter.strings.put(&mut frame);
    frame
}

fn open(mut frame: &[u8]) -> Option<(usize, Letter)> {
    let input = &mut frame;
    let (address, reply_to) = (take_count(input)? as usize, take_count(input)? as usize);
    Some((address, Letter { reply_to, numbers: Packed::take(input)?, strings: Strings::take(input)? }))
}
