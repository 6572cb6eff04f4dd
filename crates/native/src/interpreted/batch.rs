//! The calls that one thread has gathered, and then the actions that Python has answered them with.
//!
//! `Call` and `Action` in `python/lockstep/calls.py` give their layout.

use std::collections::VecDeque;
use std::ops::Range;
use std::panic::{catch_unwind, resume_unwind};

use lockstep_engine::Caller;
use lockstep_program::host::{Call, Change, Superstep, take_working_memory};
use lockstep_program::{Datum, Edges, InEdges, Number, Program, PropertyOwner, Vertex, fail, reserve_memory};

use super::aggregators::{Aggregators, EMPTY_LIST};
use super::carrier::{Carrier, take_word};
use super::ids::{Ids, named};
use super::marshal::{self, Token, take_datum};
use super::plain::{Plain, take_token};
use super::pool::{Interpreters, Setup};
use super::process::Order;

/// A batch is full once its calls have this many bytes. Python ends its reply at much the same size, and is then sent the rest again.
const REQUEST_BYTES: usize = 1 << 20;
/// Python's objects take about so many times the bytes of their plain form, with that form in both processes.
const PYTHON_COPIES: usize = 8;
/// A message to all neighbours stays in memory for the whole superstep. One that has more than this for each of them goes along each
/// edge instead, since those messages can spill.
const MOST_HELD_BYTES_AN_EDGE: usize = 1 << 10;

#[derive(Default)]
pub struct Batch {
    /// It has these only between its calls, so that no thread keeps an attempt's strings once a batch has ended or failed.
    ids: Option<Ids>,
    calls: Vec<u8>,
    /// These are the vertices of the calls that have not been concluded, each with its bytes.
    waiting: VecDeque<(usize, Range<usize>)>,
    /// Python's reply has the actions of so many of those, from this byte on.
    answered: usize,
    reply: Vec<u8>,
    acted_bytes: usize,
}

/// This is what a batch needs of an interpreted program.
pub trait Batched: Program<Value = Plain, Aggregator = Aggregators> {
    type Carrier: Carrier<Message = Self::Message>;

    fn carrier(&self) -> &Self::Carrier;
    fn setup(&self) -> &Setup;
    fn has_properties(&self) -> [bool; 2];
}

impl Batch {
    pub fn begin(ids: Ids) -> Batch {
        Batch { ids: Some(ids), ..Batch::default() }
    }

    pub fn is_full(&self) -> bool {
        self.calls.len() >= REQUEST_BYTES
    }

    pub fn add<P: Batched>(
        &mut self,
        program: &P,
        call: Call<P>,
        mut messages: impl Iterator<Item = P::Message>,
    ) {
        let ids = self.ids.take().expect("the batch has begun");
        let (start, id, out) = (self.calls.len(), call.host.id(call.vertex), &mut self.calls);
        let put_message = |message: &P::Message, out: &mut Vec<u8>| program.carrier().put(message, &ids, out);
        Token::Parts(5).put(out);
        // Random numbers start from the engine's number, as they do in a compiled program.
        if ids.kind.is_string() {
            [Token::Parts(2), Token::Int(id.into())].iter().for_each(|it| it.put(out));
        }
        ids.put(id, out);
        out.extend_from_slice(call.value.or(&program.setup().zero));
        let mut granted_bytes = out.len() + REQUEST_BYTES;
        marshal::put_list(out, |out| {
            let mut count = 0;
            while let Some(message) = messages.next() {
                put_message(&message, out);
                count += 1;
                if out.len() > granted_bytes {
                    make_room(put_message, out.len(), &mut messages);
                    granted_bytes = out.len() + REQUEST_BYTES;
                }
            }
            count
        });
        Token::Int(call.out_degree.into()).put(out);
        put_extras(program, &call, &ids, out);
        self.ids = Some(ids);
        self.waiting.push_back((call.vertex, start..self.calls.len()));
    }

