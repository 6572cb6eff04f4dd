//! The running library as a [`Program`].
//!
//! Invariant, on which every call into the library rests: its data fit the records of the shape
//! (`shapes.rs` sees to that), and the parameters are the words of those that it declared.

use lockstep_program::host::Call;
use lockstep_program::{
    Datum, Declarations, Delivery, Edges, Master, Messages, ParallelEdges, Parameters, Precision, Program,
    Properties, Vertex, VertexId, Weights, fail, reserve_memory,
};

use crate::Library;
use crate::abi::{self, Word};
use crate::callbacks::{Extras, Frame};
use crate::manifest::Field;
use crate::parameters::Arguments;
use crate::record::Record;
use crate::shape::Shape;
use crate::words::Aggregators;

/// A value counts as a row of the output for each so many of its words, so that long lists are written few at a time.
const ROW_WORDS: usize = 32;

pub struct Native<S: Shape> {
    library: &'static Library,
    shape: S,
    arguments: Arguments,
    declarations: Declarations,
    no_message: S::Unpacked,
    needs_extras: bool,
    value_has_list: bool,
    message_has_list: bool,
}

impl<S: Shape> Program for Native<S> {
    type Value = S::Value;
    type Message = S::Message;
    type Combiner = S::Combiner;
    type Aggregator = Aggregators<S::Aggregate>;

