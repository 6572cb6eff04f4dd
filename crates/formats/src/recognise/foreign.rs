//! Formats that Lockstep does not read, and the marks by which they are known.
//!
//! A false match refuses a good file, so each mark is one that a list of edges would not have, even with
//! strings for ids.

use std::collections::HashSet;

use super::metis;
use crate::file::encoding::Encoding;
use crate::text::marks::konect_kind;

/// What the file is, and what the user can do about it.
type Verdict = (&'static str, &'static str);

const UNPACK: &str = "unpack it, and give the file or folder of edges that it holds";
const RECOMPRESS: &str = "decompress it, or compress it with gzip or zstd instead";
const TO_TABLE: &str = "write its edges as Parquet or CSV";
const TO_EDGES: &str = "convert it to a list with one edge on each line, for example with NetworkX's \
                        write_edgelist(graph, path, data=[\"weight\"]), and pass --undirected if it is undirected";

/// The offset and the bytes of each binary format's magic number.
const MAGIC_NUMBERS: [(usize, &[u8], Verdict); 13] = [
    (257, b"ustar", ("a tar archive", UNPACK)),
    (0, b"PK\x03\x04", ("a zip archive", UNPACK)),
    (0, b"7z\xbc\xaf", ("a 7z archive", UNPACK)),
    (0, b"BZh", ("compressed with bzip2", RECOMPRESS)),
    (0, b"\xfd7zXZ", ("compressed with xz", RECOMPRESS)),
    (0, b"\x04\x22\x4d\x18", ("compressed with LZ4", RECOMPRESS)),
    (0, b"ORC", ("an ORC file", TO_TABLE)),
    (0, b"Obj\x01", ("an Avro file", TO_TABLE)),
    (0, b"ARROW1", ("an Arrow or Feather file", TO_TABLE)),
    (0, b"\xff\xff\xff\xff", ("an Arrow stream", TO_TABLE)),
    (0, b"PARE", ("an encrypted Parquet file", "write it without encryption")),
    (0, b"SEQ\x06", ("a Hadoop SequenceFile", TO_TABLE)),
    (0, b"\x93NUMPY", ("a NumPy array", TO_TABLE)),
];

/// These formats have no magic number, or one of only a few bits. So their endings name them, if the file is no text.
const BINARY_ENDINGS: [(&[&str], Verdict); 11] = [
    (&["deflate", "zz", "zlib"], ("compressed with deflate", RECOMPRESS)),
    (&["snappy", "sz"], ("compressed with Snappy", RECOMPRESS)),
    (&["lz4"], ("compressed with LZ4", RECOMPRESS)),
    (&["lzma", "lz"], ("compressed with LZMA", RECOMPRESS)),
    (&["lzo", "lzo_deflate"], ("compressed with LZO", RECOMPRESS)),
    (&["br"], ("compressed with Brotli", RECOMPRESS)),
    (&["z"], ("compressed with LZW", RECOMPRESS)),
    (&["arrow", "arrows", "feather"], ("an Arrow or Feather file", TO_TABLE)),
    (&["xls"], ("an Excel workbook", TO_TABLE)),
    (&["pkl", "pickle", "gpickle"], ("a Python pickle", TO_TABLE)),
    (&["db", "sqlite", "duckdb"], ("a database", TO_TABLE)),
];

/// `top` is the decompressed start of a file, and `is_whole` says that nothing follows it.
pub(super) fn identify(top: &[u8], is_whole: bool, extension: &str) -> Option<Verdict> {
    let is_text = !top.contains(&0) && str::from_utf8(top).err().is_none_or(|it| it.error_len().is_none());
    if !is_text && let Some(verdict) = binary_format(top, extension) {
        return Some(verdict);
    }
    if extension == "metis" || metis::is_metis(top, is_whole, extension == "graph") {
        return Some(("a METIS graph", TO_EDGES));
    }
    // NetworkX opens an adjacency list with three comments, of which the second gives the time.
    let is_from_networkx = matches!(
        top.splitn(4, |&byte| byte == b'\n').collect::<Vec<_>>()[..],
        [[b'#', ..], time, [b'#', ..], _] if time.starts_with(b"# GMT ")
    );
    if is_from_networkx || matches!(extension, "adj" | "adjlist") {
        return Some(("an adjacency list", TO_EDGES));
    }
    if konect_kind(top) == Some("bip") {
        let advice = "both of its columns count from 1, so add an offset to one, and remove the line `% bip`";
        return Some(("a bipartite KONECT graph", advice));
    }
    let text = String::from_utf8_lossy(top);
    if extension == "lgl" && text.starts_with('#') || is_lgl(&text) {
        return Some(("an LGL graph", TO_EDGES));
    }
    let first_line =
        text.lines().map(str::trim).find(|line| !line.is_empty() && !line.starts_with(['#', '%']))?;
    text_format(&first_line.to_ascii_lowercase())
}