    /// Carries out what Python's call for this vertex has done.
    pub fn conclude<P: Batched>(&mut self, program: &P, vertex: &mut Vertex<P>) {
        let Call { superstep, vertex: index, .. } = Call::of(vertex);
        if self.waiting.front().is_none_or(|next| next.0 != index) {
            return vertex.vote_to_halt();
        }
        let ids = self.ids.take().expect("the batch has begun");
        if self.answered == 0 {
            let aggregate = self.send(superstep, &ids);
            vertex.aggregate(aggregate);
        }
        let input = &mut &self.reply[self.acted_bytes..];
        while act(program, &ids, vertex, input) {}
        if take_token(input) == Token::Bool(true) {
            vertex.vote_to_halt();
        }
        let value = take_datum(input).expect("Python writes whole data");
        if value != vertex.value.or(&program.setup().zero) {
            reserve_memory((value.len() + Plain::OVERHEAD_BYTES).saturating_sub(vertex.value.heap_bytes()));
            *vertex.value = Plain::new(value);
        }
        (self.answered, self.acted_bytes) = (self.answered - 1, self.reply.len() - input.len());
        self.waiting.pop_front();
        match self.waiting.is_empty() {
            true => *self = Batch::default(),
            false => self.ids = Some(ids),
        }
    }

    /// Has Python make some of the calls that wait, and returns their aggregate. A large call goes by itself, and so only once.
    fn send<P: Batched>(&mut self, superstep: &Superstep<P>, ids: &Ids) -> Plain {
        let (current, Range { start, .. }) = self.waiting[0];
        let count = self.waiting.partition_point(|(_, bytes)| bytes.end <= start + 2 * REQUEST_BYTES).max(1);
        let mut head = Vec::new();
        [superstep.number, superstep.vertex_count]
            .iter()
            .for_each(|&it| Token::Int(it.into()).put(&mut head));
        head.extend_from_slice(superstep.aggregated.or(EMPTY_LIST));
        Token::Parts(count).put(&mut head);
        let follow = |nth: usize| {
            Caller::attend(self.waiting.get(nth).map_or(usize::MAX, |call| call.0));
            if ids.context.check().is_ok() { Order::Wait } else { Order::EndBatch }
        };
        ids.check_attempt();
        self.reply = Vec::new();
        let calls = &self.calls[start..self.waiting[count - 1].1.end];
        self.reply = Interpreters::running().ask_following("compute", 4, &[&head, calls], &follow);
        Caller::attend(current);
        // The messages are copied from the reply. It is a tuple of the aggregate, the number of calls, and the bytes of their actions.
        take_working_memory(self.reply.len(), self.reply.len(), || ());
        let input = &mut &self.reply[..];
        take_token(input);
        let aggregate = Aggregators::read(take_datum(input).expect("Python writes whole data"));
        self.answered = take_word(input) as usize;
        let Token::Bytes(actions) = take_token(input) else { panic!("Python's reply has no actions") };
        self.acted_bytes = self.reply.len() - actions.len();
        aggregate
    }
}

/// Asks for the memory that Python needs for so many `bytes` of calls. A refusal is for the `unread` messages too, since only
/// the whole need of a call tells whether any worker could make it.
fn make_room<M>(put: impl Fn(&M, &mut Vec<u8>), bytes: usize, unread: impl Iterator<Item = M>) {
    let ask = |bytes| take_working_memory(0, PYTHON_COPIES * bytes, || ());
    let Err(refusal) = catch_unwind(|| ask(bytes)) else { return };
    let mut plain = Vec::new();
    let bytes_of = |message| {
        plain.clear();
        put(&message, &mut plain);
        plain.len()
    };
    ask(bytes + unread.map(bytes_of).sum::<usize>());
    resume_unwind(refusal)
}

