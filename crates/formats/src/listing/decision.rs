//! Decides how a table is read. That is done once, when it is listed, and gives the table's [`Schema`].
//!
//! A worker sees only its own files, and checks each against that schema. So the schema has whatever takes more than one file
//! to know: whether a job has written the table, whether some part lacks a header, and what its numbers are called.

use std::collections::{HashMap, HashSet};
use std::sync::OnceLock;

use lockstep_protocol::{Holds, Ids, InputSpec};
use lockstep_store::Object;
use rayon::prelude::*;

use super::checks::parts::{Receipt, receipts_of_text, write_of};
use super::find::{FileSet, at_once};
use super::several::{self, LIST_SCHEME};
use crate::error::if_readable;
use crate::file::InputFile;
use crate::file::encoding::Encoding;
use crate::parquet::Parquet;
use crate::reader::batch::NumberOf;
use crate::reader::columns::{Request, Table};
use crate::reader::names::is_named_as_a_part;
use crate::reader::opened::Opened;
use crate::reader::precision::NarrowFloats;
use crate::reader::schema::{Schema, Written};
use crate::recognise::Format;
use crate::text::Text;
use crate::{Error, Result, Room, Weights, prepared};

/// A few are enough, since a file that agrees with one that is not vague settles all.
const MOST_VARIANTS: usize = 16;
/// In a table of more files, the first two parts of each write stand for the rest. The second shows whether the header is repeated.
const MOST_FILES_ALL_SEEN: usize = 256;

/// Returns the schema of the table, unless it has neither a header nor a row. `first` reads its files until one gives a schema.
pub(crate) fn decide(
    set: &FileSet,
    request: &Request,
    first: impl FnOnce() -> Result<Option<Schema>>,
) -> Result<Option<Schema>> {
    if let Some(schema) = schema_of_output(set, request)? {
        return Ok(Some(schema));
    }
    first()?.map(|schema| with_other_files(schema, set, request)).transpose()
}

/// Returns the kind of ids that the edges declare, as Parquet's types, a job's receipt and a prepared graph do. It is numbers for any others.
pub fn declared_ids(input: &InputSpec) -> Result<Ids> {
    let set = match input.edges.starts_with(LIST_SCHEME) {
        true => several::gather(input, FileSet::find)?,
        false => FileSet::find(&input.edges)?,
    };
    if prepared::Folder::is_among(&set) {
        return Ok(prepared::Folder::of(set)?.provenance.ids.unwrap_or_default());
    }
    if first_text_part(&set).is_some() {
        let has_strings = kinds_of_ids(&receipts_of_text(&set)?).any(|it| it == Holds::Strings);
        return Ok(if has_strings { Ids::String } else { Ids::Number });
    }
    let (stores, request) = (set.open()?, Request::new(Table::Edges, input, Weights::Ignored, None));
    let mut ids = Ids::Number;
    for file in set.files.iter().filter(|file| file.bytes > 0) {
        let file = InputFile { is_glance: true, room: Room::for_a_look(), ..stores.file(file) };
        let Opened::Parquet(footer) = Opened::read(&file, false)? else { return Ok(Ids::Number) };
        ids = if footer.has_string_ids(&file.url, &request) { Ids::String } else { Ids::Number };
        // A writer that has no rows often knows no types.
        if footer.rows() > 0 {
            break;
        }
    }
    Ok(ids)
}

fn kinds_of_ids(receipts: &[Option<Receipt>]) -> impl Iterator<Item = Holds> {
    receipts.iter().flatten().filter_map(|it| Some(it.text_columns.first()?.1))
}

fn first_text_part(set: &FileSet) -> Option<&Object> {
    set.files.iter().find(|file| {
        file.bytes > 0
            && is_named_as_a_part(&set.url_of(file))
            && Encoding::from_name(&file.path) != Encoding::Parquet
    })
}

/// A job writes text without a header, and with string ids any of its rows may look like one. Other writers name their files
/// as a job does, so only the job's receipt tells the two apart.
pub(super) fn schema_of_output(set: &FileSet, request: &Request) -> Result<Option<Schema>> {
    let Some(part) = first_text_part(set) else { return Ok(None) };
    let file = InputFile { is_glance: true, ..set.open()?.file(part) };
    let receipts = receipts_of_text(set)?;
    // As with Parquet's types, this refusal makes a client that was given no kind of ids ask for the declared one.
    if request.table == Table::Edges
        && request.are_ids_inferred
        && request.ids == Ids::Number
        && kinds_of_ids(&receipts).any(|it| it != Holds::Integers)
    {
        return Err(Error::BadInput(format!(
            "{} was written by a job whose ids were no numbers; pass that job's --ids, or --ids number to read them as numbers",
            set.url
        )));
    }
    if let Some(Receipt { text_columns, .. }) = receipts.iter().flatten().next() {
        let is_csv = |object: &Object| object.path.ends_with(".csv");
        if receipts.iter().all(|it| it.as_ref().is_some_and(|it| it.text_columns == *text_columns))
            && set.files.iter().all(|it| is_csv(it) == is_csv(part))
        {
            let delimiter = if is_csv(part) { b',' } else { b'\t' };
            let request = Request {
                written: Some(Written { delimiter, columns: text_columns.clone() }),
                ..request.clone()
            };
            read_top(&file, Opened::for_request(&request, &file, false)?, &request)?;
            return Ok(request.schema.into_inner());
        }
        // The first column of any output holds its ids.
        if request.table != Table::Vertices && request.names.is_empty() {
            return Err(Error::BadInput(format!(
                "{} has a job's output, whose rows are an id and its values, beside files with other columns or another \
                 format; pass {} with positions from 1",
                set.url,
                request.table.option()
            )));
        }
    }
    if request.table != Table::Edges && request.ids.are_strings() && request.names.is_empty() {
        return Err(Error::BadInput(format!(
            "{} is named like a job's output, but no job's receipt vouches for it, so its first line could be a header or a \
             row; {}",
            file.url,
            request.table.header_advice()
        )));
    }
    Ok(None)
}

