//! Compression of the messages that travel by mirror.
//!
//! A mirror's message usually differs little from its last one. So both ends keep the last one, and only the change is sent
//! (`history.rs`, `levels.rs`). That loses nothing and serves any program. If the program declares a relative error, its
//! sums are also rounded first, to as many bits as that error needs (`rounding.rs`), and their changes are
//! predicted (`prediction.rs`).
//!
//! The sender decides for each batch whether to code it, and the batch says which it is, so members need not agree on
//! anything but whether all have the memory for histories. Without them each batch is coded by itself (`offsets.rs`), which
//! saves fewer bytes and gives the same bits.

mod dictionary;
mod history;
mod levels;
mod offsets;
pub(crate) mod packing;
mod prediction;
pub(crate) mod rounding;
mod simd;

use std::any::TypeId;

use lockstep_net::Routes;
use lockstep_program::{Datum, Precision, Program, Sum};
use lockstep_protocol::{Compress, Exchange, Rank, Span};
use parking_lot::Mutex;

pub use self::history::history_bytes;
pub(crate) use self::history::{Filled, History};
use self::rounding::{ErrorBudget, MESSAGES_PART, Quantiser, TELEPORT_PART, can_round_all};
use crate::{Error, Result};

/// Coding a value and decoding it takes about as long as sending its saved bytes at 2 GB/s. Links within a machine are
/// usually about that fast, and count as slow only if they cost each member several times as much.
const SLOW_BYTES_PER_SECOND: f64 = 200e6;
/// With less than this for each member, a superstep's time on the network is that of its barrier.
const LEAST_TELLING_BYTES: u64 = 256 << 10;
/// So many supersteps in a row must have found the links slow.
const SLOW_SUPERSTEPS: u32 = 3;

/// Coding pays if it saves this share of a batch's bytes.
const LEAST_SAVING: usize = 16;
/// After a batch for which it did not, this many go plain.
const BATCHES_BETWEEN_TRIES: u8 = 16;

/// What a job allows. All members must be given the same.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Compression {
    pub when: Compress,
    /// Whether a program that declares a relative error may have its sums rounded.
    pub may_round: bool,
    /// Whether both ends keep each mirror's last message, which takes [`history_bytes`].
    pub with_history: bool,
}

impl Compression {
    pub const NONE: Compression =
        Compression { when: Compress::Never, may_round: false, with_history: false };

    /// Whether batches between two members can be coded at any time in an attempt, so that both need any histories.
    pub fn may_code(self, routes: &Routes, own: Rank, peer: Rank) -> bool {
        codes_link(self.when, routes.is_one_machine(), routes, own, peer)
    }

    /// Whether some link is coded in every superstep. All members get the same answer.
    pub(crate) fn codes_from_the_start(self, routes: &Routes) -> bool {
        match self.when {
            Compress::Always => routes.members() > 1,
            Compress::Auto => !routes.is_one_machine(),
            Compress::Never => false,
        }
    }
}

fn codes_link(when: Compress, is_machine_slow: bool, routes: &Routes, own: Rank, peer: Rank) -> bool {
    match when {
        Compress::Always => peer != own,
        Compress::Auto => peer != own && (is_machine_slow || !routes.share_a_machine(own, peer)),
        Compress::Never => false,
    }
}

/// Decides, superstep by superstep, on which links to code and how much to round.
pub(crate) struct Policy {
    when: Compress,
    with_history: bool,
    pub budget: Option<ErrorBudget>,
    /// This is the absolute error that the sums of all vertices may have in a superstep. They share it evenly.
    absolute_error: f64,
    /// How many supersteps in a row have found the links slow. It stays at [`SLOW_SUPERSTEPS`] once it is there.
    slow_supersteps: u32,
}

impl Policy {
    pub fn new<P: Program>(
        program: &P,
        Compression { when, may_round, with_history }: Compression,
    ) -> Policy {
        let sums_floats = TypeId::of::<P::Combiner>() == TypeId::of::<Sum<f64>>();
        let teleport = Some(program.teleport())
            .filter(|&teleport| teleport > 0.0 && !program.declarations().changes_graph);
        let budget = match program.precision() {
            Precision::NonNegative { relative_error } if may_round && sums_floats => Some(ErrorBudget {
                relative_error,
                part: MESSAGES_PART - teleport.map_or(0.0, |_| TELEPORT_PART),
                supersteps: program.supersteps(),
                roundings: 1,
            }),
            _ => None,
        };
        let absolute_error = budget
            .zip(teleport)
            .map_or(0.0, |(budget, teleport)| budget.relative_error.ln_1p() * TELEPORT_PART * teleport);
        Policy { when, with_history, budget, absolute_error, slow_supersteps: 0 }
    }

