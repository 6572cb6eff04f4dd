//! Tables of initial values, seeds, targets and a subgraph's vertices: rows of an id and perhaps a number, such as an earlier job wrote.
//!
//! Each row is in exactly one [`TableSplit`]. Plain text is cut at lines, and Parquet at row groups. Bare ids are read by the
//! rules for `--vertices`, and ids with numbers by those for `--initial`.

use std::ops::{ControlFlow, Range};

use lockstep_program::Number;
use lockstep_protocol::{ChosenColumn, ColumnRole, InputSpec, VertexTable};
use lockstep_store::Object;

use crate::file::encoding::Encoding;
use crate::file::{BUCKET_READ_BYTES, InputFile};
use crate::listing::decision::{decide, read_top};
use crate::listing::evidence::Evidence;
use crate::listing::find::{self, FileSet, Stores};
use crate::listing::preview::TableLook;
use crate::parquet::Parquet;
use crate::reader::batch::NumberOf;
use crate::reader::columns::{Request, Table};
use crate::reader::names::is_named_as_a_part;
use crate::reader::opened::Opened;
use crate::reader::schema::Schema;
use crate::recognise::Format;
use crate::text::Text;
use crate::{Error, IdType, Listing, Result, Room, Stamp, Weights};

const SPLIT_BYTES: u64 = BUCKET_READ_BYTES;

/// Reads one table of a listing, from any number of threads.
pub struct TableReader {
    table: VertexTable,
    stores: Stores,
    set: FileSet,
    request: Request,
    room: Room,
    evidence: Evidence,
}

pub struct TableSplit {
    pub(crate) file: usize,
    /// Of text, it has the lines that start in these. Of Parquet, it has the row groups that would if all rows were
    /// equally long.
    pub(crate) bytes: Range<u64>,
}

impl TableSplit {
    pub(crate) fn all(set: &FileSet) -> Vec<TableSplit> {
        let mut splits = Vec::new();
        for (file, &Object { bytes, ref path, .. }) in set.files.iter().enumerate() {
            let step = if Encoding::from_name(path).is_splittable() { SPLIT_BYTES } else { bytes.max(1) };
            let split = |start| TableSplit { file, bytes: start..bytes.min(start + step) };
            splits.extend((0..bytes).step_by(step as usize).map(split));
        }
        splits
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }
}

impl TableLook {
    /// `None` if the job has no such table. A second column of seeds is never ignored by a program that reads weights,
    /// unless the user has chosen the columns.
    pub(crate) fn at(listing: &Listing, input: &InputSpec, table: VertexTable) -> Result<Option<TableLook>> {
        let Some(set) = listing.tables.get(&table) else { return Ok(None) };
        if table == VertexTable::Pairs {
            return TableLook::at_pairs(listing, set, input).map(Some);
        }
        let look = |has_values| {
            let reader = TableReader::open(set, input, table, &TableLook { has_values, schema: None })?;
            let schema = decide(set, &reader.request, || reader.first_schema());
            Ok(TableLook { has_values, schema: schema.map_err(|error| reader.reword(error))? })
        };
        let may_have_weights =
            table == VertexTable::Seeds && input.seeds.as_ref().is_some_and(|it| it.may_have_weights);
        match columns_of(input, table).len() {
            0 if may_have_weights => match look(false) {
                Ok(bare) if bare.schema.as_ref().is_none_or(Schema::has_one_column) => Ok(bare),
                Ok(_) => look(true),
                Err(error) => look(true).map_err(|_| error),
            },
            columns => look(table == VertexTable::Initial || columns == 2),
        }
        .map(Some)
    }