/// LGL has a line `# VERTEX` above the lines `NEIGHBOUR WEIGHT`. It differs from a list with numbered sections in that
/// a section's vertex is a neighbour in another section, but not in its own.
fn is_lgl(text: &str) -> bool {
    let Some(text) = text.strip_prefix("# ") else { return false };
    let (mut vertices, mut neighbours) = (HashSet::new(), HashSet::new());
    let mut sections_with_rows = 0;
    for section in text[..text.rfind('\n').unwrap_or(0)].split("\n# ") {
        let mut lines = section.lines().map(|line| Vec::from_iter(line.split(' ')));
        let Some(&[vertex]) = lines.next().as_deref() else { return false };
        let mut own = HashSet::from([vertex]);
        if !vertices.insert(vertex) || !lines.all(|words| words.len() <= 2 && own.insert(words[0])) {
            return false;
        }
        sections_with_rows += usize::from(own.len() > 1);
        neighbours.extend(own.into_iter().filter(|it| *it != vertex));
    }
    sections_with_rows > 1 && !vertices.is_disjoint(&neighbours)
}

fn binary_format(top: &[u8], extension: &str) -> Option<Verdict> {
    let has = |offset: usize, magic: &[u8]| top.get(offset..).is_some_and(|rest| rest.starts_with(magic));
    if let Some((.., verdict)) = MAGIC_NUMBERS.iter().find(|(offset, magic, _)| has(*offset, magic)) {
        return Some(*verdict);
    }
    if let Some((_, verdict)) = BINARY_ENDINGS.iter().find(|(endings, _)| endings.contains(&extension)) {
        return Some(*verdict);
    }
    match (Encoding::from_first_bytes(top), top) {
        (Encoding::Parquet, _) => Some(("a compressed Parquet file", "decompress it")),
        (Encoding::Gzip | Encoding::Zstd, _) => Some(("compressed twice", "decompress it once")),
        (
            _,
            [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [1..=127, 0, 1..=127, 0, ..] | [0, 1..=127, 0, 1..=127, ..],
        ) => Some(("UTF-16 text", "convert it to UTF-8, for example with `iconv -f UTF-16 -t UTF-8`")),
        _ => None,
    }
}

/// `line` is the first that is not a comment, in lower case.
fn text_format(line: &str) -> Option<Verdict> {
    let starts = |prefixes: &[&str]| prefixes.iter().any(|prefix| line.starts_with(prefix));
    Some(match line.split(' ').collect::<Vec<_>>()[..] {
        _ if starts(&["*vertices", "*network"]) => ("a Pajek graph", TO_EDGES),
        // None of the other formats has a tab in its first line, while ids between tabs may look like anything.
        _ if line.contains('\t') => return None,
        _ if line == "graph [" || starts(&["creator \""]) => ("a GML graph", TO_EDGES),
        ["graph" | "digraph" | "strict", .., "{"] | ["digraph{"] => ("a Graphviz DOT graph", TO_EDGES),
        _ if starts(&["<!doctype html", "<html"]) => ("an HTML page", "if a download failed, repeat it"),
        _ if starts(&["<?xml", "<graphml", "<gexf"]) => ("XML, such as GraphML or GEXF", TO_EDGES),
        _ if matches!(line, "{" | "[") || starts(&["{\"", "[{", "[["]) => ("JSON", TO_TABLE),
        ["version", "https://git-lfs.github.com/spec/v1"] => {
            ("a Git LFS pointer", "run `git lfs pull` to fetch the file that it stands for")
        }
        _ if is_checksum(line) => (
            "a list of checksums",
            "select the other files with a glob, or if its lines are edges, put a tab between their ids",
        ),
        _ => return None,
    })
}

/// `sha256sum` and its like write `HASH  NAME`, `HASH *NAME` or `SHA256 (NAME) = HASH`.
fn is_checksum(line: &str) -> bool {
    let is_hash = |word: &str| {
        [32, 40, 56, 64, 96, 128].contains(&word.len()) && word.bytes().all(|byte| byte.is_ascii_hexdigit())
    };
    // What follows a source is a target and a weight if it begins with a hash or is aligned in columns.
    let is_name = |rest: &str| {
        !rest.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b' ')
            && !rest.split_whitespace().next().is_some_and(is_hash)
            && !rest.trim().contains("  ")
    };
    let mut cuts = ["  ", " *"].into_iter().filter_map(|gap| line.split_once(gap));
    cuts.any(|(hash, name)| is_hash(hash) && is_name(name))
        || line.rsplit_once(") = ").is_some_and(|(_, hash)| is_hash(hash))
}
