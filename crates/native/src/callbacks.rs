//! What a library may ask of the engine during a call of `compute`.

use lockstep_program::host::{Change, Host};
use lockstep_program::{Edge, Messages, Program, PropertyOwner, Random};

use crate::Library;
use crate::abi::{self, Callbacks, Word};
use crate::record::Record;
use crate::shape::Shape;

/// A call, followed by what its callbacks work on. The library sees only the call.
#[repr(C)]
pub struct Frame<'a, 'm, S: Shape, P: Program> {
    pub call: abi::Call,
    pub host: &'a mut dyn Host<P>,
    pub index: usize,
    pub shape: &'a S,
    pub extras: Option<&'a mut Extras<'a, 'm, S, P>>,
}

/// For a program that has no combiner, reads its edges, has initial values or draws random numbers.
pub struct Extras<'a, 'm, S: Shape, P: Program> {
    pub edge: &'a dyn Fn(u64) -> Edge,
    /// Without a combiner, the messages after the one in the call.
    pub unread: Option<Messages<'m, P>>,
    /// The library is reading this message, which has a list.
    pub lent: Option<S::Unpacked>,
    pub initial: Option<Word>,
    pub random: Option<Random>,
}

/// The library passes each callback the call that it was given, and pointers to records of its own sizes.
impl<S: Shape, P: Program<Value = S::Value, Message = S::Message>> Frame<'_, '_, S, P> {
    pub const CALLBACKS: Callbacks = Callbacks {
        id: Self::id,
        next_message: Self::next_message,
        flush: Self::flush,
        send: Self::send,
        edge: Self::edge,
        request: Self::request,
        response: Self::response,
        initial: Self::initial,
        random: Self::random,
        in_degree: Self::in_degree,
        send_to_in_neighbours: Self::send_to_in_neighbours,
        properties: Self::properties,
        edge_properties: Self::edge_properties,
        in_edge: Self::in_edge,
        remove_edges: Self::remove_edges,
        add_edge: Self::add_edge,
        contract_with: Self::contract_with,
        remove: Self::remove,
        lend_message: Self::lend_message,
    };

    unsafe fn of<'c>(call: *mut abi::Call) -> &'c mut Self {
        // SAFETY: `compute` gave the library a frame with these callbacks, and waits for the library to return.
        unsafe { &mut *call.cast() }
    }

    unsafe fn read(&self, message: *const Word) -> S::Message {
        let manifest = Library::running().manifest();
        // SAFETY: the caller points to a message.
        self.shape.pack(Record::of(unsafe {
            S::Unpacked::words_at(message, manifest.message_words, &manifest.message)
        }))
    }

    unsafe extern "C-unwind" fn id(call: *mut abi::Call) -> u64 {
        // SAFETY: the library's promise above.
        let frame = unsafe { Self::of(call) };
        frame.host.id(frame.index)
    }

    unsafe extern "C-unwind" fn next_message(call: *mut abi::Call, out: *mut Word) -> u64 {
        // SAFETY: the library's promise above.
        unsafe {
            if std::mem::take(&mut (*call).has_message) != 0 {
                out.copy_from((*call).message, message_words());
                return 1;
            }
            let unread = Self::of(call).extras.as_mut().and_then(|extras| extras.unread.as_mut());
            let Some(message) = unread.and_then(Iterator::next) else { return 0 };
            out.copy_from(Self::of(call).shape.unpack(message).words().as_ptr(), message_words());
            1
        }
    }

    unsafe extern "C-unwind" fn lend_message(call: *mut abi::Call) -> *const Word {
        // SAFETY: the library's promise above.
        let Frame { call, shape, extras, .. } = unsafe { Self::of(call) };
        if std::mem::take(&mut call.has_message) != 0 {
            return call.message;
        }
        let extras = extras.as_mut().expect("messages with a list have no combiner");
        extras.lent = extras.unread.as_mut().and_then(Iterator::next).map(|message| shape.unpack(message));
        extras.lent.as_ref().map_or(std::ptr::null(), |message| message.words().as_ptr())
    }

    unsafe extern "C-unwind" fn flush(call: *mut abi::Call) {
        // SAFETY: the library's promise above.
        unsafe {
            let frame = Self::of(call);
            frame.host.send_to_neighbours(frame.index, frame.read(frame.call.outgoing));
            frame.call.sent = 0;
        }
    }

    unsafe extern "C-unwind" fn send(call: *mut abi::Call, to: u64, message: *const Word) {
        // SAFETY: the library's promise above.
        unsafe {
            let frame = Self::of(call);
            frame.host.send(to, frame.read(message));
        }
    }