    /// The graph has so many `vertices`.
    pub fn encoder<'a>(&self, routes: &'a Routes, own: Rank, superstep: u64, vertices: u64) -> Encoder<'a> {
        // A sum is rounded on each link that is coded. `auto` codes none within a row that is one of several machines.
        let codes_rows = self.when == Compress::Always || !routes.has_a_row_for_each_machine();
        let roundings = if routes.exchange() == Exchange::Relayed && codes_rows { 2 } else { 1 };
        let budget = self.budget.map(|budget| ErrorBudget { roundings, ..budget });
        // A vertex's messages come in one sum from each row at most, and those are made of one from each member.
        let error_among =
            |sums: usize| self.absolute_error / (vertices as f64 * f64::from(roundings) * sums as f64);
        Encoder {
            routes,
            own,
            when: self.when,
            with_history: self.with_history,
            // With several machines, it is the links between them that the supersteps have timed.
            is_machine_slow: self.slow_supersteps == SLOW_SUPERSTEPS && routes.is_one_machine(),
            dropped_bits: budget.map_or(0, |budget| budget.dropped_bits(superstep)),
            error_along: error_among(routes.members() - 1),
            error_across: error_among(routes.rows() - 1),
        }
    }

    /// Takes note of what a superstep has cost all `members`.
    pub fn observe(&mut self, superstep: &Span, members: usize) {
        let bytes_each = superstep.network_bytes / members as u64;
        let is_slow = bytes_each >= LEAST_TELLING_BYTES
            && (bytes_each as f64) < superstep.network_seconds * SLOW_BYTES_PER_SECOND;
        if self.slow_supersteps < SLOW_SUPERSTEPS {
            self.slow_supersteps = if is_slow { self.slow_supersteps + 1 } else { 0 };
        }
    }
}

/// What the sender keeps for one run of mirrors.
#[derive(Default)]
pub(crate) struct SenderState(Mutex<SendHistory>);

#[derive(Default)]
struct SendHistory {
    history: History,
    /// Whether the history is of the batch just before, so that the next one is a fair trial of coding.
    is_recent: bool,
    /// How many more batches go plain before coding is tried again.
    plain_batches_left: u8,
}

/// Writes one superstep's batches.
#[derive(Clone, Copy)]
pub(crate) struct Encoder<'a> {
    routes: &'a Routes,
    own: Rank,
    when: Compress,
    with_history: bool,
    is_machine_slow: bool,
    dropped_bits: u32,
    /// These are the absolute errors that one sum may get within a row, and between rows.
    error_along: f64,
    error_across: f64,
}

/// The first byte of a batch's body.
pub(crate) const PLAIN: u8 = 0;
const CODED: u8 = 1;
const CODED_ALONE: u8 = 2;

