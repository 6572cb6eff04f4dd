//! The calls that one thread has gathered, and then the actions that Python has answered them with.
//!
//! `Call` and `Action` in `python/lockstep/calls.py` give their layout.

use std::collections::VecDeque;
use std::panic::{catch_unwind, resume_unwind};

use lockstep_engine::Caller;
use lockstep_program::host::{Call, Change, Superstep, take_working_memory};
use lockstep_program::{Datum, Edges, InEdges, Number, Program, PropertyOwner, Vertex, reserve_memory};

use super::aggregators::{Aggregators, EMPTY_LIST};
use super::carrier::{Carrier, take_word};
use super::marshal::{self, Token, take_datum};
use super::plain::{Plain, take_token};
use super::pool::{Interpreters, Setup};

/// Python is sent the calls so far once they have this many bytes.
const REQUEST_BYTES: usize = 1 << 20;
/// Python's objects take about so many times the bytes of their plain form, with that form in both processes.
const PYTHON_COPIES: usize = 8;

#[derive(Default)]
pub struct Batch {
    /// These calls have not been sent, and are for these vertices.
    calls: Vec<u8>,
    unsent: Vec<usize>,
    /// Python has answered for these vertices, with these actions, of which so many bytes have been carried out.
    answered: VecDeque<usize>,
    actions: Vec<u8>,
    acted_bytes: usize,
    aggregates: Vec<Plain>,
}

/// This is what a batch needs of an interpreted program.
pub trait Batched: Program<Value = Plain, Aggregator = Aggregators> {
    type Carrier: Carrier<Message = Self::Message>;

    fn carrier(&self) -> &Self::Carrier;
    fn setup(&self) -> &Setup;
    fn has_properties(&self) -> [bool; 2];
}

impl Batch {
    pub fn add<P: Batched>(
        &mut self,
        program: &P,
        call: Call<P>,
        mut messages: impl Iterator<Item = P::Message>,
    ) {
        let (setup, out) = (program.setup(), &mut self.calls);
        Token::Parts(5).put(out);
        Token::Int(setup.signedness.number(call.host.id(call.vertex))).put(out);
        out.extend_from_slice(call.value.or(&setup.zero));
        let mut granted_bytes = out.len() + REQUEST_BYTES;
        marshal::put_list(out, |out| {
            let mut count = 0;
            while let Some(message) = messages.next() {
                program.carrier().put(&message, out);
                count += 1;
                if out.len() > granted_bytes {
                    make_room(program.carrier(), out.len(), &mut messages);
                    granted_bytes = out.len() + REQUEST_BYTES;
                }
            }
            count
        });
        Token::Int(call.out_degree.into()).put(out);
        put_extras(program, &call, out);
        self.unsent.push(call.vertex);
        if self.calls.len() >= REQUEST_BYTES {
            self.send(call.superstep, call.vertex);
        }
    }

    /// Carries out what Python's call for this vertex has done.
    pub fn conclude<P: Batched>(&mut self, program: &P, vertex: &mut Vertex<P>) {
        let Call { superstep, vertex: index, .. } = Call::of(vertex);
        if !self.unsent.is_empty() {
            self.send(superstep, index);
        }
        if self.answered.pop_front_if(|next| *next == index).is_none() {
            return vertex.vote_to_halt();
        }
        self.aggregates.drain(..).for_each(|aggregate| vertex.aggregate(aggregate));
        let input = &mut &self.actions[self.acted_bytes..];
        while act(program.carrier(), vertex, input) {}
        if take_token(input) == Token::Bool(true) {
            vertex.vote_to_halt();
        }
        let value = take_datum(input).expect("Python writes whole data");
        if value != vertex.value.or(&program.setup().zero) {
            reserve_memory((value.len() + Plain::OVERHEAD_BYTES).saturating_sub(vertex.value.heap_bytes()));
            *vertex.value = Plain::new(value);
        }
        self.acted_bytes = self.actions.len() - input.len();
    }

    /// The thread has come to the vertex `current`.
    fn send<P: Batched>(&mut self, superstep: &Superstep<P>, current: usize) {
        let mut head = Vec::new();
        [superstep.number, superstep.vertex_count]
            .iter()
            .for_each(|&it| Token::Int(it.into()).put(&mut head));
        head.extend_from_slice(superstep.aggregated.or(EMPTY_LIST));
        Token::Parts(self.unsent.len()).put(&mut head);
        let follow = |nth: usize| Caller::attend(self.unsent.get(nth).copied().unwrap_or(usize::MAX));
        let reply = Interpreters::running().ask("compute", 4, &[&head, &self.calls], &follow);
        Caller::attend(current);
        // The reply is a tuple of the aggregate and the list of actions.
        let input = &mut &reply[..];
        take_token(input);
        self.aggregates.push(Aggregators::read(take_datum(input).expect("Python writes whole data")));
        take_token(input);
        take_working_memory(self.actions.len(), input.len(), || self.actions.extend_from_slice(input));
        self.answered.extend(self.unsent.drain(..));
        self.calls.clear();
    }
}

