//! What can be wrong with a line of text, and what the user can do about it.

use lockstep_protocol::Delimiter;

pub(super) const MAX_LINE_BYTES: usize = 1 << 20;
const MAX_EXCERPT_BYTES: usize = 60;

#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum LineProblem {
    #[error(
        "{0:?} is not a vertex id, which is a whole number; if this line is a header or a comment, start it with #"
    )]
    NotAnId(String),
    #[error("{0:?} is not bytes in hexadecimal, as an id in text must be with --ids binary")]
    NotHexadecimal(String),
    #[error(
        "the edges' ids are strings, and {0:?} could be that string or a whole number that was written as a float; write \
         it as the edges do, or pass --ids string to take it as it stands"
    )]
    FloatOrString(String),
    #[error("{0:?} is not a vertex id, but stands for a missing one; correct or remove the line")]
    NullId(String),
    #[error(
        "{0:?} is not a vertex id, but several values or groups of digits; write ids in plain digits, and one edge on \
         each line, since Lockstep does not read an adjacency list"
    )]
    List(String),
    #[error("an id is out of range: {0:?}; ids run from -2^63 to 2^64 - 1, so renumber the vertices")]
    IdOutOfRange(String),
    #[error("{0:?} is not a vertex id; write ids as whole numbers in plain digits")]
    FractionalId(String),
    #[error("{0:?} has too few columns; each row needs {1}, and the delimiter of the file's first line")]
    TooFewColumns(String, &'static str),
    #[error(
        "{line:?} has {found} columns, but the file's first line has {expected}; give every row the same columns \
         and delimiter, and quote text that holds the delimiter"
    )]
    Ragged { line: String, found: usize, expected: usize },
    #[error(
        "{0:?} has fewer columns than other rows, and a gap that could be an empty cell; correct or remove the line, or \
         separate the columns by tabs or commas"
    )]
    Gap(String),
    #[error("the weight {0:?} {1}")]
    Weight(String, &'static str),
    #[error("{0}")]
    Columns(String),
    #[error("{0:?} stands above what looks like the header; remove it, or start it with # and a space")]
    AboveHeader(String),
    #[error(
        "{0:?} has a space beside an id; pass --delimiter '{1}' if it is padding, and if it is part of the id, quote \
         the id or pass --quotes or --no-quotes"
    )]
    Padding(String, Delimiter),
    #[error(
        "the line is longer than {MAX_LINE_BYTES} bytes; check that this is a list with one row on each line"
    )]
    TooLong,
    #[error("there is a carriage return inside the line; end lines with LF or CRLF")]
    CarriageReturn,
    #[error("this is not text; the input must be Parquet, or UTF-8 text that is plain, gzip or zstd")]
    NotText,
    #[error("{0:?} has an empty id, or a null for one; correct or remove the line")]
    EmptyId(String),
    #[error(
        "{0:?} has a stray quote; double the quotes inside a quoted field, and keep each row on one line. \
         If the file does not quote its fields, pass --no-quotes"
    )]
    StrayQuote(String),
    #[error(
        "{0:?} has a field that starts with a quote; pass --quotes if the file is quoted as CSV is, or \
         --no-quotes if the quote is part of the text"
    )]
    UnclearQuote(String),
    #[error(
        "{0:?} has two backslashes in an id, which its writer may have made of one; write the file as Parquet, or with \
         commas and doubled quotes, in Spark with escape='\"', and then pass --quotes"
    )]
    EscapedBackslash(String),
    #[error("in the column {0:?}, {1}; correct or remove the line")]
    Property(String, String),
    #[error("{0:?} {1}")]
    Syntax(String, &'static str),
    #[error("{0:?} could be split at several delimiters; name the right one with --delimiter")]
    UnclearDelimiter(String),
    #[error(
        "{0:?} could be one id, or an id and further cells, and so could each row below it; put the header id above them if \
         each is one id, and otherwise {1}"
    )]
    IdOrCells(String, &'static str),
    #[error(
        "{0:?} repeats the header; remove the line, or keep the files that were joined in a folder instead"
    )]
    RepeatedHeader(String),
    #[error(
        "{0:?} could be an edge or a header, as if files were joined here; keep the files in a folder instead, or if it \
         is an edge, pass --columns SOURCE,TARGET[,WEIGHT] with positions from 1"
    )]
    LateHeader(String),
    #[error("{0:?} could be a comment or a row; with string ids, comments must come before the first row")]
    LateComment(String),
    #[error(
        "{0:?} could be a comment or a row; remove it if it is a comment, and if it is a row, quote its first \
         cell or put a header above it"
    )]
    CommentOrRow(String),
    #[error(
        "{0:?} could be an edge or give the numbers of vertices and edges; pass --no-header if it is an edge, or \
         else start it with #"
    )]
    Counts(String),
    #[error(
        "the line starts with a byte order mark, as if files were joined here; remove the mark and any header after \
         it, or keep the files in a folder instead"
    )]
    LateByteOrderMark,
    #[error(
        "this is not text, for it has a zero byte; if the file is damaged, copy or write it again, and if an id \
         holds such a byte, use Parquet"
    )]
    ZeroByte,
    #[error("{0:?} is not a number, as an initial value must be; correct or remove the line")]
    NotAValue(String),
    #[error(
        "{0:?} has more columns than expected; separate ids that hold commas or spaces by tabs, or quote \
         them in CSV. If the file has other columns, choose among them with {1}"
    )]
    TooManyColumns(String, &'static str),
    #[error("{0:?} is the start of {1}, as if files were joined here; give that part as a file of its own")]
    Mark(String, &'static str),
    #[error(
        "{0:?} puts the columns in another order than above, as if files were joined here; keep the files in a \
         folder instead, or pass {1} with positions from 1"
    )]
    LateOrder(String, &'static str),
    #[error("expected {expected}, not {found:?}; {advice}")]
    Unexpected { expected: &'static str, found: String, advice: &'static str },
    #[error("{vertices} vertices are too many for {entries} edges; correct this line")]
    TooManyVertices { vertices: u64, entries: u64 },
    #[error("there is no vertex {id}: the file declares 1 to {vertices}; correct this line or that number")]
    Undeclared { id: u64, vertices: u64 },
    #[error(
        "the matrix has {rows} rows and {columns} columns, and only a square matrix is a graph; if it is \
         bipartite, write a list of edges in which rows and columns have different ids"
    )]
    NotSquare { rows: u64, columns: u64 },
    #[error(
        "the banner says that each entry stands for both directions, but there are both {row} {column} and {column} \
         {row}; call the matrix general, or keep one triangle"
    )]
    BothTriangles { row: u64, column: u64 },
    #[error("{0}")]
    Unsuitable(&'static str),
}

#[derive(Debug, PartialEq)]
pub(super) struct BadLine {
    pub(super) start: usize,
    pub(super) problem: LineProblem,
}

/// It ends at the first byte that is not UTF-8. A file that is no text may be a key, and reasons go into logs.
pub(super) fn excerpt(text: &[u8]) -> String {
    let shown =
        text[..text.len().min(MAX_EXCERPT_BYTES)].utf8_chunks().next().map_or("", |chunk| chunk.valid());
    if shown.len() < text.len() { format!("{shown}…") } else { shown.to_owned() }
}