impl Encoder<'_> {
    /// Appends the body of a batch for member `to`, which has one of the `messages` for each filled mirror.
    pub fn put_body<M: Datum>(
        &self,
        to: Rank,
        state: &SenderState,
        filled: Filled,
        messages: &[M],
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let is_along = self.routes.row_of(to) == self.routes.row_of(self.own);
        let absolute_error = if is_along { self.error_along } else { self.error_across };
        self.put(self.codes_for(to).then_some(absolute_error), state, filled, messages, out)
    }

    /// Returns the encoder for a member's guests. The absolute error is shared among the other sums, which are far more.
    pub fn without_absolute_error(self) -> Self {
        Encoder { error_along: 0.0, error_across: 0.0, ..self }
    }

    /// Returns the encoder for messages that have been rounded already.
    pub fn with_half_the_relative_error(self) -> Self {
        Encoder { dropped_bits: self.dropped_bits.saturating_sub(1), ..self }
    }

    /// Appends a body that all members read. It is coded if any link is. A vertex may receive any number of its
    /// `messages`, so they get no absolute error.
    pub fn put_body_for_all<M: Datum>(
        &self,
        state: &SenderState,
        filled: Filled,
        messages: &[M],
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let is_coded = (0..self.routes.members() as u32).any(|to| self.codes_for(Rank(to)));
        self.put(is_coded.then_some(0.0), state, filled, messages, out)
    }

    /// Without an `absolute_error` the body is plain.
    fn put<M: Datum>(
        &self,
        absolute_error: Option<f64>,
        state: &SenderState,
        filled: Filled,
        messages: &[M],
        out: &mut Vec<u8>,
    ) -> Result<()> {
        if let Some(error) = absolute_error
            && self.try_coding(
                &mut state.0.lock(),
                filled,
                &M::encoded(messages),
                history_bytes(size_of::<M>()),
                error,
                out,
            )?
        {
            return Ok(());
        }
        out.push(PLAIN);
        u32::encode_all(filled.listed, out);
        M::encode_all(messages, out);
        Ok(())
    }

    pub fn codes_for(&self, to: Rank) -> bool {
        codes_link(self.when, self.is_machine_slow, self.routes, self.own, to)
    }

    /// Returns whether it has appended a coded body.
    fn try_coding(
        &self,
        sent: &mut SendHistory,
        filled: Filled,
        messages: &[u8],
        most_message_bytes: usize,
        absolute_error: f64,
        out: &mut Vec<u8>,
    ) -> Result<bool> {
        if let Some(left) = sent.plain_batches_left.checked_sub(1) {
            sent.plain_batches_left = left;
            return Ok(false);
        }
        // Messages that vary in length have no fields to compare, and those that own memory would overrun the budget.
        let message_bytes = messages.len().checked_div(filled.entries()).unwrap_or(0);
        if !(1..=most_message_bytes).contains(&message_bytes)
            || message_bytes * filled.entries() != messages.len()
        {
            return Ok(false);
        }
        let (start, quantiser) =
            (out.len(), Quantiser::new(self.dropped_bits_for(messages)?, absolute_error));
        let (kind, history) = match self.with_history {
            true => (CODED, &mut sent.history),
            false => (CODED_ALONE, &mut History::forgetful()),
        };
        out.push(kind);
        history.encode(filled, messages, message_bytes, quantiser, out);
        let plain_bytes = size_of_val(filled.listed) + messages.len();
        let has_paid = out.len() - start <= plain_bytes - plain_bytes / LEAST_SAVING;
        // A plain batch is not rounded, and a rollback forgets which ones rest. So where sums are rounded, resting
        // would let a rollback change the result's bits.
        let rests = self.when == Compress::Auto && self.dropped_bits == 0 && sent.is_recent && !has_paid;
        (sent.is_recent, sent.plain_batches_left) = (!rests, if rests { BATCHES_BETWEEN_TRIES } else { 0 });
        Ok(true)
    }

    /// A batch with any sum that cannot be rounded within the bound keeps all its bits.
    fn dropped_bits_for(&self, messages: &[u8]) -> Result<u32> {
        let sums = messages.as_chunks().0.iter().map(|&bytes| f64::from_le_bytes(bytes));
        if self.dropped_bits == 0 || can_round_all(messages.as_chunks().0) {
            return Ok(self.dropped_bits);
        }
        match sums.into_iter().find(|&sum| sum < 0.0) {
            None => Ok(0),
            Some(sum) => Err(Error::fatal(format!(
                "the program declares a relative error, which is only for messages that are never negative, but some \
                 of its messages to one vertex add up to {sum:e}"
            ))),
        }
    }
}

/// Working memory for [`open_body`].
pub(crate) struct Decoder {
    plain: Vec<u8>,
    forgetful: History,
}

impl Default for Decoder {
    fn default() -> Decoder {
        Decoder { plain: Vec::new(), forgetful: History::forgetful() }
    }
}

/// Returns the plain form of a batch's `body`, which has so many `entries` for a run of so many `mirrors`: its mirrors unless
/// all are filled, and then its messages.
pub(crate) fn open_body<'a, M>(
    (coding, body): (u8, &'a [u8]),
    (entries, mirrors): (usize, usize),
    history: &'a mut History,
    decoder: &'a mut Decoder,
) -> Option<&'a [u8]> {
    let history = match coding {
        PLAIN => return Some(body),
        CODED => history,
        CODED_ALONE => &mut decoder.forgetful,
        _ => return None,
    };
    history.decode(body, (entries, mirrors), history_bytes(size_of::<M>()), &mut decoder.plain)
}

#[cfg(test)]
mod tests {
    use lockstep_program::Parameters;
    use lockstep_programs::{Checksum, PageRank};

    use super::*;

    fn auto() -> Policy {
        let program = Parameters::build::<Checksum>([].into()).unwrap();
        Policy::new(&program, Compression { when: Compress::Auto, may_round: true, with_history: true })
    }

    fn superstep(megabytes_each: f64, network_seconds: f64) -> Span {
        Span { network_bytes: (3e6 * megabytes_each) as u64, network_seconds, ..Span::default() }
    }

