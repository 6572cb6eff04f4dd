//! The headers of a table's further files, where its first file leaves open what its numbers mean.
//!
//! Readers compare each file with the table's schema alone. After a file without names, a `length` and a `cost` would both agree.

use std::collections::HashSet;
use std::sync::OnceLock;

use lockstep_store::Object;
use rayon::prelude::*;

use super::checks::parts::write_of;
use super::find::{FileSet, at_once};
use crate::file::InputFile;
use crate::reader::batch::NumberOf;
use crate::reader::columns::Request;
use crate::reader::opened::Opened;
use crate::reader::schema::Schema;
use crate::recognise::Format;
use crate::text::Text;
use crate::{Error, Result, Room};

/// A few are enough, since a file that agrees with one that is not vague settles all.
const MOST_VARIANTS: usize = 16;

/// Gives a vague `schema` those of the other files. The parts of one write are alike, so only one of them is opened.
pub(crate) fn add(schema: &mut Schema, set: &FileSet, request: &Request) -> Result<()> {
    if !schema.is_vague(request.table.id_columns(), request.names.is_empty() && request.header != Some(false))
    {
        return Ok(());
    }
    let (stores, mut writes) = (set.open()?, HashSet::from([write_of(&schema.file)]));
    let files = set.files.iter().filter(|file| file.bytes > 0 && writes.insert(write_of(&set.url_of(file))));
    let files = Vec::from_iter(files);
    let look = |file: &&Object| named_schema(stores.file(file), request).transpose();
    let found: Result<Vec<_>> = at_once(files.len(), || files.par_iter().filter_map(look).collect())?;
    for other in found? {
        if schema.variants.len() < MOST_VARIANTS
            && !schema.variants.iter().any(|it| it.has_the_columns_of(&other))
        {
            schema.variants.push(other);
        }
    }
    Ok(())
}

/// Returns a file's own schema, if it names its columns and the `request` can choose among them.
pub(super) fn named_schema(file: InputFile, request: &Request) -> Result<Option<Schema>> {
    let file = InputFile { is_glance: true, room: Room::for_a_look(), ..file };
    let request = Request { schema: OnceLock::new(), ..request.clone() };
    match Opened::read(&file, false).and_then(|opened| read_top(&file, opened, &request)) {
        Err(outage @ Error::Unavailable(_)) => Err(outage),
        // Whoever reads the rows reports a file that cannot be read.
        _ => Ok(request.schema.into_inner().filter(|it| it.file_without_names().is_none())),
    }
}

/// Gives the `request` the schema of the file, if that has a header or a row.
pub(crate) fn read_top(file: &InputFile, opened: Opened, request: &Request) -> Result<()> {
    let strings = request.ids.are_strings().then_some::<NumberOf>(&|_| 0);
    match opened {
        Opened::Text { format: Format::Declared(_), .. } => Ok(()),
        Opened::Text { encoding, first_bytes, .. } => {
            Text { file, encoding, request, strings }.read_top(first_bytes)
        }
        Opened::Parquet(footer) => footer.table_columns(&file.url, request, strings).map(drop),
    }
}
