//! The memory of a library's lists, sets, dictionaries and arrays. None outlives the call into the library that made
//! it, so each such call has a bump allocator, which is emptied when it returns. Calls nest: `compute` may send a
//! message, for which the engine calls the combiner.

use std::cell::RefCell;

use bumpalo::Bump;
use lockstep_program::host::take_working_memory;

use crate::abi::Word;

/// An allocator keeps no more than this for its next call. A call asks its worker for whatever it takes beyond that.
const MOST_KEPT_BYTES: usize = 1 << 20;

#[derive(Default)]
struct Arenas {
    /// The first `depth` are of the calls that are under way.
    stack: Vec<Bump>,
    depth: usize,
}

thread_local! {
    static ARENAS: RefCell<Arenas> = RefCell::default();
}

/// Returns so many zeros, which last until the innermost [`scope`] ends. They are aligned as a program's integers of 128
/// bits are, since LLVM assumes that of a field even where the record around it was said to be aligned less.
pub extern "C-unwind" fn allocate(words: u64) -> *mut Word {
    let pairs = words.div_ceil(2) as usize;
    ARENAS.with_borrow(|it| {
        let (arena, bytes) = (&it.stack[it.depth - 1], pairs * size_of::<u128>());
        let fill = || arena.alloc_slice_fill_copy(pairs, 0u128).as_mut_ptr().cast();
        match arena.allocated_bytes() {
            held_bytes if held_bytes + bytes <= MOST_KEPT_BYTES => fill(),
            held_bytes => take_working_memory(held_bytes - arena.chunk_capacity(), bytes, fill),
        }
    })
}

/// Begins the scope of one call into the library, which ends when the result is dropped.
pub fn scope() -> Scope {
    ARENAS.with_borrow_mut(|Arenas { stack, depth }| {
        *depth += 1;
        stack.resize_with(stack.len().max(*depth), Bump::new);
    });
    Scope(())
}

pub struct Scope(());

impl Drop for Scope {
    fn drop(&mut self) {
        ARENAS.with_borrow_mut(|Arenas { stack, depth }| {
            *depth -= 1;
            let arena = &mut stack[*depth];
            if arena.allocated_bytes() > MOST_KEPT_BYTES { *arena = Bump::new() } else { arena.reset() }
        });
    }
}
