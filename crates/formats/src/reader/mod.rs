//! From a split to batches, whatever its file turns out to hold.

pub(crate) mod batch;
pub(crate) mod columns;
mod min_weight;
pub(crate) mod names;
pub(crate) mod opened;
pub(crate) mod precision;
pub(crate) mod schema;
mod written;

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use lockstep_generate::{Graph, Hashing, Lift, Recipe};
use lockstep_protocol::InputSpec;
use lockstep_store::{Object, Store};
use parking_lot::Mutex;
use rayon::prelude::*;

use self::batch::{Batch, NumberOf, Sink, Weights, check_weight};
use self::columns::{Request, Table};
use self::min_weight::MinWeight;
use self::opened::{Opened, RecentFiles};
use self::precision::NarrowFloats;
use self::schema::Schema;
use crate::bvgraph::BvGraph;
use crate::file::InputFile;
use crate::file::encoding::Encoding;
use crate::id_type::IdNotes;
use crate::listing::Edges;
use crate::listing::find::{self, FileSet, Stores};
use crate::parquet::Parquet;
use crate::recognise::Format;
use crate::text::Text;
use crate::text::declared::Wanted;
use crate::{Error, IdsSeen, Integer, Listing, ReadAhead, Result, Room, Split, generated, prepared};

/// A footer may claim any number of rows, so no more than this is believed.
const MOST_ROWS_A_BYTE: f64 = 2.0;

/// Reads the splits of one listing, from any number of threads.
pub struct Reader {
    edges: EdgeSource,
    /// There is one for each table that has files.
    sources: Vec<Source>,
    lift: Option<Lift>,
    min_weight: Option<MinWeight>,
    /// It is applied to the ids of the lift.
    hashing: Option<Hashing>,
    is_in_fetch_order: bool,
    input: InputSpec,
    id_notes: Arc<IdNotes>,
    has_mirrored: AtomicBool,
    narrow_floats: Mutex<NarrowFloats>,
    /// These are the weights that the program accepts, if they are checked only once the job has left out its vertices.
    deferred: Option<Weights>,
    /// Whether the caller would give another answer if each edge led both ways.
    follows_direction: bool,
    doubt_about_weights: Option<String>,
    is_distinct: bool,
    /// Whether the caller adds the reversed copies of a symmetric matrix's entries.
    is_undirected: bool,
    /// Whether the caller will stop after the first batch.
    pub(crate) is_glance: bool,
    room: Room,
}

enum EdgeSource {
    Files,
    Generated(Graph, Weights),
    Prepared(prepared::Folder, Store, Weights),
    BvGraph(BvGraph, InputFile),
}

struct Source {
    stores: Stores,
    set: FileSet,
    request: Request,
    recent: RecentFiles,
    /// This is of the first Parquet file with rows that has been read.
    rows_a_byte: OnceLock<f64>,
    /// Whether the file that was opened last is read from end to end. The next is taken to be like it.
    is_read_through: AtomicBool,
}

impl Reader {
    pub fn new(listing: &Listing, input: &InputSpec, weights: Weights) -> Result<Reader> {
        if weights != Weights::Ignored {
            listing.check_fit_for_weights()?;
        }
        Reader::for_a_copy(listing, input, weights)
    }