    fn coded_links(policy: &Policy, machines: [u32; 3]) -> [bool; 3] {
        let routes = Routes::new(machines.into(), 1);
        [0, 1, 2].map(|to| policy.encoder(&routes, Rank(0), 0, 1).codes_for(Rank(to)))
    }

    #[test]
    fn auto_codes_between_machines_and_on_one_machine_only_once_its_links_have_stayed_slow() {
        let (mut policy, fast, slow, tiny) =
            (auto(), superstep(8.0, 0.01), superstep(8.0, 0.2), superstep(0.01, 0.2));
        for superstep in [&slow, &slow, &fast, &slow, &tiny, &tiny, &tiny, &slow, &slow] {
            policy.observe(superstep, 3);
            assert_eq!(coded_links(&policy, [0, 0, 0]), [false; 3]);
        }
        // Coding makes the links look faster, which must not turn it off again.
        for superstep in [&slow, &fast] {
            policy.observe(superstep, 3);
            assert_eq!(coded_links(&policy, [0, 0, 0]), [false, true, true]);
            assert_eq!(coded_links(&policy, [0, 0, 1]), [false, false, true]);
        }
    }

    #[test]
    fn the_budget_counts_a_rounding_for_every_coded_link_of_any_route() {
        let program = Parameters::build::<PageRank>([].into()).unwrap();
        let layouts: [(&[u32], u32); 5] = [
            (&[0, 0, 1, 1], 2),
            (&[0, 0, 1, 1], 1),
            (&[0, 0, 0, 0], 2),
            (&[0, 0, 1, 2], 2),
            (&[0, 1, 2, 3], 2),
        ];
        for ((machines, rows), when) in
            layouts.into_iter().flat_map(|it| [(it, Compress::Auto), (it, Compress::Always)])
        {
            let mut policy = Policy::new(&program, Compression { when, may_round: true, with_history: true });
            policy.slow_supersteps = SLOW_SUPERSTEPS;
            let routes = Routes::new(machines.into(), rows);
            let codes = |from, to| u32::from(policy.encoder(&routes, from, 0, 1).codes_for(to));
            let coded_links =
                |(from, to)| codes(from, routes.relay(from, to)) + codes(routes.relay(from, to), to);
            let roundings = (0..16).map(|pair| coded_links((Rank(pair / 4), Rank(pair % 4)))).max().unwrap();
            let allowed = ErrorBudget { roundings, ..policy.budget.unwrap() }.dropped_bits(0);
            assert_eq!(
                policy.encoder(&routes, Rank(0), 0, 1).dropped_bits,
                allowed,
                "{machines:?} in {rows} rows"
            );
        }
    }

    #[test]
    fn auto_rounds_in_every_superstep_even_a_batch_that_is_too_small_to_gain() {
        let program = Parameters::build::<PageRank>([].into()).unwrap();
        let policy =
            Policy::new(&program, Compression { when: Compress::Auto, may_round: true, with_history: true });
        let (routes, state) = (Routes::new([0, 1].into(), 1), SenderState::default());
        for superstep in 0..5 {
            let (encoder, mut body) = (policy.encoder(&routes, Rank(0), superstep, 1), Vec::new());
            let sum = 0.1 + superstep as f64;
            encoder.put_body(Rank(1), &state, Filled { mirrors: 1, listed: &[] }, &[sum], &mut body).unwrap();
            assert_eq!(body[0], CODED, "in superstep {superstep}");
        }
    }

    #[test]
    fn auto_rests_while_values_do_not_compress_and_goes_on_once_they_do() {
        let (routes, state, mut receiver) =
            (Routes::new([0, 1].into(), 1), SenderState::default(), History::default());
        let mut is_coded = |seed: u64| {
            let messages =
                Vec::from_iter((0..64u8).map(|mirror| xxhash_rust::xxh3::xxh3_64_with_seed(&[mirror], seed)));
            let (encoder, mut body) = (auto().encoder(&routes, Rank(0), 0, 1), Vec::new());
            encoder
                .put_body(Rank(1), &state, Filled { mirrors: 64, listed: &[] }, &messages, &mut body)
                .unwrap();
            let mut scratch = Decoder::default();
            assert_eq!(
                open_body::<u64>((body[0], &body[1..]), (64, 64), &mut receiver, &mut scratch),
                Some(bytemuck::cast_slice(&messages))
            );
            body[0] == CODED
        };
        let coded = Vec::from_iter((0..60).filter(|&turn| is_coded(turn.min(30))));
        assert_eq!(coded, Vec::from_iter([0, 1, 18, 19].into_iter().chain(36..60)));
    }
}