    pub(crate) fn describe(&self, table: VertexTable) -> Vec<ChosenColumn> {
        let roles = match table {
            VertexTable::Initial => [ColumnRole::InitialId, ColumnRole::InitialValue],
            VertexTable::Seeds => [ColumnRole::Seed, ColumnRole::SeedWeight],
            VertexTable::Targets => [ColumnRole::ListedTarget; 2],
            VertexTable::Pairs => [ColumnRole::Seed, ColumnRole::ListedTarget],
            VertexTable::Within => [ColumnRole::KeptVertex; 2],
            VertexTable::Without => [ColumnRole::RemovedVertex; 2],
        };
        self.schema.iter().flat_map(|schema| schema.describe(&roles)).collect()
    }

    fn rules(&self) -> Table {
        if self.has_values { Table::InitialValues } else { Table::Vertices }
    }
}

/// Returns the columns that the user has chosen, if any.
pub(crate) fn columns_of(input: &InputSpec, table: VertexTable) -> &[String] {
    match table {
        VertexTable::Initial => &input.initial_columns,
        VertexTable::Seeds => input.seeds.as_ref().map_or(&[], |table| &table.columns),
        VertexTable::Targets => input.targets.as_ref().map_or(&[], |table| &table.columns),
        VertexTable::Pairs => input.pairs.as_ref().map_or(&[], |table| &table.columns),
        VertexTable::Within => input.within.as_ref().map_or(&[], |table| &table.columns),
        VertexTable::Without => input.without.as_ref().map_or(&[], |table| &table.columns),
    }
}

impl TableReader {
    /// `None` if the job has no such table.
    pub fn new(listing: &Listing, input: &InputSpec, table: VertexTable) -> Result<Option<TableReader>> {
        let found = listing.tables.get(&table).zip(listing.look.tables.get(&table));
        let reader = found.map(|(set, look)| TableReader::open(set, input, table, look)).transpose()?;
        Ok(reader.map(|reader| TableReader { evidence: listing.evidence.on(&reader.set), ..reader }))
    }

    fn open(set: &FileSet, input: &InputSpec, table: VertexTable, look: &TableLook) -> Result<TableReader> {
        let names = columns_of(input, table).to_vec();
        if ![0, look.rules().needed_columns()].contains(&names.len()) {
            let (option, needs) = (table.option(), look.rules().needs());
            return Err(Error::BadInput(format!("the columns of {option} are {needs}, not {names:?}")));
        }
        let request = Request::new(look.rules(), input, Weights::Ignored, look.schema.as_ref());
        let is_of_subgraph = matches!(table, VertexTable::Within | VertexTable::Without);
        let request =
            Request { names, values_are_weights: table == VertexTable::Seeds, is_of_subgraph, ..request };
        Ok(TableReader {
            table,
            stores: set.open()?,
            set: set.clone(),
            request,
            room: Room::default(),
            evidence: Evidence::default(),
        })
    }

    /// If not, every row's number is 1.
    pub fn has_values(&self) -> bool {
        self.request.table == Table::InitialValues
    }

    /// Its decoders will ask `room` before they take much memory.
    pub fn within(self, room: Room) -> Self {
        Self { room, ..self }
    }

    /// They depend on nothing but the listing.
    pub fn splits(&self) -> Vec<TableSplit> {
        TableSplit::all(&self.set)
    }

    /// As [`Listing::stamp`].
    pub fn stamp(&self, split: &TableSplit) -> Option<Stamp> {
        Stamp::of(&self.set.url_of(&self.set.files[split.file]))
    }

    /// As [`Listing::check_read`].
    pub fn check_read(&self, split: &TableSplit) -> Result<()> {
        // One split answers for its whole file.
        let url = self.set.url_of(&self.set.files[split.file]);
        if split.bytes.start == 0 { self.evidence.check_read(&url) } else { Ok(()) }
    }