    /// As [`Self::new`], for whoever keeps the [provenance](Self::provenance) with the edges. That has any doubt about the weights.
    pub fn for_a_copy(listing: &Listing, input: &InputSpec, weights: Weights) -> Result<Reader> {
        let names = &input.columns;
        if !matches!(names.len(), 0 | 2 | 3) {
            return Err(Error::BadInput(format!(
                "--columns takes the names of the source, the target and optionally the weight, not {names:?}"
            )));
        }
        let narrow_floats =
            listing.prepared_files().map_or(listing.look.narrow_floats, |it| it.provenance.narrow_floats);
        let min_weight =
            input.min_weight.map(|least| MinWeight { least, wanted: weights, narrow: narrow_floats });
        let weights = min_weight.map_or(weights, MinWeight::weights_to_read);
        if min_weight.is_some() {
            listing.check_fit_for_weights()?;
        }
        let id_notes = Arc::<IdNotes>::default();
        let source = |(table, set): (Table, &FileSet)| {
            let weights = if table == Table::Labels { Weights::Ignored } else { weights };
            let request = Request::new(table, input, weights, listing.look.schema(table));
            set.open().map(|stores| Source {
                stores,
                set: set.clone(),
                request: Request { id_notes: id_notes.clone(), ..request },
                recent: RecentFiles::default(),
                rows_a_byte: OnceLock::new(),
                is_read_through: false.into(),
            })
        };
        let recipe = Recipe::from_url(&input.edges)?;
        let is_in_fetch_order = recipe.as_ref().is_some_and(Recipe::is_in_fetch_order);
        Ok(Reader {
            edges: match &listing.edges {
                Edges::Files(_) => EdgeSource::Files,
                Edges::Generated(spec) if is_in_fetch_order => {
                    EdgeSource::Generated(Graph::new(spec)?.in_fetch_order(), weights)
                }
                Edges::Generated(spec) => EdgeSource::Generated(Graph::new(spec)?, weights),
                Edges::Prepared(folder) => {
                    EdgeSource::Prepared(folder.clone(), find::open(&folder.set.root)?, weights)
                }
                Edges::BvGraph(graph) => EdgeSource::BvGraph(graph.clone(), graph.open_graph_file()?),
            },
            sources: listing.sets().map(source).collect::<Result<_>>()?,
            lift: listing.lift,
            min_weight,
            hashing: recipe.and_then(|recipe| recipe.hashing()),
            is_in_fetch_order,
            input: input.clone(),
            id_notes,
            has_mirrored: listing.prepared_files().is_some_and(prepared::Folder::has_mirrored_entries).into(),
            narrow_floats: narrow_floats.into(),
            deferred: None,
            follows_direction: false,
            doubt_about_weights: listing.doubt_about_weights().cloned(),
            is_distinct: listing.is_distinct(input),
            is_undirected: input.undirected,
            is_glance: false,
            room: Room::default(),
        })
    }

    /// Its decoders will ask `room` before they take much memory.
    pub fn within(self, room: Room) -> Self {
        Self { room, ..self }
    }

    /// For a program that makes every edge lead both ways. It is given a symmetric matrix as with `undirected`.
    pub fn for_undirected_program(self) -> Self {
        Self { is_undirected: true, ..self }
    }

    /// For a program whose answer would change if each edge led both ways.
    pub fn for_directed_program(self) -> Self {
        Self { follows_direction: true, ..self }
    }

    /// For a caller that applies `--within` and `--without`. If the job has either, batches may have any weights, even NaN, and the
    /// caller must [check](Self::check_weights) those that stay.
    pub fn deferring_weights(mut self) -> Self {
        if !self.input.removes_vertices() {
            return self;
        }
        let weights = match (&mut self.edges, self.sources.first_mut()) {
            (EdgeSource::Prepared(.., weights), _) => weights,
            (EdgeSource::Files, Some(Source { request, .. })) => {
                request.defers_weights = true;
                &mut request.weights
            }
            _ => return self,
        };
        if *weights != Weights::Ignored {
            self.deferred = Some(std::mem::replace(weights, Weights::Any));
        }
        self
    }

    /// Spells a numeric id as the reads so far suggest.
    pub fn spell(&self, id: u64) -> String {
        self.ids_seen().decide().map_or(id.into(), |ids| ids.signedness().number(id)).to_string()
    }

    /// Fails if one of these `weights` of a split is at fault. `ends_of` spells the ends of the nth edge.
    pub fn check_weights(
        &self,
        split: &Split,
        weights: impl IntoIterator<Item = f64>,
        ends_of: impl FnOnce(usize) -> [String; 2],
    ) -> Result<()> {
        let Some(accepted) = self.deferred else { return Ok(()) };
        let fault = weights
            .into_iter()
            .enumerate()
            .find_map(|(nth, it)| Some((nth, check_weight(it, accepted).err()?)));
        let Some((nth, why)) = fault else { return Ok(()) };
        let file = self.source(split.table).map(|Source { set, .. }| set.url_of(&set.files[split.file]));
        let (url, [one, other]) = (file.as_ref().unwrap_or(&self.input.edges), ends_of(nth));
        Err(Error::BadInput(format!("{url}: the weight of the edge between {one} and {other} {why}")))
    }

