//! Tables of initial values, seeds and targets: rows of an id and perhaps a number, such as an earlier job wrote.
//!
//! Each row is in exactly one [`TableSplit`]. Text is cut at lines, and Parquet at row groups. Bare ids are read by the
//! rules for `--vertices`, and ids with numbers by those for `--initial`.

use std::ops::{ControlFlow, Range};

use lockstep_program::Number;
use lockstep_protocol::{ChosenColumn, ColumnRole, InputSpec, VertexTable};
use lockstep_store::{Object, Store};

use crate::file::encoding::Encoding;
use crate::file::{BUCKET_READ_BYTES, GLANCE_BYTES, InputFile, damaged};
use crate::listing::find::{self, FileSet};
use crate::listing::preview::TableLook;
use crate::parquet::Footer;
use crate::reader::batch::NumberOf;
use crate::reader::columns::{Choice, Request, Table};
use crate::{Error, IdType, Listing, Result, Room, Stamp, Weights, parquet, text};

const SPLIT_BYTES: u64 = BUCKET_READ_BYTES;

/// Reads one table of a listing, from any number of threads.
pub struct TableReader {
    table: VertexTable,
    store: Store,
    set: FileSet,
    request: Request,
    room: Room,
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
        for (file, &Object { bytes, .. }) in set.files.iter().enumerate() {
            let split = |start| TableSplit { file, bytes: start..bytes.min(start + SPLIT_BYTES) };
            splits.extend((0..bytes).step_by(SPLIT_BYTES as usize).map(split));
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
        let look = |has_values| {
            let reader = TableReader::open(set, input, table, &TableLook { has_values, choice: None })?;
            Ok(TableLook { has_values, choice: reader.first_choice().map_err(|error| reader.reword(error))? })
        };
        let may_have_weights =
            table == VertexTable::Seeds && input.seeds.as_ref().is_some_and(|it| it.may_have_weights);
        match columns_of(input, table).len() {
            0 if may_have_weights => match look(false) {
                Ok(bare) if bare.choice.as_ref().is_none_or(Choice::has_one_column) => Ok(bare),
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
        };
        let columns = self.choice.iter().flat_map(|choice| choice.describe(self.rules()));
        columns.zip(roles).map(|(column, role)| ChosenColumn { role, ..column }).collect()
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
    }
}

impl TableReader {
    /// `None` if the job has no such table.
    pub fn new(listing: &Listing, input: &InputSpec, table: VertexTable) -> Result<Option<TableReader>> {
        let found = listing.tables.get(&table).zip(listing.look.tables.get(&table));
        found.map(|(set, look)| TableReader::open(set, input, table, look)).transpose()
    }

    fn open(set: &FileSet, input: &InputSpec, table: VertexTable, look: &TableLook) -> Result<TableReader> {
        let names = columns_of(input, table).to_vec();
        if ![0, look.rules().needed_columns()].contains(&names.len()) {
            let (option, needs) = (table.option(), look.rules().needs());
            return Err(Error::BadInput(format!("the columns of {option} are {needs}, not {names:?}")));
        }
        let request = Request::new(look.rules(), input, Weights::Ignored, look.choice.as_ref());
        let request = Request { names, values_are_weights: table == VertexTable::Seeds, ..request };
        Ok(TableReader {
            table,
            store: find::open(&set.root)?,
            set: set.clone(),
            request,
            room: Room::default(),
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

    /// Hands the rows to `take` in the order of the file, until that breaks. An id that no graph with these `ids` could
    /// have is given as an error. `strings` must be there if the ids are strings.
    pub fn read_each(
        &self,
        split: &TableSplit,
        ids: IdType,
        strings: Option<NumberOf<'_>>,
        take: &mut dyn FnMut(Result<u64, i128>, Number) -> ControlFlow<()>,
    ) -> Result<()> {
        let (file, first_bytes, encoding) = self.open_file(split.file)?;
        let checked = |id, value: Option<Number>| {
            let (value, url) = (value.unwrap_or(Number::U64(1)), &file.url);
            let weight = f64::from(value);
            if self.request.values_are_weights && !(weight >= 0.0 && weight.is_finite()) {
                return Err(Error::BadInput(format!(
                    "{url} has the weight {weight}; each must be finite, and 0 or more"
                )));
            }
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
        match encoding {
            Encoding::Plain => text::read_table(&file, first_bytes, bytes, request, strings, take),
            _ => parquet::read_table(
                file.clone(),
                &Footer::read(&file, first_bytes)?,
                bytes,
                request,
                strings,
                take,
            ),
        }
        .map_err(|error| self.reword(error))?;
        misfit
    }

    /// The rules that a table borrows give their advice in terms of their own options.
    fn reword(&self, error: Error) -> Error {
        let option = match self.table {
            VertexTable::Initial => return error,
            VertexTable::Seeds => "--seed-columns",
            VertexTable::Targets => "--target-column",
        };
        let words = [
            ("--initial-columns ID,VALUE", "--seed-columns ID[,WEIGHT]"),
            ("--initial-columns", option),
            ("--vertex-column", option),
            (
                "as an initial value must be;",
                "as a seed's weight must be; pass --seed-columns ID if there are none, or",
            ),
        ];
        match error {
            Error::BadInput(why) => {
                Error::BadInput(words.iter().fold(why, |why, (old, new)| why.replace(old, new)))
            }
            error => error,
        }
    }

    /// Reads the top of each file until one shows its columns.
    fn first_choice(&self) -> Result<Option<Choice>> {
        for index in 0..self.set.files.len() {
            match self.open_file(index)? {
                (file, first_bytes, Encoding::Plain) => text::read_top(&file, first_bytes, &self.request)?,
                (file, first_bytes, _) => {
                    Footer::read(&file, first_bytes)?.table_columns(
                        &file.url,
                        &self.request,
                        self.request.ids.are_strings().then_some(&|_| 0),
                    )?;
                }
            }
            if let Some(choice) = self.request.first_choice.get() {
                return Ok(Some(choice.clone()));
            }
        }
        Ok(None)
    }

    /// Returns the file with its first bytes, and whether it is plain text or Parquet.
    fn open_file(&self, index: usize) -> Result<(InputFile, Vec<u8>, Encoding)> {
        let (object, mut first_bytes) = (self.set.files[index].clone(), Vec::new());
        let file = InputFile {
            store: self.store.clone(),
            url: self.set.url_of(&object),
            object,
            is_glance: false,
            room: self.room.clone(),
            read_ahead: Default::default(),
        };
        file.read(0..GLANCE_BYTES, &mut first_bytes)?;
        let named = Encoding::from_name(&file.object.path);
        match (named, Encoding::from_first_bytes(&first_bytes)) {
            (Encoding::Plain, Encoding::Plain) | (Encoding::Parquet, Encoding::Parquet) => {
                Ok((file, first_bytes, named))
            }
            (Encoding::Parquet, _) => Err(damaged(&file.url, named, "it starts as none does")),
            _ => Err(Error::BadInput(format!(
                "{} cannot be given as {}, which takes plain text, or Parquet in files named *.parquet",
                file.url,
                self.table.option()
            ))),
        }
    }
}

/// Refuses a folder that a job has not finished writing, which would make many vertices look new.
pub(crate) fn check_complete(set: &FileSet, table: VertexTable) -> Result<()> {
    let is_part = |file: &Object| {
        let number = file.path.strip_prefix("part-").and_then(|rest| rest.split_once('.'));
        number
            .is_some_and(|(number, _)| number.len() >= 5 && number.bytes().all(|byte| byte.is_ascii_digit()))
    };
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