    const WEIGHTS: Weights = Weights::Any;
    const DELIVERY: Delivery = S::DELIVERY;
    const CHANGES_GRAPH: bool = true;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let library = Library::running();
        let arguments = library.arguments(parameters)?;
        let manifest = library.manifest();
        let mut declarations = manifest.declared.declarations();
        if S::DELIVERY == Delivery::NextSuperstep {
            declarations.delivery = Delivery::NextSuperstep;
        }
        let zeros = &vec![0; manifest.message_words];
        Ok(Native {
            needs_extras: !declarations.combines
                || declarations.edges == Edges::Own
                || declarations.in_edges.are_listed()
                || arguments.has_initial_values
                || manifest.random,
            value_has_list: Field::list_of(&manifest.value).is_some(),
            message_has_list: Field::list_of(&manifest.message).is_some(),
            library,
            shape: S::of(manifest),
            arguments,
            declarations,
            no_message: Record::of(if manifest.declared.combiner.is_some() {
                &manifest.message_identity
            } else {
                zeros
            }),
        })
    }

    #[inline]
    fn declarations(&self) -> Declarations {
        self.declarations
    }

    #[inline(always)]
    fn compute(&self, vertex: &mut Vertex<Self>, mut messages: Messages<Self>) {
        let Call { superstep, host, vertex: index, out_degree, edge, value, aggregate } = Call::of(vertex);
        // Filling the frame is much of what a call costs, so the usual program has a null pointer for its extras.
        let mut stored;
        let (first, extras) = if self.needs_extras {
            let reads_initial = self.arguments.has_initial_values && superstep.number == 0;
            let initial = reads_initial.then(|| host.given(index).initial).flatten();
            let (first, unread) = match self.declarations.combines {
                true => (messages.combined_if_any(), None),
                false => (messages.next(), Some(messages)),
            };
            stored = Extras {
                edge,
                unread,
                lent: None,
                initial: initial.map(|number| self.as_first_field(number)),
                random: None,
            };
            (first, Some(&mut stored))
        } else {
            (messages.combined_if_any(), None)
        };
        let has_message = first.is_some().into();
        let message = first.map_or_else(|| self.no_message.clone(), |message| self.shape.unpack(message));
        let mut outgoing = S::Unpacked::default();
        let value_has_list = S::Value::MAY_HAVE_LIST && self.value_has_list;
        let message_has_list = S::Unpacked::MAY_HAVE_LIST && self.message_has_list;
        let call = abi::Call {
            superstep: superstep.number,
            vertex_count: superstep.vertex_count,
            out_degree,
            parameters: self.parameters(),
            aggregated: superstep.aggregated.words().as_ptr(),
            aggregate: aggregate.words_mut().as_mut_ptr(),
            value: if value_has_list {
                value.words().as_ptr().cast_mut()
            } else {
                value.words_mut().as_mut_ptr()
            },
            message: message.words().as_ptr(),
            outgoing: if message_has_list { std::ptr::null_mut() } else { outgoing.words_mut().as_mut_ptr() },
            has_message,
            sent: 0,
            halted: 0,
            callbacks: &Frame::<S, Self>::CALLBACKS,
        };
        let mut frame = Frame { call, host, index, shape: &self.shape, extras };
        self.library.call(|| {
            // SAFETY: the module's invariant. All that the call points to outlives it, and is not touched meanwhile.
            unsafe { (self.library.compute)((&raw mut frame).cast()) }.unwind();
            if value_has_list && frame.call.value.cast_const() != value.words().as_ptr() {
                // SAFETY: the library has written a value there, and its arena lasts until this closure returns.
                unsafe { self.replace(value, frame.call.value) };
            }
        });
        let abi::Call { sent, halted, .. } = frame.call;
        if sent != 0 {
            vertex.send_to_neighbours(self.shape.pack(outgoing));
        }
        if halted != 0 {
            vertex.vote_to_halt();
        }
    }

    fn master(&self, master: &mut Master<Self>) {
        let Some(step) = self.library.master else { return };
        let (superstep, vertex_count, mut ends) = (master.superstep(), master.vertex_count(), 0);
        let aggregated = master.aggregated.words_mut().as_mut_ptr();
        // SAFETY: the module's invariant.
        self.library
            .call(|| unsafe { step(self.parameters(), superstep, vertex_count, aggregated, &mut ends) })
            .unwind();
        if ends != 0 {
            master.end_job();
        }
    }

    fn parallel_edges(&self) -> ParallelEdges {
        self.library.manifest().declared.parallel_edges
    }

    fn expand(&self, own: &mut S::Value, of_group: &S::Value) {
        let Some(expand) = self.library.expand else { return own.clone_from(of_group) };
        let (own, of_group) = (own.words_mut().as_mut_ptr(), of_group.words().as_ptr());
        // SAFETY: the module's invariant.
        self.library.call(|| unsafe { expand(self.parameters(), own, of_group) }).unwind();
    }

    fn drops_unknown_ids(&self) -> bool {
        self.library.manifest().declared.drops_unknown_ids
    }

    #[inline]
    fn along_edge(&self, message: S::Message, weight: f64) -> S::Message {
        let Some(along_edge) = self.library.along_edge else { return message };
        let mut message = self.shape.unpack(message);
        // SAFETY: the module's invariant.
        self.library
            .call(|| unsafe { along_edge(self.parameters(), message.words_mut().as_mut_ptr(), weight) })
            .unwind();
        self.shape.pack(message)
    }

    #[inline]
    fn priority(&self, message: &S::Message) -> f64 {
        let (message, mut answer) = (self.shape.unpack(message.clone()), 0.0);
        if let Some(priority) = self.library.priority {
            // SAFETY: the module's invariant.
            self.library
                .call(|| unsafe { priority(self.parameters(), message.words().as_ptr(), &mut answer) })
                .unwind();
        }
        answer
    }

    #[inline]
    fn is_superseded(&self, message: &S::Message, value: &S::Value) -> bool {
        let (message, mut answer) = (self.shape.unpack(message.clone()), 0);
        if let Some(is_superseded) = self.library.is_superseded {
            // SAFETY: the module's invariant.
            self.library
                .call(|| unsafe {
                    is_superseded(
                        self.parameters(),
                        message.words().as_ptr(),
                        value.words().as_ptr(),
                        &mut answer,
                    )
                })
                .unwind();
        }
        answer != 0
    }

    fn heap_bytes(&self) -> (usize, usize) {
        let manifest = self.library.manifest();
        (S::Value::heap_bytes_for(manifest.value_words), S::Unpacked::heap_bytes_for(manifest.message_words))
    }

    fn growth(&self, _: &S::Aggregate, _: u64, held_bytes: u64) -> Option<u64> {
        self.value_has_list.then_some(held_bytes.max(1))
    }

    fn most_rows(&self, value: &S::Value, _: &S::Aggregate) -> usize {
        if self.value_has_list { 1 + value.words().len() / ROW_WORDS } else { 1 }
    }

    fn properties(&self) -> Properties {
        self.library.manifest().declared.properties()
    }

    fn id_columns(&self) -> Vec<&'static str> {
        Field::names_of_ids(&self.library.manifest().value)
    }

    fn aggregator_names(&self) -> Vec<&'static str> {
        self.library.manifest().aggregate.iter().map(|field| field.name.as_str()).collect()
    }

    fn id_aggregators(&self) -> Vec<&'static str> {
        Field::names_of_ids(&self.library.manifest().aggregate)
    }

    fn precision(&self) -> Precision {
        match self.arguments.relative_error {
            0.0 => Precision::Exact,
            // The other fields of a record need not keep the promise that rounding rests on.
            _ if self.value_has_list || self.library.manifest().value_words > 1 => Precision::Exact,
            relative_error => Precision::NonNegative { relative_error },
        }
    }

    fn teleport(&self) -> f64 {
        self.arguments.teleport
    }

    fn lumps_sinks_until(&self) -> u64 {
        self.arguments.lumps_sinks_until.max(0) as u64
    }

    fn required_vertices(&self) -> Vec<VertexId> {
        self.arguments.vertices()
    }
}

impl<S: Shape> Native<S> {
    /// # Safety
    ///
    /// `new` points to a value with a list.
    unsafe fn replace(&self, value: &mut S::Value, new: *const Word) {
        let manifest = self.library.manifest();
        // SAFETY: the caller's promise.
        let words = unsafe { S::Value::words_at(new, manifest.value_words, &manifest.value) };
        if words != value.words() {
            reserve_memory(S::Value::heap_bytes_for(words.len()).saturating_sub(value.heap_bytes()));
            *value = Record::of(words);
        }
    }

    /// A number of the wrong kind fails the job.
    #[inline(never)]
    fn as_first_field(&self, initial: lockstep_program::Number) -> Word {
        let word = self.library.manifest().value[0].number.kind().word_of(initial);
        word.unwrap_or_else(|why| fail(format!("its initial value {why}")))
    }

    #[inline]
    fn parameters(&self) -> *const Word {
        self.arguments.words.as_ptr()
    }
}
