//! The running library as a [`Program`], with values of `V` words and messages of `M`.
//!
//! Invariant, on which every call into the library rests: its values fit `V` words and its messages `M`
//! (`shapes.rs` sees to that), and the parameters are the words of those that it declared.

use lockstep_program::host::{Call, Host};
use lockstep_program::{
    Declarations, Delivery, Edge, Messages, Parameters, Program, Vertex, VertexId, Weights,
};

use crate::Library;
use crate::abi::{self, Callbacks, Word};
use crate::parameters::Arguments;
use crate::shapes::Shape;
use crate::words::{Aggregators, Words};

pub struct Native<S, const V: usize, const M: usize> {
    library: &'static Library,
    shape: S,
    arguments: Arguments,
    declarations: Declarations,
    no_message: Words<M>,
}

impl<S: Shape<M>, const V: usize, const M: usize> Program for Native<S, V, M> {
    type Value = Words<V>;
    type Message = S::Message;
    type Combiner = S::Combiner;
    type Aggregator = Aggregators;

    const WEIGHTS: Weights = Weights::Any;
    const DELIVERY: Delivery = S::DELIVERY;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let library = Library::running();
        let manifest = &library.manifest;
        assert!(manifest.value.len() <= V && manifest.message.len() <= M);
        let mut declarations = manifest.declarations();
        if S::DELIVERY == Delivery::NextSuperstep {
            declarations.delivery = Delivery::NextSuperstep;
        }
        Ok(Native {
            library,
            shape: S::of(manifest),
            arguments: library.arguments(parameters)?,
            declarations,
            no_message: Words::padded(&manifest.message_identity),
        })
    }

    #[inline]
    fn declarations(&self) -> Declarations {
        self.declarations
    }

    #[inline(always)]
    fn compute(&self, vertex: &mut Vertex<Self>, mut messages: Messages<Self>) {
        let (first, rest) = match self.declarations.combines {
            true => (messages.combined_if_any(), None),
            false => (messages.next(), Some(messages)),
        };
        let message = first.map_or(self.no_message, |message| self.shape.unpack(message));
        let mut outgoing = Words::default();
        let Call { superstep, host, vertex: index, out_degree, edge, value, aggregate } = Call::of(vertex);
        let mut context = Context { shape: &self.shape, host, index, edge, first, rest };
        let mut call = abi::Call {
            superstep: superstep.number,
            vertex_count: superstep.vertex_count,
            out_degree,
            parameters: self.parameters(),
            aggregated: superstep.aggregated.0.as_ptr(),
            aggregate: aggregate.0.as_mut_ptr(),
            value: value.0.as_mut_ptr(),
            message: message.0.as_ptr(),
            outgoing: outgoing.0.as_mut_ptr(),
            has_message: first.is_some().into(),
            sent: 0,
            halted: 0,
            callbacks: &Context::<S, V, M>::CALLBACKS,
            host: (&raw mut context).cast(),
        };
        // SAFETY: the module's invariant. All that the call points to outlives it, and is not touched meanwhile.
        unsafe { (self.library.compute)(&mut call) }.unwind();
        if call.sent != 0 {
            vertex.send_to_neighbours(self.shape.pack(outgoing));
        }
        if call.halted != 0 {
            vertex.vote_to_halt();
        }
    }

    #[inline]
    fn along_edge(&self, message: S::Message, weight: f64) -> S::Message {
        let Some(along_edge) = self.library.along_edge else { return message };
        let mut message = self.shape.unpack(message);
        // SAFETY: the module's invariant.
        unsafe { along_edge(self.parameters(), message.0.as_mut_ptr(), weight) }.unwind();
        self.shape.pack(message)
    }

    #[inline]
    fn priority(&self, message: &S::Message) -> f64 {
        let (message, mut answer) = (self.shape.unpack(*message), 0.0);
        if let Some(priority) = self.library.priority {
            // SAFETY: the module's invariant.
            unsafe { priority(self.parameters(), message.0.as_ptr(), &mut answer) }.unwind();
        }
        answer
    }

    #[inline]
    fn is_superseded(&self, message: &S::Message, value: &Words<V>) -> bool {
        let (message, mut answer) = (self.shape.unpack(*message), 0);
        if let Some(is_superseded) = self.library.is_superseded {
            // SAFETY: the module's invariant.
            unsafe { is_superseded(self.parameters(), message.0.as_ptr(), value.0.as_ptr(), &mut answer) }
                .unwind();
        }
        answer != 0
    }

    fn required_vertices(&self) -> Vec<VertexId> {
        self.arguments.vertices()
    }
}

impl<S, const V: usize, const M: usize> Native<S, V, M> {
    #[inline]
    fn parameters(&self) -> *const Word {
        self.arguments.words.as_ptr()
    }
}

/// What the callbacks of one call work on.
struct Context<'a, 'm, S: Shape<M>, const V: usize, const M: usize> {
    shape: &'a S,
    host: &'a mut dyn Host<Native<S, V, M>>,
    index: usize,
    edge: &'a dyn Fn(u64) -> Edge,
    /// Taken off the messages to see whether there are any.
    first: Option<S::Message>,
    rest: Option<Messages<'m, Native<S, V, M>>>,
}

/// The library passes each callback the call that it was given, and pointers to records of its own sizes.
impl<S: Shape<M>, const V: usize, const M: usize> Context<'_, '_, S, V, M> {
    const CALLBACKS: Callbacks = Callbacks {
        id: Self::id,
        next_message: Self::next_message,
        flush: Self::flush,
        send: Self::send,
        edge: Self::edge,
    };

    unsafe fn of<'c>(call: *mut abi::Call) -> &'c mut Self {
        // SAFETY: `compute` put one there, with these callbacks, and waits for the library to return.
        unsafe { &mut *(*call).host.cast() }
    }

    unsafe fn read(&self, message: *const Word) -> S::Message {
        // SAFETY: the caller points to a message.
        self.shape.pack(Words::padded(unsafe { std::slice::from_raw_parts(message, message_words()) }))
    }

    unsafe extern "C" fn id(call: *mut abi::Call) -> u64 {
        // SAFETY: the library's promise above.
        let context = unsafe { Self::of(call) };
        context.host.id(context.index)
    }

    unsafe extern "C" fn next_message(call: *mut abi::Call, out: *mut Word) -> u64 {
        // SAFETY: the library's promise above.
        let context = unsafe { Self::of(call) };
        let Some(message) = context.first.take().or_else(|| context.rest.as_mut()?.next()) else { return 0 };
        // SAFETY: likewise.
        unsafe { out.copy_from_nonoverlapping(context.shape.unpack(message).0.as_ptr(), message_words()) };
        1
    }

    unsafe extern "C" fn flush(call: *mut abi::Call) {
        // SAFETY: the library's promise above.
        unsafe {
            let context = Self::of(call);
            context.host.send_to_neighbours(context.index, context.read((*call).outgoing));
            (*call).sent = 0;
        }
    }

    unsafe extern "C" fn send(call: *mut abi::Call, to: u64, message: *const Word) {
        // SAFETY: the library's promise above.
        unsafe {
            let context = Self::of(call);
            context.host.send(to, context.read(message));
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
}

fn message_words() -> usize {
    Library::running().manifest.message.len()
}
