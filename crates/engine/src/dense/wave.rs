//! The *tape*: all that a dense superstep reads of the graph, in pages that are read in order, a *wave* at a time.
//!
//! A wave is some stripes. Its edges lie in *tiles*, each of which has some rows of one block. A block is *dense* in a stripe if it
//! has at least as many rows there as it has senders. Those rows are a tile of the stripe's own, which the stripe folds directly. Folding the
//! other rows so would fetch a cache line of messages for nearly every edge, and each stripe would fetch the same lines again. So a
//! block's *sparse* rows in all of the wave's stripes are one tile, whose totals are first written to [bins](super::bins) while the block's
//! messages are in cache. This is propagation blocking (Beamer, Asanović and Patterson, 2017).
//!
//! Invariant: a mirror receives the same totals in the same order however the waves are cut, wherever their pages lie, and with
//! bins or without. So a member computes the same bits with any amount of memory.

use lockstep_graph::BlockView;
use lockstep_program::{Combiner, Program};
use parking_lot::Mutex;

use super::non_temporal::can_skip_caches;
use super::rows::{self, RowMap, Span};
use super::stripe::{Sending, Stripe, Tile};
use super::totals::{Pass, Store};
use crate::cache::{STREAM_AHEAD_BYTES, prefetch_all};
use crate::{Page, PageBuffer, PageKind, Pager, ReadAhead, Result, Watched, parallel_calls};

/// Bins are written in chunks of this many, between which later ones are prefetched.
const CHUNK_BINS: usize = 128;
/// So many bytes of bins are more than one core has of the last-level cache.
const UNCACHED_BYTES: usize = 8 << 20;
/// A stripe's bins lie in many short runs, which the processor's own prefetching cannot follow. A block has one in each class.
const RUNS_AHEAD: usize = 12;
/// A replay needs only some of a wave's stripes. Filling the bins of all pays if those are over one part in this many.
const BINNED_SHARE: usize = 4;

pub(crate) struct Wave {
    /// These have the sparse rows, in the order of their blocks. In a stripe's map they are the first sources, and the stripe's own tiles follow.
    tiles: Vec<Tile>,
    /// This has the first bin of each of the `tiles`, and the end of the last.
    first_bins: Vec<usize>,
    pub stripes: Vec<Stripe>,
}

/// How a wave's stripes get at its sparse rows.
enum Sparse<'a, T> {
    Binned(&'a [T]),
    /// Without bins the tiles are held instead, but for those that the pass skips.
    Held(Vec<Option<BlockView<'a>>>),
}

/// These arrays have served other stripes, and are likely to be in cache.
pub(crate) type SpareTotals<T> = Mutex<Vec<Watched<Vec<T>>>>;

/// Takes a stripe's totals.
type Take<'a, T> = &'a (dyn Fn(&Stripe, &mut [T]) -> Result<()> + Sync);

/// Folds each stripe of the `waves` into its mirrors' totals, and hands those to `send`. A wave for which there are too few `bins` does without.
///
/// Returns the stripes that it has left for [`Wave::run_binned`]. Those are the last wave's that `can_wait`, unless the tape is on scratch.
pub fn run_all<'w, P: Program, K: Pass<P>>(
    (waves, pager): (&'w [Wave], &Pager),
    sending: &Sending<P>,
    bins: &mut [K::Total],
    can_wait: impl Fn(&Stripe) -> bool,
    send: Take<K::Total>,
) -> Result<Vec<&'w Stripe>> {
    let (mut left, spare, is_in_memory) =
        (Vec::new(), SpareTotals::default(), !pager.has_on_scratch(PageKind::Tape));
    let included = Vec::from_iter(sending.broadcasts.iter().map(K::includes));
    // Pages do not fill the buffers that they share.
    let window_bytes = pager.open_window()? as usize / 5 * 4;
    let ahead = ReadAhead::within(window_bytes, pages_of(waves, &included));
    for (nth, wave) in waves.iter().enumerate() {
        let (mut buffers, mut stripes) =
            (Vec::new(), Vec::from_iter(wave.stripes.iter().filter(|it| sending.needs(it))));
        if stripes.is_empty() {
            continue;
        }
        let fills_bins = stripes.len() * BINNED_SHARE > wave.stripes.len();
        let sparse = match bins.get_mut(..wave.bins()).filter(|_| fills_bins) {
            Some(bins) => Sparse::Binned(wave.fill::<P, K>(sending, &ahead, bins)?),
            None => Sparse::Held(wave.hold(&included, &ahead, &mut buffers)?),
        };
        if nth + 1 == waves.len() && is_in_memory && matches!(sparse, Sparse::Binned(_)) {
            left.extend(stripes.extract_if(.., |stripe| can_wait(stripe)));
        }
        wave.run::<P, K>(sending, &stripes, (&sparse, &ahead), (&spare, send))?;
    }
    // The next pass most likely begins as this one did, and the disk has little to do until then.
    let mut bytes = 0;
    for page in
        pages_of(waves, &included).take_while(|_| window_bytes > 0).filter(|page| page.is_on_scratch())
    {
        bytes += page.len();
        if bytes > window_bytes {
            break;
        }
        page.read_ahead();
    }
    Ok(left)
}

