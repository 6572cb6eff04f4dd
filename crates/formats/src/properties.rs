//! Reads the columns that a program declares as properties, from the files of the vertices or of the edges.
//!
//! A row is given as words: a vertex's id or an edge's two ids, and then the numbers of the properties.

use std::ops::{ControlFlow, Range};

use lockstep_program::{Number, Property, PropertyOwner};
use lockstep_protocol::InputSpec;

use crate::file::InputFile;
use crate::file::encoding::Encoding;
use crate::listing::Edges;
use crate::listing::find::{FileSet, Stores};
use crate::reader::batch::TakeWords;
use crate::reader::columns::{Request, Table};
use crate::reader::opened::Opened;
use crate::{Error, Listing, NumberOf, Result, Room, TableSplit, Weights, parquet, text};

/// A cell of text and its delimiter have at least two bytes, and become a word.
const WORD_BYTES_A_BYTE: u64 = 4;

/// Reads one table of a listing, from any number of threads.
pub struct PropertyReader {
    stores: Stores,
    set: FileSet,
    /// This chooses the ids, as it did when the graph was read.
    request: Request,
    properties: Vec<Property>,
    room: Room,
}

impl PropertyReader {
    pub fn new(
        listing: &Listing,
        input: &InputSpec,
        (owner, properties): (PropertyOwner, &[Property]),
        room: Room,
    ) -> Result<PropertyReader> {
        let names = Vec::from_iter(properties.iter().map(|property| &property.name));
        let refuse =
            |why: &str| Err(Error::BadInput(format!("the program reads the columns {names:?} of the {why}")));
        let (set, table, choice) = match (owner, &listing.edges, &listing.vertices) {
            _ if listing.lift.is_some() => return refuse("input, which copies of a graph do not have"),
            (PropertyOwner::Edge, ..) if input.min_weight.is_some() => {
                return refuse("edges, so leave out --min-weight, and have the program skip the light edges");
            }
            (PropertyOwner::Edge, Edges::Files(set), _) => (set, Table::Edges, &listing.look.edges),
            (PropertyOwner::Edge, ..) => {
                return refuse("edges, so --input must be Parquet or text that has them");
            }
            (PropertyOwner::Vertex, _, Some(set)) => (set, Table::Vertices, &listing.look.vertices),
            (PropertyOwner::Vertex, _, None) => {
                return refuse("vertices; give a table that has them as --vertices");
            }
        };
        let request = Request::new(table, input, Weights::Ignored, choice.as_ref());
        Ok(PropertyReader {
            stores: set.open()?,
            set: set.clone(),
            request,
            properties: properties.to_vec(),
            room,
        })
    }

    /// They depend on nothing but the listing.
    pub fn splits(&self) -> Vec<TableSplit> {
        TableSplit::all(&self.set)
    }

    /// Hands the rows to `take` in the order of the file, until that breaks. `strings` must be there if the ids are strings.
    pub fn read(&self, split: &TableSplit, strings: Option<NumberOf<'_>>, take: TakeWords) -> Result<()> {
        let file = InputFile { room: self.room.clone(), ..self.stores.file(&self.set.files[split.file]) };
        let bytes = split.bytes.clone();
        match Opened::read(&file, false)? {
            Opened::Parquet(footer) => parquet::read_properties(
                file,
                &footer,
                bytes,
                (&self.request, &self.properties),
                strings,
                take,
            ),
            Opened::Text { encoding: Encoding::Plain, first_bytes, .. } => {
                let (columns, mut row) = (self.read_text(&file, first_bytes, bytes, strings)?, Vec::new());
                let rows = columns.iter().map(Vec::len).min().unwrap_or(0);
                let _ = (0..rows).try_for_each(|nth| {
                    row.clear();
                    row.extend(columns.iter().map(|column| column[nth]));
                    take(&mut row)
                });
                Ok(())
            }
            Opened::Text { .. } => Err(Error::BadInput(format!(
                "{} is compressed, but properties are read from Parquet or plain text; convert it",
                file.url
            ))),
        }
    }

    /// Returns the words of each column. The grammar of tables gives an id and one number, so each column takes a pass.
    fn read_text(
        &self,
        file: &InputFile,
        first_bytes: Vec<u8>,
        bytes: Range<u64>,
        strings: Option<NumberOf<'_>>,
    ) -> Result<Vec<Vec<u64>>> {
        let refuse = |why: String| Error::BadInput(format!("{}: {why}", file.url));
        let table = self.request.table;
        let ids = self.request.first_choice.get().into_iter().flat_map(|choice| choice.describe(table));
        let ids = Vec::from_iter(ids.take(table.id_columns()).filter_map(|column| column.name));
        if ids.len() < table.id_columns() {
            return Err(refuse(format!(
                "the program reads the column {:?}; add a header that names it",
                self.properties[0].name
            )));
        }
        file.room.admit(&file.url, "a part of its columns", (bytes.end - bytes.start) * WORD_BYTES_A_BYTE)?;
        let pass = |table, names: &[&String], word: &dyn Fn(i128, Option<Number>) -> Result<u64>| {
            let request = self.request.for_named(table, names);
            let (mut words, mut outcome) = (Vec::new(), Ok(()));
            text::read_table(
                file,
                first_bytes.clone(),
                bytes.clone(),
                &request,
                strings,
                &mut |id, number| {
                    outcome = word(id, number).map(|word| words.push(word));
                    if outcome.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
                },
            )
            .map_err(reword)?;
            words.shrink_to_fit();
            outcome.map(|()| words)
        };
        let of_property = |Property { name, kind, length }: &Property| {
            if length.is_some() {
                return Err(refuse(format!("the column {name:?} must hold lists, which only Parquet can")));
            }
            pass(Table::InitialValues, &[&ids[0], name], &|_, number| {
                let word = number
                    .ok_or_else(|| "a row has no number".to_owned())
                    .and_then(|number| kind.word_of(number));
                word.map_err(|why| refuse(format!("in the column {name:?}, {why}")))
            })
        };
        let of_ids = ids.iter().map(|name| pass(Table::Vertices, &[name], &|id, _| Ok(id as u64)));
        of_ids.chain(self.properties.iter().map(of_property)).collect()
    }
}

/// The rules that properties borrow give their advice in terms of initial values.
fn reword(error: Error) -> Error {
    match error {
        Error::BadInput(why) => Error::BadInput(
            why.replace(Table::InitialValues.option(), "the program's properties")
                .replace("an initial value", "a property"),
        ),
        error => error,
    }
}