/// Carries out the next action, and returns whether the call goes on.
fn act<P: Batched>(program: &P, ids: &Ids, vertex: &mut Vertex<P>, input: &mut &[u8]) -> bool {
    let (action, message) = (take_word(input), |input: &mut &[u8]| program.carrier().take(input, ids));
    if action == 1 {
        let (message, Call { host, vertex: index, out_degree, .. }) = (message(input), Call::of(vertex));
        match message.heap_bytes() > MOST_HELD_BYTES_AN_EDGE * out_degree.max(1) as usize {
            true => host.send_to_neighbours(index, message),
            false => vertex.send_to_neighbours(message),
        }
        return true;
    }
    let take_id = |input: &mut &[u8], may_be_unknown: bool, deed: &str| {
        let id = take_token(input);
        let refuse = || fail(format!("it {deed} {}, which is not a vertex", named(id)));
        ids.find(id).unwrap_or_else(|| if may_be_unknown { ids.unknown() } else { refuse() })
    };
    let (Call { host, vertex, .. }, drops) = (Call::of(vertex), program.drops_unknown_ids());
    match action {
        0 => return false,
        2 => host.send_to_in_neighbours(vertex, message(input)),
        3 => host.send(take_id(input, drops, "sent a message to"), message(input)),
        4 => host.request(vertex, take_id(input, drops, "requested")),
        5 => host.change(vertex, Change::RemoveEdges { target: take_id(input, true, "removed edges to") }),
        6 => {
            let (target, weight) =
                (take_id(input, false, "added an edge to"), f64::from_bits(take_word(input)));
            host.change(vertex, Change::AddEdge { target, weight })
        }
        7 => host.change(vertex, Change::ContractWith(take_id(input, false, "contracted its vertex with"))),
        8 => host.change(vertex, Change::Remove),
        _ => panic!("Python has asked for the action {action}"),
    }
    true
}

fn put_extras<P: Batched>(program: &P, call: &Call<P>, ids: &Ids, out: &mut Vec<u8>) {
    let (declared, host, vertex) = (program.declarations(), &*call.host, call.vertex);
    let reads_initial = program.setup().has_initial_values && call.superstep.number == 0;
    let reads_properties = program.has_properties().contains(&true) && host.has_properties();
    let (lists_edges, counts_in_edges) =
        (declared.edges == Edges::Own, declared.in_edges != InEdges::Ignored);
    if !(lists_edges || counts_in_edges || reads_properties || reads_initial || declared.requests) {
        return Token::None.put(out);
    }
    let put_edges = |numbers: Option<Range<u64>>, out: &mut Vec<u8>| {
        let Some(numbers) = numbers else { return Token::None.put(out) };
        let (ends, weights): (Vec<_>, Vec<_>) =
            numbers.map(call.edge).map(|it| (it.target, it.weight)).unzip();
        Token::Parts(2).put(out);
        ids.put_all(&ends, out);
        Token::Bytes(bytemuck::cast_slice(&weights)).put(out);
    };
    // An edge's row begins with its target.
    let put_rows = |owner: PropertyOwner, count: u64, out: &mut Vec<u8>| {
        let (mut words, mut firsts) = (Vec::new(), Vec::new());
        for nth in (0..count).filter(|_| program.has_properties()[owner as usize]) {
            host.properties().with_row(owner, vertex, nth, &mut |row| {
                words.extend_from_slice(row);
                firsts.extend(row.first());
            });
        }
        Token::Bytes(bytemuck::cast_slice::<u64, u8>(&words)).put(out);
        firsts
    };
    let (out_degree, in_degree) = (call.out_degree, if counts_in_edges { host.in_degree(vertex) } else { 0 });
    Token::Parts(6).put(out);
    put_edges(lists_edges.then_some(0..out_degree), out);
    Token::Int(in_degree.into()).put(out);
    put_edges(declared.in_edges.are_listed().then_some(out_degree..out_degree + in_degree), out);
    if reads_properties {
        Token::Parts(3).put(out);
        put_rows(PropertyOwner::Vertex, 1, out);
        let targets = put_rows(PropertyOwner::Edge, out_degree, out);
        ids.put_all(if ids.kind.is_string() { &targets } else { &[] }, out);
    } else {
        Token::None.put(out);
    }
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
