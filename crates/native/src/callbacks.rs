//! What a library may ask of the engine during a call of `compute`.

use lockstep_program::host::Host;
use lockstep_program::{Edge, Messages};

use crate::Library;
use crate::abi::{self, Callbacks, Word};
use crate::program::Native;
use crate::shapes::Shape;
use crate::words::Words;

/// What the callbacks of one call work on.
pub struct Context<'a, 'm, S: Shape<M>, const V: usize, const M: usize> {
    pub host: &'a mut dyn Host<Native<S, V, M>>,
    pub index: usize,
    pub edge: &'a dyn Fn(u64) -> Edge,
    /// Without a combiner, the messages after the one in the call.
    pub unread: Option<&'a mut Messages<'m, Native<S, V, M>>>,
    pub initial: Option<&'a Word>,
}

/// The library passes each callback the call that it was given, and pointers to records of its own sizes.
impl<S: Shape<M>, const V: usize, const M: usize> Context<'_, '_, S, V, M> {
    pub const CALLBACKS: Callbacks = Callbacks {
        id: Self::id,
        next_message: Self::next_message,
        flush: Self::flush,
        send: Self::send,
        edge: Self::edge,
        request: Self::request,
        response: Self::response,
        initial: Self::initial,
    };

    unsafe fn of<'c>(call: *mut abi::Call) -> &'c mut Self {
        // SAFETY: `compute` put one there, with these callbacks, and waits for the library to return.
        unsafe { &mut *(*call).host.cast() }
    }

    fn shape() -> S {
        S::of(&Library::running().manifest)
    }

    unsafe fn read(message: *const Word) -> S::Message {
        // SAFETY: the caller points to a message.
        Self::shape().pack(Words::padded(unsafe { std::slice::from_raw_parts(message, message_words()) }))
    }

    unsafe extern "C" fn id(call: *mut abi::Call) -> u64 {
        // SAFETY: the library's promise above.
        let context = unsafe { Self::of(call) };
        context.host.id(context.index)
    }

    unsafe extern "C" fn next_message(call: *mut abi::Call, out: *mut Word) -> u64 {
        // SAFETY: the library's promise above.
        unsafe {
            if std::mem::take(&mut (*call).has_message) != 0 {
                out.copy_from((*call).message, message_words());
                return 1;
            }
            let Some(message) = Self::of(call).unread.as_mut().and_then(Iterator::next) else { return 0 };
            out.copy_from(Self::shape().unpack(message).0.as_ptr(), message_words());
            1
        }
    }

    unsafe extern "C" fn flush(call: *mut abi::Call) {
        // SAFETY: the library's promise above.
        unsafe {
            let context = Self::of(call);
            context.host.send_to_neighbours(context.index, Self::read((*call).outgoing));
            (*call).sent = 0;
        }
    }

    unsafe extern "C" fn send(call: *mut abi::Call, to: u64, message: *const Word) {
        // SAFETY: the library's promise above.
        unsafe {
            let context = Self::of(call);
            context.host.send(to, Self::read(message));
        }
    }

    unsafe extern "C" fn edge(call: *mut abi::Call, nth: u64, out: *mut [Word; 2]) {
        // SAFETY: the library's promise above.
        unsafe {
            let context = Self::of(call);
            let edge = (context.edge)(nth);
            out.write([edge.target, edge.weight.to_bits()]);
        }
    }

    unsafe extern "C" fn request(call: *mut abi::Call, of: u64) {
        // SAFETY: the library's promise above.
        let context = unsafe { Self::of(call) };
        context.host.request(context.index, of);
    }

    unsafe extern "C" fn response(call: *mut abi::Call) -> *const Word {
        // SAFETY: the library's promise above.
        let context = unsafe { Self::of(call) };
        context.host.response(context.index).map_or(std::ptr::null(), |value| value.0.as_ptr())
    }

    unsafe extern "C" fn initial(call: *mut abi::Call, out: *mut Word) -> u64 {
        // SAFETY: the library's promise above.
        unsafe { Self::of(call).initial.map(|&word| out.write(word)).is_some().into() }
    }
}

fn message_words() -> usize {
    Library::running().manifest.message.len()
}