    /// Hands the rows to `take` in the order of the file, until that breaks. An id that no graph with these `ids` could
    /// have is given as an error. `strings` must be there if the ids are strings.
    pub fn read_each(
        &self,
        split: &TableSplit,
        ids: IdType,
        strings: Option<NumberOf<'_>>,
        take: &mut dyn FnMut(Result<u64, i128>, Number) -> ControlFlow<()>,
    ) -> Result<()> {
        let (file, opened) = self.open_file(split.file)?;
        let checked = |id, value: Option<Number>| {
            let (value, url) = (value.unwrap_or(Number::U64(1)), &file.url);
            let weight = f64::from(value);
            if self.request.values_are_weights && !(weight >= 0.0 && weight.is_finite()) {
                return Err(Error::BadInput(format!(
                    "{url} has the weight {weight}; each must be finite, and 0 or more"
                )));
            }
            // The weights 3 and 3.0 are one.
            let value = if self.request.values_are_weights { Number::F64(weight.abs()) } else { value };
            Ok((if strings.is_some() { Ok(id as u64) } else { ids.id_in(url, id)?.ok_or(id) }, value))
        };
        let mut misfit = Ok(());
        let take = &mut |id, value| match checked(id, value) {
            Ok((id, value)) => take(id, value),
            Err(error) => {
                misfit = Err(error);
                ControlFlow::Break(())
            }
        };
        let (bytes, request) = (split.bytes.clone(), &self.request);
        match opened {
            Opened::Text { encoding, first_bytes, .. } => {
                Text { file: &file, encoding, request, strings }.read_table(first_bytes, bytes, take)
            }
            Opened::Parquet(footer) => {
                Parquet { file: &file, footer: &footer, request, strings }.read_table(bytes, take)
            }
        }
        .map_err(|error| self.reword(error))?;
        misfit
    }

    fn reword(&self, error: Error) -> Error {
        let option = match self.table {
            VertexTable::Initial | VertexTable::Pairs => return error,
            VertexTable::Seeds => "--seed-columns",
            VertexTable::Targets => "--target-column",
            VertexTable::Within => "--within-column",
            VertexTable::Without => "--without-column",
        };
        error.reworded(&[
            ("--initial-columns ID,VALUE", "--seed-columns ID[,WEIGHT]"),
            ("--initial-columns", option),
            ("--vertex-column", option),
            (
                "as an initial value must be;",
                "as a seed's weight must be; pass --seed-columns ID if there are none, or",
            ),
        ])
    }

    /// Reads the top of each file until one shows its columns.
    fn first_schema(&self) -> Result<Option<Schema>> {
        for index in (0..self.set.files.len()).take_while(|_| self.request.schema.get().is_none()) {
            let (file, opened) = self.open_file(index)?;
            read_top(&file, opened, &self.request)?;
        }
        Ok(self.request.schema.get().cloned())
    }

    fn open_file(&self, index: usize) -> Result<(InputFile, Opened)> {
        let file = InputFile { room: self.room.clone(), ..self.stores.file(&self.set.files[index]) };
        match Opened::for_request(&self.request, &file, false)? {
            Opened::Text { format: Format::Declared(declared), .. } => Err(Error::BadInput(format!(
                "{} is a {} file, and {} takes a table in text or Parquet",
                file.url,
                declared.name(),
                self.table.option()
            ))),
            opened => Ok((file, opened)),
        }
    }
}

/// Refuses a folder that a job has not finished writing, which would make many vertices look new.
pub(crate) fn check_complete(set: &FileSet, table: VertexTable) -> Result<()> {
    let is_part = |file: &Object| !file.path.contains('/') && is_named_as_a_part(&set.url_of(file));
    if set.root != set.url || !set.files.iter().all(is_part) {
        return Ok(());
    }
    match find::open(&set.root)?.head("_SUCCESS") {
        Ok(_) => Ok(()),
        Err(lockstep_store::Error::NotFound(_)) => Err(Error::BadInput(format!(
            "{0} has no _SUCCESS, so parts may be missing; to use it all the same, give {1} '{0}/part-*'",
            set.url,
            table.option()
        ))),
        Err(error) => Err(Error::from_store(&set.url, error)),
    }
}