/// Returns the narrow floats that any file of a table has for its weights. The `request` has the table's `schema`.
pub(super) fn precision_of_weights(
    set: &FileSet,
    request: &Request,
    schema: &Schema,
) -> Result<NarrowFloats> {
    let (stores, mut writes) = (set.open()?, HashSet::new());
    let files = Vec::from_iter(set.files.iter().filter(|file| {
        let may_be_parquet = !schema.units.is_empty() || Encoding::from_name(&file.path) == Encoding::Parquet;
        may_be_parquet && (set.files.len() <= MOST_FILES_ALL_SEEN || writes.insert(write_of(&file.path)))
    }));
    let look = |object: &&Object| {
        let file = InputFile { is_glance: true, room: Room::for_a_look(), ..stores.file(object) };
        let strings = request.ids.are_strings().then_some::<NumberOf>(&|_| 0);
        // Whoever reads the rows reports a file that cannot be read.
        Ok(match if_readable(Opened::read(&file, false))? {
            Some(Opened::Parquet(footer)) => {
                Parquet { file: &file, footer: &footer, request, strings }.precision()
            }
            _ => NarrowFloats::default(),
        })
    };
    at_once(files.len(), || {
        files.par_iter().map(look).try_reduce(NarrowFloats::default, |a, b| Ok(a.merge(b)))
    })?
}

/// Adds to the `schema` of a table's first file those of others, where two files could agree with it and not with each other.
pub(super) fn with_other_files(mut schema: Schema, set: &FileSet, request: &Request) -> Result<Schema> {
    let do_names_decide = request.names.is_empty();
    let is_vague =
        schema.is_vague(request.table.id_columns(), do_names_decide && request.header != Some(false));
    let seeks_unnamed =
        do_names_decide && request.header != Some(true) && schema.file_without_names().is_none();
    let (stores, mut counts) = (set.open()?, HashMap::new());
    let files = Vec::from_iter(set.files.iter().filter(|file| {
        let url = set.url_of(file);
        let may_differ = (is_vague || seeks_unnamed) && Encoding::from_name(&url) != Encoding::Parquet;
        let count = counts.entry(write_of(&url)).or_insert(0);
        *count += usize::from(file.bytes > 0);
        let is_needed =
            is_vague && *count == 1 || may_differ && (*count <= 2 || set.files.len() <= MOST_FILES_ALL_SEEN);
        is_needed && file.bytes > 0 && url != schema.file
    }));
    let look = |file: &&Object| own_schema(stores.file(file), request).transpose();
    let found: Result<Vec<_>> = at_once(files.len(), || files.par_iter().filter_map(look).collect())?;
    for other in found? {
        let is_new = !schema.variants.iter().any(|it| it.has_the_columns_of(&other));
        let is_wanted = match other.file_without_names() {
            Some(_) => seeks_unnamed,
            None => is_vague && schema.variants.len() < MOST_VARIANTS,
        };
        if is_new && is_wanted {
            schema.variants.push(other);
        }
    }
    Ok(schema)
}

/// Returns a file's own schema, if the `request` can choose among its columns.
pub(super) fn own_schema(file: InputFile, request: &Request) -> Result<Option<Schema>> {
    let file = InputFile { is_glance: true, room: Room::for_a_look(), ..file };
    let request = Request { schema: OnceLock::new(), ..request.clone() };
    // Whoever reads the rows reports a file that cannot be read.
    if_readable(Opened::read(&file, false).and_then(|opened| read_top(&file, opened, &request)))?;
    Ok(request.schema.into_inner())
}

/// Gives the `request` the schema of the file, if that has a header or a row.
pub(crate) fn read_top(file: &InputFile, opened: Opened, request: &Request) -> Result<()> {
    let strings = request.ids.are_strings().then_some::<NumberOf>(&|_| 0);
    match opened {
        Opened::Text { format: Format::Declared(_), .. } => Ok(()),
        Opened::Text { encoding, first_bytes, .. } => {
            Text { file, encoding, request, strings }.read_top(first_bytes)
        }
        Opened::Parquet(footer) => {
            Parquet { file, footer: &footer, request, strings }.table_columns().map(drop)
        }
    }
}
