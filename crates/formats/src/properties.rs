//! Reads the columns that a program declares as properties, from the files of the vertices or of the edges.
//!
//! A row is given as words: a vertex's id or an edge's two ids, then the edge's weight unless weights are ignored, and then
//! the numbers of the properties.

use lockstep_program::{Property, PropertyOwner};
use lockstep_protocol::InputSpec;

use crate::file::InputFile;
use crate::file::encoding::Encoding;
use crate::listing::Edges;
use crate::listing::find::{FileSet, Stores};
use crate::parquet::Parquet;
use crate::reader::batch::TakeWords;
use crate::reader::columns::{Request, Table};
use crate::reader::opened::Opened;
use crate::recognise::Format;
use crate::text::Text;
use crate::{Error, Listing, NumberOf, Result, Room, TableSplit, Weights};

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
        weights: Weights,
        room: Room,
    ) -> Result<PropertyReader> {
        let names = Vec::from_iter(properties.iter().map(|property| &property.name));
        let refuse =
            |why: &str| Err(Error::BadInput(format!("the program reads the columns {names:?} of the {why}")));
        let (set, table) = match (owner, &listing.edges, &listing.vertices) {
            _ if listing.lift.is_some() => return refuse("input, which copies of a graph do not have"),
            (PropertyOwner::Edge, ..) if input.min_weight.is_some() => {
                return refuse("edges, so leave out --min-weight, and have the program skip the light edges");
            }
            (PropertyOwner::Edge, ..) if input.distinct => {
                return refuse(
                    "edges, so leave out --distinct, and have the program choose among repeated edges",
                );
            }
            (PropertyOwner::Edge, Edges::Files(set), _) => (set, Table::Edges),
            (PropertyOwner::Edge, ..) => {
                return refuse("edges, so --input must be Parquet or text that has them");
            }
            (PropertyOwner::Vertex, _, Some(set)) => (set, Table::Vertices),
            (PropertyOwner::Vertex, _, None) => {
                return refuse("vertices; give a table that has them as --vertices");
            }
        };
        let request = Request::new(table, input, weights, listing.look.schema(table));
        let mut request = Request { properties: names.into_iter().cloned().collect(), ..request };
        // The weights of the edges that stay were checked when the graph was read.
        request.defers_weights = input.removes_vertices();
        if let Some(name) = request.property_taken_for_an_id() {
            return Err(Error::BadInput(format!(
                "the column {name:?} of {} is one of the program's properties, so another may hold the ids; pass {}",
                set.url,
                table.option()
            )));
        }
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
        let (file, bytes, PropertyReader { request, properties, .. }) = (&file, split.bytes.clone(), self);
        match Opened::for_request(request, file, false)? {
            Opened::Parquet(footer) => {
                Parquet { file, footer: &footer, request, strings }.read_properties(bytes, properties, take)
            }
            Opened::Text { format: Format::Declared(declared), .. } => Err(Error::BadInput(format!(
                "the program reads the column {:?}, but {} is a {} file, which names none; convert it",
                self.properties[0].name,
                file.url,
                declared.name()
            ))),
            Opened::Text { encoding: Encoding::Gzip | Encoding::Zstd, .. } => Err(Error::BadInput(format!(
                "{} is compressed, but properties are read from Parquet or plain text; convert it",
                file.url
            ))),
            Opened::Text { encoding, first_bytes, .. } => Text { file, encoding, request, strings }
                .read_properties(first_bytes, bytes, properties, take),
        }
    }
}