/// Asks for the memory that Python needs for so many `bytes` of calls. A refusal is for the `unread` messages too, since only
/// the whole need of a call tells whether any worker could make it.
fn make_room<C: Carrier>(carrier: &C, bytes: usize, unread: impl Iterator<Item = C::Message>) {
    let ask = |bytes| take_working_memory(0, PYTHON_COPIES * bytes, || ());
    let Err(refusal) = catch_unwind(|| ask(bytes)) else { return };
    let mut plain = Vec::new();
    let bytes_of = |message| {
        plain.clear();
        carrier.put(&message, &mut plain);
        plain.len()
    };
    ask(bytes + unread.map(bytes_of).sum::<usize>());
    resume_unwind(refusal)
}

/// Carries out the next action, and returns whether the call goes on.
fn act<P: Program>(
    carrier: &impl Carrier<Message = P::Message>,
    vertex: &mut Vertex<P>,
    input: &mut &[u8],
) -> bool {
    let action = take_word(input);
    if action == 1 {
        vertex.send_to_neighbours(carrier.take(input));
        return true;
    }
    let Call { host, vertex, .. } = Call::of(vertex);
    match action {
        0 => return false,
        2 => host.send_to_in_neighbours(vertex, carrier.take(input)),
        3 => host.send(take_word(input), carrier.take(input)),
        4 => host.request(vertex, take_word(input)),
        5 => host.change(vertex, Change::RemoveEdges { target: take_word(input) }),
        6 => {
            let (target, weight) = (take_word(input), f64::from_bits(take_word(input)));
            host.change(vertex, Change::AddEdge { target, weight })
        }
        7 => host.change(vertex, Change::ContractWith(take_word(input))),
        8 => host.change(vertex, Change::Remove),
        _ => panic!("Python has asked for the action {action}"),
    }
    true
}

fn put_extras<P: Batched>(program: &P, call: &Call<P>, out: &mut Vec<u8>) {
    let (declared, host, vertex) = (program.declarations(), &*call.host, call.vertex);
    let reads_initial = program.setup().has_initial_values && call.superstep.number == 0;
    let reads_properties = program.has_properties().contains(&true) && host.has_properties();
    let (lists_edges, counts_in_edges) =
        (declared.edges == Edges::Own, declared.in_edges != InEdges::Ignored);
    if !(lists_edges || counts_in_edges || reads_properties || reads_initial || declared.requests) {
        return Token::None.put(out);
    }
    let put_words = |words: Option<[Vec<u64>; 2]>, out: &mut Vec<u8>| {
        words.as_ref().map_or(Token::None, |_| Token::Parts(2)).put(out);
        words.iter().flatten().for_each(|words| Token::Bytes(bytemuck::cast_slice(words)).put(out));
    };
    let edges = |numbers: std::ops::Range<u64>| {
        let (ends, weights) = numbers.map(call.edge).map(|edge| (edge.target, edge.weight.to_bits())).unzip();
        [ends, weights]
    };
    let rows = |owner: PropertyOwner, count: u64| {
        let mut words = Vec::new();
        for nth in (0..count).filter(|_| program.has_properties()[owner as usize]) {
            host.properties().with_row(owner, vertex, nth, &mut |row| words.extend_from_slice(row));
        }
        words
    };
    let (out_degree, in_degree) = (call.out_degree, if counts_in_edges { host.in_degree(vertex) } else { 0 });
    Token::Parts(6).put(out);
    put_words(lists_edges.then(|| edges(0..out_degree)), out);
    Token::Int(in_degree.into()).put(out);
    put_words(declared.in_edges.are_listed().then(|| edges(out_degree..out_degree + in_degree)), out);
    put_words(
        reads_properties.then(|| [rows(PropertyOwner::Vertex, 1), rows(PropertyOwner::Edge, out_degree)]),
        out,
    );
    match reads_initial.then(|| host.given(vertex).initial).flatten() {
        None => Token::None,
        Some(Number::F64(number)) => Token::Float(number),
        Some(Number::I64(number)) => Token::Int(number.into()),
        Some(Number::U64(number)) => Token::Int(number.into()),
    }
    .put(out);
    let response = declared.requests.then(|| host.response(vertex)).flatten();
    response.map_or(Token::None, |_| Token::Parts(1)).put(out);
    out.extend_from_slice(response.map_or(&[], |value| value.or(&program.setup().zero)));
}
