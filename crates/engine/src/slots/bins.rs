//! Propagation blocking (Beamer, Asanović and Patterson, 2017), for the rows that gain by it.
//!
//! A block is *sparse* in a stripe if it has fewer rows there than it has senders. Folding those rows directly would
//! fetch a cache line of messages for nearly every edge, and each stripe would fetch the same lines again. Instead the
//! stripes are done in *waves*. First each block, while its messages are in cache, writes the totals of its sparse rows
//! in all of the wave's stripes to *bins*, one for each row. Then each stripe reads its bins in order, and folds the
//! rows of its other blocks directly. A wave has a bounded number of bins, and all waves use the same memory.
//!
//! Invariant: a slot receives the same totals in the same order with bins as without, so a member that has no memory
//! for them computes the same bits.

use std::mem::needs_drop;
use std::ops::Range;

use lockstep_program::{Combiner, Datum, Program};

use super::rows::{self, Piece, RowMap, Span};
use super::stripe::{Sending, Stripe};
use super::totals::Pass;
use crate::cache::{STREAM_AHEAD_BYTES, prefetch_all};
use crate::{Plan, Result, Shard, parallel_chores};

/// A wave has up to this many bins for each of the member's senders. Each wave reads all messages once more, which at
/// this size costs little beside writing and reading the bins.
const BINS_A_SENDER: u64 = 4;
/// A wave may always have this many, since small ones cut the blocks' rows into runs that are slow to start.
const SMALL_WAVE_BINS: u64 = 4 << 20;
/// Bins are written and read in chunks of this many, between which later ones are prefetched.
const CHUNK_BINS: usize = 128;
/// A stripe's bins lie in many short runs, which the processor's own prefetching cannot follow.
const CHUNKS_AHEAD: usize = 8;

/// Some stripes whose sparse rows are binned together.
pub(crate) struct Wave {
    stripes: Range<usize>,
    /// For each span of each stripe, the bin of its first row. It is `None` for a span that is folded directly.
    first_bins: Vec<Vec<Option<u32>>>,
    /// The binned rows, in the order of their bins, which is that of shards, blocks and rows.
    runs: Vec<Piece>,
}

/// Returns the most memory that the spans of the plan's stripes take, with what waves record about each.
pub fn span_bytes(plan: &Plan) -> u64 {
    let spans: usize = plan.stripes.iter().map(|stripe| stripe.rows.spans().len()).sum();
    (spans * size_of::<(Span, Option<u32>, Piece)>()) as u64
}

/// Returns how much of the `available_bytes` a member will use for bins, with messages of this size.
pub fn useful_bin_bytes(plan: &Plan, message_bytes: u64, available_bytes: u64) -> u64 {
    // In a masked pass a bin holds a count too.
    let bytes_each = message_bytes.next_multiple_of(8) + 8;
    useful_bins(plan, available_bytes / bytes_each) * bytes_each
}

/// Returns how many bins a wave may have, if there is memory for `allowed` of them.
fn useful_bins(plan: &Plan, allowed: u64) -> u64 {
    let senders: u64 = plan.shards.iter().map(|shard| shard.partition.senders.len() as u64).sum();
    let rows: u64 = plan.stripes.iter().map(|stripe| stripe.rows.rows()).sum();
    let most = (senders * BINS_A_SENDER).clamp(SMALL_WAVE_BINS, u32::MAX.into()).min(rows);
    // With fewer bins than senders, reading the messages for each wave would cost more than it saves.
    if allowed < senders.min(most) { 0 } else { allowed.min(most) }
}

impl Wave {
    /// Divides the plan's stripes into waves whose bins fit in `bin_bytes`.
    pub fn all<M>(plan: &Plan, bin_bytes: u64) -> Vec<Wave> {
        // Messages that own memory are never binned, since that memory is not counted.
        let allowed = if needs_drop::<M>() { 0 } else { bin_bytes / size_of::<(M, u64)>() as u64 };
        Wave::divide(plan, useful_bins(plan, allowed) as usize)
    }

    fn divide(plan: &Plan, most_bins: usize) -> Vec<Wave> {
        let (mut waves, mut first, mut sparse, mut bins) = (Vec::new(), 0, Vec::new(), 0);
        for (index, stripe) in plan.stripes.iter().enumerate() {
            let (mut spans, mut rows) = sparse_spans(&stripe.rows, &plan.shards);
            if rows > most_bins {
                (spans, rows) = (Vec::new(), 0);
            }
            if bins + rows > most_bins {
                waves.push(Wave::new(&plan.stripes, first..index, std::mem::take(&mut sparse)));
                (first, bins) = (index, 0);
            }
            sparse.extend(spans.into_iter().map(|(span, piece)| (piece, index, span)));
            bins += rows;
        }
        waves.push(Wave::new(&plan.stripes, first..plan.stripes.len(), sparse));
        waves
    }

    /// Each of the `sparse` pieces comes with the numbers of its stripe and its span.
    fn new(all: &[Stripe], stripes: Range<usize>, mut sparse: Vec<(Piece, usize, usize)>) -> Wave {
        let unbinned = |stripe: &Stripe| vec![None; stripe.rows.spans().len()];
        let mut first_bins: Vec<_> = all[stripes.clone()].iter().map(unbinned).collect();
        let (mut runs, mut bins) = (Vec::<Piece>::new(), 0);
        sparse.sort_unstable_by_key(|(piece, ..)| (piece.shard, piece.block, piece.rows.range().start));
        for (piece, stripe, span) in sparse {
            first_bins[stripe - stripes.start][span] = Some(bins);
            bins += piece.len() as u32;
            if !runs.last_mut().is_some_and(|run| run.has_block_of(&piece) && run.rows.append(piece.rows)) {
                runs.push(piece);
            }
        }
        Wave { stripes, first_bins, runs }
    }