    /// Whether reads wait for a network, so that it pays to read more splits at once than there are cores.
    pub fn is_remote(&self) -> bool {
        match &self.edges {
            EdgeSource::Files => self.source(Table::Edges).is_some_and(|it| !it.stores.are_local()),
            EdgeSource::Prepared(_, store, _) => !store.is_local(),
            EdgeSource::BvGraph(_, file) => !file.store.is_local(),
            EdgeSource::Generated(..) => false,
        }
    }

    /// What all reads so far have shown of the ids' type.
    pub fn ids_seen(&self) -> IdsSeen {
        let seen = self.id_notes.seen();
        // These ids have the type that `lockstep generate` writes, since a lift outgrows its base's.
        let is_generated = self.lift.is_some() || matches!(self.edges, EdgeSource::Generated(..));
        if is_generated { seen.declared_as(Integer::U64) } else { seen }
    }

    /// What all reads so far have shown of the input, and a copy of its edges would not.
    pub fn provenance(&self) -> prepared::Provenance {
        prepared::Provenance {
            has_mirrored_entries: self.has_mirrored.load(Ordering::Relaxed),
            ids: Some(self.input.ids),
            narrow_floats: *self.narrow_floats.lock(),
            doubt_about_weights: self.doubt_about_weights.clone(),
            is_distinct: self.is_distinct,
        }
    }

