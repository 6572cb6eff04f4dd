//! The format of a file that is not Parquet, judged by its start after decompression.
//!
//! Many formats parse as a list of edges, and nearly all text does if the ids are strings. So a format that
//! shows itself is either read by its own rules or refused by name. The start is 8 KiB, or more while that
//! settles nothing. The verdict depends only on those bytes and the file's name, so all splits of a file agree on it.

mod foreign;
mod metis;

use std::io::Read;

use lockstep_protocol::InputSpec;

use crate::file::decoders::{GzipMembers, zstd_context};
use crate::file::encoding::Encoding;
use crate::file::room::UNASKED_BYTES;
use crate::file::{FOLDER_READ_BYTES, GLANCE_BYTES, InputFile, extension};
use crate::reader::columns::Table;
use crate::text::BYTE_ORDER_MARK;
use crate::text::declared::Declared;
use crate::text::declared::dimacs::has_problem_line;
use crate::text::declared::matrix_market::has_banner;
use crate::text::marks::konect_kind;
use crate::{Error, Result};

/// Every reader of a file judges it anew, and holds this much twice, as it is stored and decoded.
const MOST_JUDGED_BYTES: u64 = UNASKED_BYTES / 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    /// Delimited text, with an edge or a vertex on each line.
    Rows,
    /// Rows under KONECT's `% sym`, each of which stands for both directions of an edge.
    UndirectedRows,
    /// Rows under SNAP's `# Undirected graph`. Some such files have each edge once, and others in both directions.
    SnapUndirectedRows,
    Declared(Declared),
}

impl Format {
    /// Fails if Lockstep does not read the format. `first_bytes` is a prefix of the file, which this lengthens
    /// if too little of it can be decompressed.
    pub(crate) fn of(file: &InputFile, encoding: Encoding, first_bytes: &mut Vec<u8>) -> Result<Format> {
        let (top, is_whole) = telling_top(file, encoding, first_bytes)?;
        let text = top.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&top);
        if has_banner(text) {
            return Ok(Format::Declared(Declared::MatrixMarket));
        }
        if has_problem_line(text) {
            return Ok(Format::Declared(Declared::Dimacs));
        }
        if let Some((what, advice)) = foreign::identify(text, is_whole, &extension(&file.object.path)) {
            let url = &file.url;
            return Err(Error::BadInput(format!("{url} is {what}, which Lockstep does not read; {advice}")));
        }
        Ok(match Declared::from_name(&file.object.path) {
            // A file with such a name is held to that format even if its start is damaged.
            Some(declared) => Format::Declared(declared),
            _ if konect_kind(text) == Some("sym") => Format::UndirectedRows,
            _ if text.starts_with(b"# Undirected graph") => Format::SnapUndirectedRows,
            _ => Format::Rows,
        })
    }

    /// Fails if the job's options would be ignored for the file at `url`, or would make another graph of it.
    pub(crate) fn check_use(
        self,
        url: &str,
        table: Table,
        input: &InputSpec,
        follows_direction: bool,
    ) -> Result<()> {
        let (name, objection) = match self {
            Format::UndirectedRows if table == Table::Edges && !input.undirected => (
                "KONECT",
                "whose `% sym` says that each line is an edge in both directions; pass --undirected",
            ),
            Format::SnapUndirectedRows if table == Table::Edges && !input.undirected && follows_direction => {
                (
                    "SNAP",
                    "whose first line says that the graph is undirected; pass --undirected, and also --distinct if it lists each \
                 edge in both directions",
                )
            }
            Format::Declared(declared) if table != Table::Edges => (
                declared.name(),
                "not a list of vertices; give it as --input, which keeps all of its vertices",
            ),
            Format::Declared(declared) if input.ids.are_strings() => {
                (declared.name(), "whose ids are numbers; leave out --ids string")
            }
            Format::Declared(declared) if !input.columns.is_empty() => {
                (declared.name(), "which has no columns to choose from; leave out --columns")
            }
            _ => return Ok(()),
        };
        Err(Error::BadInput(format!("{url} is a {name} file, {objection}")))
    }
}

/// Returns as much of a file's start as it takes to judge it, and whether that is all of the file.
fn telling_top(file: &InputFile, encoding: Encoding, first_bytes: &mut Vec<u8>) -> Result<(Vec<u8>, bool)> {
    let (mut bytes, kept_bytes) = (GLANCE_BYTES, first_bytes.len().max(2 * FOLDER_READ_BYTES as usize));
    loop {
        let top = decoded_top(file, encoding, first_bytes, bytes)?;
        let text = top.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&top);
        let is_whole = (top.len() as u64) < bytes;
        if is_whole
            || bytes >= MOST_JUDGED_BYTES
            || !(is_nearly_all_comments(text) || metis::is_in_doubt(text))
        {
            first_bytes.truncate(kept_bytes);
            first_bytes.shrink_to(kept_bytes);
            return Ok((top, is_whole));
        }
        bytes *= 4;
    }
}

/// Whether little follows the comments with which the text begins, in any of the formats.
fn is_nearly_all_comments(text: &[u8]) -> bool {
    let is_comment =
        |line: &&[u8]| matches!(line.trim_ascii(), [] | [b'#' | b'%', ..] | [b'c'] | [b'c', b' ', ..]);
    let rest = text.split_inclusive(|&byte| byte == b'\n').skip_while(is_comment);
    rest.map(|line| line.len() as u64).sum::<u64>() < GLANCE_BYTES / 2
}

/// Returns the first `bytes`. Damage shortens the result and is not reported here, because reading the file reports it.
pub(crate) fn decoded_top(
    file: &InputFile,
    encoding: Encoding,
    first_bytes: &mut Vec<u8>,
    bytes: u64,
) -> Result<Vec<u8>> {
    loop {
        let (stored, mut top) = (&first_bytes[..], Vec::new());
        let mut fill = |decoder: &mut dyn Read| drop(decoder.take(bytes).read_to_end(&mut top));
        match encoding {
            Encoding::Gzip => fill(&mut GzipMembers::new(stored)),
            Encoding::Zstd => fill(&mut zstd::Decoder::with_context(stored, &mut zstd_context())),
            Encoding::Plain | Encoding::Parquet => fill(&mut &*stored),
        }
        // zstd decodes only whole blocks, which have up to 128 KiB.
        let have = first_bytes.len() as u64;
        if top.len() as u64 == bytes || file.read(have..bytes + FOLDER_READ_BYTES, first_bytes)? == 0 {
            return Ok(top);
        }
    }
}