    /// Folds each of the wave's stripes into its slots' totals, and hands those to `send`. `bins` is working memory, and
    /// comes from [`Bins`].
    pub fn run<P: Program, K: Pass<P>>(
        &self,
        sending: &Sending<P>,
        bins: &mut [K::Total],
        send: impl Fn(&Stripe, &mut [K::Total]) -> Result<()> + Sync,
    ) -> Result<()> {
        self.fill::<P, K>(sending, bins)?;
        let stripes = sending.plan.stripes[self.stripes.clone()].iter().zip(&self.first_bins);
        parallel_chores(stripes, |totals: &mut Vec<K::Total>, (stripe, first_bins)| {
            totals.clear();
            totals.resize(stripe.slots, K::Combiner::empty());
            fold::<P, K>(sending, &stripe.rows, first_bins, bins, totals);
            send(stripe, totals)
        })
        .map(drop)
    }

    fn fill<P: Program, K: Pass<P>>(&self, sending: &Sending<P>, mut bins: &mut [K::Total]) -> Result<()> {
        let blocks = self.runs.chunk_by(Piece::has_block_of);
        let blocks =
            blocks.map(|runs| (runs, bins.split_off_mut(..rows_in(runs)).expect("a bin for each row")));
        parallel_chores(blocks.filter(|(runs, _)| sending.includes::<K>(&runs[0])), |(), (runs, mut bins)| {
            let source = sending.source(&runs[0]);
            source.load_for(runs.iter().map(|run| run.rows));
            for rows in runs.iter().flat_map(|run| run.rows.chunks(CHUNK_BINS)) {
                let out = bins.split_off_mut(..rows.range().len()).expect("a bin for each row");
                prefetch_all(out, STREAM_AHEAD_BYTES);
                K::totals(sending.program, &source, rows, out);
            }
            Ok(())
        })
        .map(drop)
    }
}

fn rows_in(runs: &[Piece]) -> usize {
    runs.iter().map(Piece::len).sum()
}

/// Returns the number and piece of each span whose block is sparse in this stripe, and the sum of their rows.
fn sparse_spans(stripe: &RowMap, shards: &[Shard]) -> (Vec<(usize, Piece)>, usize) {
    let (mut sparse, mut all_rows, mut first) = (Vec::new(), 0, 0);
    for spans in stripe.by_block() {
        let (Piece { shard, block, .. }, pieces) = (spans[0].piece, spans.iter().map(|span| span.piece));
        let rows: usize = pieces.clone().map(|piece| piece.len()).sum();
        if rows < shards[shard as usize].partition.blocks[block as usize].sender_count() {
            sparse.extend((first..).zip(pieces));
            all_rows += rows;
        }
        first += spans.len();
    }
    (sparse, all_rows)
}

/// Folds a stripe's rows into their slots' `totals`, block by block, from the `bins` where it has them.
fn fold<P: Program, K: Pass<P>>(
    sending: &Sending<P>,
    map: &RowMap,
    mut first_bins: &[Option<u32>],
    bins: &[K::Total],
    totals: &mut [K::Total],
) {
    let chunks = |(span, first_bin): (&Span, &Option<u32>)| {
        let slots = map.slots(span);
        let bins = first_bin.map_or(&[][..], |first| &bins[first as usize..][..slots.len()]);
        bins.chunks(CHUNK_BINS).zip(slots.chunks(CHUNK_BINS))
    };
    let included = map.spans().iter().zip(first_bins).filter(|(span, _)| sending.includes::<K>(&span.piece));
    let mut later = included.flat_map(chunks);
    let mut prefetch_next = || {
        if let Some((bins, slots)) = later.next() {
            prefetch_all(bins, 0);
            prefetch_all(slots, 0);
        }
    };
    (0..CHUNKS_AHEAD).for_each(|_| prefetch_next());

    let mut scratch = Vec::new();
    for spans in map.by_block() {
        let first_bins = first_bins.split_off(..spans.len()).expect("an entry for each span");
        if !sending.includes::<K>(&spans[0].piece) {
            continue;
        }
        if first_bins[0].is_none() {
            let source = sending.source(&spans[0].piece);
            map.fold_block::<P, K>(sending.program, &source, spans, totals, &mut scratch);
            continue;
        }
        for (span, first_bin) in spans.iter().zip(first_bins) {
            for (bins, slots) in chunks((span, first_bin)) {
                prefetch_next();
                let totals = &mut totals[span.first_slot as usize..];
                rows::scatter::<_, K::Combiner>(bins.iter().cloned(), slots, totals);
            }
        }
    }
}

/// The bins' memory, which lasts from one superstep to the next. Only one kind is held at a time. It is allocated for the
/// largest wave at its first use, because the allocator might keep each smaller array that it replaced.
pub(crate) struct Bins<M> {
    count: usize,
    plain: Vec<M>,
    counted: Vec<(M, u64)>,
}

impl<M: Datum> Bins<M> {
    pub fn new(waves: &[Wave]) -> Self {
        let count = waves.iter().map(|wave| rows_in(&wave.runs)).max().unwrap_or(0);
        Bins { count, plain: Vec::new(), counted: Vec::new() }
    }

    pub fn plain(&mut self) -> &mut [M] {
        self.counted = Vec::new();
        self.plain.resize_with(self.count, Default::default);
        &mut self.plain
    }

    pub fn counted(&mut self) -> &mut [(M, u64)] {
        self.plain = Vec::new();
        self.counted.resize_with(self.count, Default::default);
        &mut self.counted
    }
}