/// Returns what a pass reads, which goes over the tiles of the shards that are `included`.
fn pages_of<'a>(waves: &'a [Wave], included: &'a [bool]) -> impl Iterator<Item = &'a Page> + Send {
    fn pages<'a>(tiles: &'a [Tile], included: &'a [bool]) -> impl Iterator<Item = &'a Page> {
        tiles.iter().filter(|tile| included[tile.shard as usize]).map(|tile| tile.edges.page())
    }
    let of_stripe =
        move |stripe: &'a Stripe| std::iter::once(&stripe.rows).chain(pages(&stripe.tiles, included));
    let of_wave =
        move |wave: &'a Wave| pages(&wave.tiles, included).chain(wave.stripes.iter().flat_map(of_stripe));
    waves.iter().flat_map(of_wave)
}

impl Wave {
    pub fn new(tiles: Vec<Tile>, stripes: Vec<Stripe>) -> Wave {
        let mut first_bins = vec![0];
        tiles.iter().enumerate().for_each(|(nth, tile)| first_bins.push(first_bins[nth] + tile.edges.rows()));
        Wave { tiles, first_bins, stripes }
    }

    /// Returns the sparse tiles, and the stripes.
    pub fn into_parts(self) -> (Vec<Tile>, Vec<Stripe>) {
        (self.tiles, self.stripes)
    }

    pub fn all_tiles(&self) -> impl Iterator<Item = &Tile> {
        self.tiles.iter().chain(self.stripes.iter().flat_map(|stripe| &stripe.tiles))
    }

    /// Gives each tile the `new_index` of its shard.
    pub fn renumber_shards(&mut self, new_index: &[u32]) {
        let tiles = self.tiles.iter_mut().chain(self.stripes.iter_mut().flat_map(|stripe| &mut stripe.tiles));
        tiles.for_each(|tile| tile.shard = new_index[tile.shard as usize]);
    }

    pub fn bins(&self) -> usize {
        self.first_bins[self.tiles.len()]
    }

    /// Does some `stripes` that [`run_all`] has left. The `bins` must be as it left them.
    pub fn run_binned<P: Program, K: Pass<P>>(
        &self,
        sending: &Sending<P>,
        stripes: &[&Stripe],
        bins: &[K::Total],
        send: (&SpareTotals<K::Total>, Take<K::Total>),
    ) -> Result<()> {
        self.run::<P, K>(sending, stripes, (&Sparse::Binned(bins), &ReadAhead::new([])), send)
    }

    fn run<P: Program, K: Pass<P>>(
        &self,
        sending: &Sending<P>,
        stripes: &[&Stripe],
        (sparse, ahead): (&Sparse<K::Total>, &ReadAhead),
        (spare, send): (&SpareTotals<K::Total>, Take<K::Total>),
    ) -> Result<()> {
        parallel_calls(stripes, |(scratch, buffers), stripe| {
            let mut totals = spare.lock().pop().unwrap_or_default();
            totals.clear();
            totals.resize(stripe.mirrors, K::Combiner::empty());
            self.fold::<P, K>(sending, stripe, sparse, (ahead, buffers), (&mut totals, scratch))?;
            send(stripe, &mut totals).map(|()| spare.lock().push(totals))
        })
        .map(drop)
    }