    /// Hands `sink` the rows of `split` in file order, until it breaks. Batches have at most 16,384 rows,
    /// and their boundaries depend only on the split. `undirected` is left to the caller, who is
    /// then given only one direction of the edges of a symmetric matrix.
    ///
    /// After an error, discard what the split gave: a checksum may come after the rows that it covers.
    pub fn read(&self, split: &Split, sink: &mut dyn FnMut(Batch<'_>) -> ControlFlow<()>) -> Result<()> {
        self.read_with(split, &ReadAhead::default(), None, sink)
    }

    /// As [`Self::read`] or [`Self::read_strings`], for one of several splits that share a read-ahead and are read in order.
    pub fn read_with(
        &self,
        split: &Split,
        ahead: &ReadAhead,
        strings: Option<NumberOf<'_>>,
        sink: &mut dyn FnMut(Batch<'_>) -> ControlFlow<()>,
    ) -> Result<()> {
        let read = |sink: &mut Sink<'_>| {
            let read_base = |sink: &mut Sink<'_>| self.read_base(split, ahead, strings, sink);
            let Some(lift) = self.lift else { return read_base(sink) };
            let copy_of = |source| {
                if self.is_in_fetch_order { lift.fetched_copy(split.copy, source) } else { split.copy }
            };
            let rename =
                |ids: &mut [u64]| self.hashing.iter().for_each(|it| generated::hash(ids, it, &self.id_notes));
            generated::lifted(lift, copy_of, rename, sink, read_base)
        };
        // Earlier labels have no weights, and all count.
        match self.min_weight.filter(|_| split.table != Table::Labels) {
            Some(min_weight) => read(&mut min_weight.filter(sink)),
            None => read(sink),
        }
    }

    /// As [`Self::read`], for an input whose ids are strings. The calls of `number_of`, and their order,
    /// depend only on the split.
    pub fn read_strings(
        &self,
        split: &Split,
        number_of: NumberOf<'_>,
        sink: &mut dyn FnMut(Batch<'_>) -> ControlFlow<()>,
    ) -> Result<()> {
        self.read_with(split, &ReadAhead::default(), Some(number_of), sink)
    }

    /// Whether a split of the edges can give vertices too. This reads the start of each file.
    pub(crate) fn edge_files_list_vertices(&self) -> Result<bool> {
        let Some(Source { stores, set, .. }) = self.source(Table::Edges) else {
            return Ok(!matches!(self.edges, EdgeSource::Generated(..)));
        };
        let lists_vertices = |object: &Object| {
            let file = InputFile { is_glance: true, ..stores.file(object) };
            Ok(matches!(Opened::read(&file, false)?, Opened::Text { format: Format::Declared(_), .. }))
        };
        set.files.par_iter().map(lists_vertices).try_reduce(|| false, |one, other| Ok(one || other))
    }

    /// Returns about how many rows the edge files have, if one has been read and is Parquet. It takes all to be as dense.
    pub(crate) fn parquet_rows(&self) -> Option<u64> {
        let Source { set, rows_a_byte, .. } = self.source(Table::Edges)?;
        let bytes: u64 = set.files.iter().map(|file| file.bytes).sum();
        Some((rows_a_byte.get()?.min(MOST_ROWS_A_BYTE) * bytes as f64) as u64)
    }

    /// Returns the schema of the first file of this table that has been read.
    pub(crate) fn schema(&self, table: Table) -> Option<Schema> {
        self.source(table)?.request.schema.get().cloned()
    }

    fn note_precision(&self, narrow: NarrowFloats) {
        let mut all = self.narrow_floats.lock();
        *all = all.merge(narrow);
    }

    fn source(&self, table: Table) -> Option<&Source> {
        self.sources.iter().find(|source| source.request.table == table)
    }

    pub(crate) fn read_base(
        &self,
        split: &Split,
        ahead: &ReadAhead,
        strings: Option<NumberOf<'_>>,
        sink: &mut Sink<'_>,
    ) -> Result<()> {
        let Some(Source { stores, set, request, recent, rows_a_byte, is_read_through }) =
            self.source(split.table)
        else {
            return match &self.edges {
                EdgeSource::Generated(graph, weights) => {
                    generated::read(graph, *weights, split, &self.id_notes, sink);
                    Ok(())
                }
                EdgeSource::Prepared(folder, store, weights) => match strings {
                    Some(number_of) => {
                        folder.read_strings(store, split, *weights, &self.room, number_of, sink)
                    }
                    None => folder.read(store, split, *weights, &self.id_notes, sink),
                },
                EdgeSource::BvGraph(graph, file) => graph.read(file, split, sink),
                EdgeSource::Files => panic!("the split is of another listing"),
            };
        };
        let mut file = InputFile {
            is_glance: self.is_glance,
            room: self.room.clone(),
            ..stores.file(&set.files[split.file])
        };
        let is_remote = file.reads_ahead();
        let ahead_if =
            |is_read_through| if is_remote && is_read_through { ahead.clone() } else { ReadAhead::default() };

        file.read_ahead = ahead_if(split.piece == 0 && is_read_through.load(Ordering::Relaxed));
        let opened = match split.pieces {
            1 => Arc::new(Opened::for_request(request, &file, true)?),
            _ => recent.open(request, split.file, &file)?,
        };
        if let Opened::Parquet(footer) = &*opened
            && footer.rows() > 0
        {
            rows_a_byte.get_or_init(|| footer.rows() as f64 / file.object.bytes as f64);
        }
        let goes_through = match &*opened {
            Opened::Parquet(footer) => {
                is_remote && Parquet { file: &file, footer, request, strings }.is_read_through()
            }
            Opened::Text { .. } => true,
        };
        is_read_through.store(goes_through, Ordering::Relaxed);
        file.read_ahead = ahead_if(goes_through);
        let opened = if split.piece == 0 { opened.with_start_checked(&file)? } else { opened };
        let (encoding, format, first_bytes) = match &*opened {
            Opened::Parquet(footer) => {
                let parquet = Parquet { file: &file, footer, request, strings };
                self.note_precision(parquet.precision());
                return parquet.read(split, sink);
            }
            Opened::Text { encoding, format, first_bytes } => (*encoding, *format, first_bytes.clone()),
        };
        format.check_use(&file.url, split.table, &self.input, self.follows_direction)?;
        let range = match encoding {
            Encoding::Plain => file.in_grains(split.share_of(file.object.bytes)),
            // If its name hid the compression, the file was cut into pieces; the first then takes it all.
            _ if split.piece > 0 => return Ok(()),
            _ => 0..file.object.bytes,
        };
        let text = Text { file: &file, encoding, request, strings };
        match format {
            Format::Declared(declared) => {
                let wanted = Wanted {
                    weights: request.weights,
                    is_undirected: self.is_undirected,
                    has_mirrored: &self.has_mirrored,
                };
                // Such a file lists all of its vertices, so the ends of its edges show nothing more.
                let sink = &mut |batch: Batch| {
                    if let Batch::Vertices(ids) = batch {
                        self.id_notes.note_column(&file.url, ids, false);
                    }
                    sink(batch)
                };
                declared.read(&text, first_bytes, range, wanted, sink)
            }
            _ => text.read(first_bytes, range, sink),
        }
    }
}