    unsafe extern "C-unwind" fn edge(call: *mut abi::Call, nth: u64, out: *mut [Word; 2]) {
        // SAFETY: the library's promise above.
        unsafe {
            let extras = Self::of(call).extras.as_ref().expect("a program that reads its edges declares so");
            let edge = (extras.edge)(nth);
            out.write([edge.target, edge.weight.to_bits()]);
        }
    }

    unsafe extern "C-unwind" fn in_degree(call: *mut abi::Call) -> u64 {
        // SAFETY: the library's promise above.
        let frame = unsafe { Self::of(call) };
        frame.host.in_degree(frame.index)
    }

    unsafe extern "C-unwind" fn send_to_in_neighbours(call: *mut abi::Call, message: *const Word) {
        // SAFETY: the library's promise above.
        unsafe {
            let frame = Self::of(call);
            frame.host.send_to_in_neighbours(frame.index, frame.read(message));
        }
    }

    unsafe extern "C-unwind" fn in_edge(call: *mut abi::Call, nth: u64, out: *mut [Word; 2]) {
        // SAFETY: the library's promise above.
        unsafe { Self::edge(call, (*call).out_degree + nth, out) }
    }

    fn change(&mut self, change: Change) {
        self.host.change(self.index, change);
    }

    unsafe extern "C-unwind" fn remove_edges(call: *mut abi::Call, target: u64) {
        // SAFETY: the library's promise above.
        unsafe { Self::of(call) }.change(Change::RemoveEdges { target });
    }

    unsafe extern "C-unwind" fn add_edge(call: *mut abi::Call, target: u64, weight: Word) {
        // SAFETY: the library's promise above.
        unsafe { Self::of(call) }.change(Change::AddEdge { target, weight: f64::from_bits(weight) });
    }

    unsafe extern "C-unwind" fn contract_with(call: *mut abi::Call, other: u64) {
        // SAFETY: the library's promise above.
        unsafe { Self::of(call) }.change(Change::ContractWith(other));
    }

    unsafe extern "C-unwind" fn remove(call: *mut abi::Call) {
        // SAFETY: the library's promise above.
        unsafe { Self::of(call) }.change(Change::Remove);
    }

    unsafe fn write_row(call: *mut abi::Call, owner: PropertyOwner, nth: u64, out: *mut Word) -> bool {
        // SAFETY: the library's promise above.
        let (frame, mut is_found) = (unsafe { Self::of(call) }, false);
        frame.host.properties().with_row(owner, frame.index, nth, &mut |row| {
            // SAFETY: the row has the words that the library's manifest declares.
            unsafe { out.copy_from(row.as_ptr(), row.len()) };
            is_found = true;
        });
        is_found
    }

    unsafe extern "C-unwind" fn properties(call: *mut abi::Call, out: *mut Word) -> u64 {
        // SAFETY: the library's promise above.
        unsafe { Self::write_row(call, PropertyOwner::Vertex, 0, out) }.into()
    }

    unsafe extern "C-unwind" fn edge_properties(call: *mut abi::Call, nth: u64, out: *mut Word) {
        // SAFETY: the library's promise above.
        assert!(unsafe { Self::write_row(call, PropertyOwner::Edge, nth, out) }, "each edge has a row");
    }

    unsafe extern "C-unwind" fn request(call: *mut abi::Call, of: u64) {
        // SAFETY: the library's promise above.
        let frame = unsafe { Self::of(call) };
        frame.host.request(frame.index, of);
    }

    unsafe extern "C-unwind" fn response(call: *mut abi::Call) -> *const Word {
        // SAFETY: the library's promise above.
        let frame = unsafe { Self::of(call) };
        frame.host.response(frame.index).map_or(std::ptr::null(), |value| value.words().as_ptr())
    }

    unsafe extern "C-unwind" fn initial(call: *mut abi::Call, out: *mut Word) -> u64 {
        // SAFETY: the library's promise above.
        unsafe {
            let Some(word) = Self::of(call).extras.as_ref().and_then(|extras| extras.initial) else {
                return 0;
            };
            out.write(word);
            1
        }
    }

    unsafe extern "C-unwind" fn random(call: *mut abi::Call, seed: u64) -> u64 {
        // SAFETY: the library's promise above.
        let Frame { call, host, index, extras, .. } = unsafe { Self::of(call) };
        let extras = extras.as_mut().expect("a program that draws random numbers declares so");
        extras.random.get_or_insert_with(|| Random::new(seed, host.id(*index), call.superstep)).bits()
    }
}

fn message_words() -> usize {
    Library::running().manifest().message_words
}