    /// Writes the total of each sparse row to its bin.
    fn fill<'a, P: Program, K: Pass<P>>(
        &self,
        sending: &Sending<P>,
        ahead: &ReadAhead,
        bins: &'a mut [K::Total],
    ) -> Result<&'a [K::Total]> {
        let skips_caches = size_of_val(bins) > UNCACHED_BYTES && can_skip_caches::<K::Total>();
        let mut rest = &mut *bins;
        let tiles = self
            .tiles
            .iter()
            .map(|tile| (tile, rest.split_off_mut(..tile.edges.rows()).expect("a bin for each row")));
        parallel_calls(tiles.filter(|(tile, _)| sending.includes::<K>(tile)), |buffer, (tile, bins)| {
            let block = tile.read(ahead, buffer)?;
            let source = sending.source(tile, block);
            source.load_for(block.classes());
            for class in block.classes() {
                if skips_caches && block.edges(class).len() == class.range().len() {
                    K::totals(sending.program, &source, class, (&mut bins[class.range()], Store::PastCaches));
                    continue;
                }
                for rows in class.chunks(CHUNK_BINS) {
                    let out = &mut bins[rows.range()];
                    prefetch_all(out, STREAM_AHEAD_BYTES);
                    K::totals(sending.program, &source, rows, (out, Store::InCache));
                }
            }
            Ok(())
        })?;
        Ok(bins)
    }

    fn hold<'a>(
        &self,
        included: &[bool],
        ahead: &ReadAhead,
        buffers: &'a mut Vec<PageBuffer>,
    ) -> Result<Vec<Option<BlockView<'a>>>> {
        buffers.resize_with(self.tiles.len(), PageBuffer::default);
        let read = |(tile, buffer): (&Tile, &'a mut _)| {
            included[tile.shard as usize].then(|| tile.read(ahead, buffer)).transpose()
        };
        self.tiles.iter().zip(buffers).map(read).collect()
    }

    /// Folds a stripe's rows into their mirrors' `totals`, block by block.
    fn fold<P: Program, K: Pass<P>>(
        &self,
        sending: &Sending<P>,
        stripe: &Stripe,
        sparse: &Sparse<K::Total>,
        (ahead, [map_buffer, tile_buffer]): (&ReadAhead, &mut [PageBuffer; 2]),
        (totals, scratch): (&mut [K::Total], &mut Vec<K::Total>),
    ) -> Result<()> {
        ahead.reach(&stripe.rows);
        let map = RowMap::read(&stripe.rows, map_buffer)?;
        let bins_of = |span: &Span| match (sparse, self.tiles.get(span.source())) {
            (Sparse::Binned(bins), Some(tile)) if sending.includes::<K>(tile) => {
                Some(&bins[self.first_bins[span.source()]..][span.rows()])
            }
            _ => None,
        };
        let mut later = map.spans().iter().filter_map(bins_of);
        let mut prefetch_next = || {
            let bins = later.next().unwrap_or_default();
            prefetch_all(&bins[..bins.len().min(STREAM_AHEAD_BYTES / size_of::<K::Total>().max(1))], 0);
        };
        (0..RUNS_AHEAD).for_each(|_| prefetch_next());

        for (source, map) in map.by_source() {
            let tile = self.tiles.get(source).unwrap_or_else(|| &stripe.tiles[source - self.tiles.len()]);
            if !sending.includes::<K>(tile) {
                continue;
            }
            let block = match sparse {
                _ if source >= self.tiles.len() => tile.read(ahead, tile_buffer)?,
                Sparse::Held(blocks) => blocks[source].expect("the pass includes it"),
                Sparse::Binned(bins) => {
                    let bins = &bins[self.first_bins[source]..];
                    for (span, mirrors) in map.iter() {
                        prefetch_next();
                        rows::scatter_bins::<_, K::Combiner>(
                            &bins[span.rows()],
                            mirrors,
                            &mut totals[span.first_mirror()..],
                        );
                    }
                    continue;
                }
            };
            map.fold::<P, K>(sending.program, &sending.source(tile, block), totals, scratch);
        }
        Ok(())
    }
}
