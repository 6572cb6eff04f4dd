//! Text of each kind. The vectorised parsers are compared with a plain one, and compressed files with plain.

use std::io::{Read, Write};

use lockstep_formats::{EdgeWriter, Weights};
use lockstep_protocol::{Ids, InputSpec, OutputFormat};

use crate::Seeds;
use crate::cluster;
use crate::inputs::{Folder, read_all};
use crate::pieces::{choose, tagged};

const WEIGHTS: [Weights; 3] = [Weights::Ignored, Weights::Any, Weights::NonNegative];
const PLAIN_LINE: &[u8] = b"1234567\t7654321\n";

/// With ids of every length.
pub fn written(format: OutputFormat, is_weighted: bool) -> Vec<u8> {
    let ids: Vec<u64> = (0..22).map(|row| 0x9e37_79b9_7f4a_7c15 >> (3 * row)).collect();
    let weights: Vec<f64> = (0..21).filter(|_| is_weighted).map(|row| f64::from(row) / 8.0).collect();
    let mut writer = EdgeWriter::new(format, is_weighted, Vec::new()).unwrap();
    writer.write(&ids[1..], &ids[..21], &weights).unwrap();
    writer.finish().unwrap()
}

fn for_all_weights(files: &[Vec<u8>]) -> Seeds {
    files.iter().flat_map(|file| (0..WEIGHTS.len()).map(|weights| tagged(weights, file))).collect()
}

pub fn edge_seeds() -> Seeds {
    for_all_weights(&[
        written(OutputFormat::Tsv, false),
        written(OutputFormat::Tsv, true),
        written(OutputFormat::Csv, true),
        b"\xef\xbb\xbf# note\r\n\r\n1 2 1e3\r\n\"3\" 4\r\n% more\n5 6".to_vec(),
        b"name,target,source,weight\n\"a,b\",1,2,\n".to_vec(),
    ])
}

pub fn edges(input: &[u8]) -> Option<()> {
    let ((&weights, text), folder) = (choose(&WEIGHTS, input)?, Folder::new());
    // The fastest parsers leave the ends of a file to slower ones.
    let padded = [&PLAIN_LINE.repeat(3), text, b"\n", &PLAIN_LINE.repeat(20)].concat();
    let found = read_all(&folder.write("padded", &padded), weights).map(|graph| graph.edges);
    let lines = padded.split(|&byte| byte == b'\n').map(String::from_utf8_lossy);
    let is_comment = |line: &str| {
        let line = line.trim_start_matches(' ');
        line.starts_with(['#', '%'])
            && !["#N/A", "#REF!", "#VALUE!", "#NAME?"].iter().any(|it| line.starts_with(it))
    };
    let rows: Vec<_> = lines.filter(|line| !line.trim_ascii().is_empty() && !is_comment(line)).collect();
    let expected: Vec<_> = rows.iter().map(|row| parse_simple(row, weights)).collect();
    match found {
        None => assert!(expected.contains(&None) || text.contains(&b'\r'), "simple lines were refused"),
        Some(found) => {
            assert_eq!(found.len(), rows.len());
            for ((edge, expected), row) in found.into_iter().zip(expected).zip(&rows) {
                let mut numbers = row.split([' ', '\t', '\x0c', '\r', ',', '"']).filter(|it| !it.is_empty());
                assert_eq!([(); 2].map(|()| parse_id(numbers.next()?)), [Some(edge.0), Some(edge.1)]);
                assert!(expected.is_none_or(|expected| edge == expected), "{row:?} gave {edge:?}");
            }
        }
    }
    let input = folder.write("edges", text);
    let by_name = InputSpec { columns: ["source", "target"].map(String::from).into(), ..input.clone() };
    read_all(&input, weights).or(read_all(&by_name, weights)).map(drop)
}

/// A writer of floats ends an id in a point and zeros, which is exact below 2^53. But `12.000` may be twelve thousand.
fn parse_id(field: &str) -> Option<u64> {
    let Some((whole, zeros)) = field.split_once('.') else { return field.parse().ok() };
    let is_whole = !zeros.is_empty() && zeros.bytes().all(|digit| digit == b'0') && !whole.starts_with('+');
    whole.parse().ok().filter(|&id| is_whole && id < 1 << 53 && (zeros.len() != 3 || whole.len() > 3))
}

/// Of two ids and perhaps a weight, between tabs or between spaces, as a file that starts with tabs allows.
fn parse_simple(line: &str, weights: Weights) -> Option<(u64, u64, f64)> {
    let id = |field: &str| field.parse().ok().filter(|_| !field.starts_with('+'));
    let delimiter = line.chars().find(|letter| matches!(letter, ' ' | '\t'))?;
    let (source, target, weight) = match line.split(delimiter).collect::<Vec<_>>()[..] {
        [source, target] => (source, target, 1.0),
        [source, target, weight] => (source, target, weight.parse().ok().filter(|&it: &f64| it >= 0.0)?),
        _ => return None,
    };
    Some((id(source)?, id(target)?, if weights == Weights::Ignored { 1.0 } else { weight }))
}

pub fn string_seeds() -> Seeds {
    for_all_weights(&[
        written(OutputFormat::Tsv, true),
        written(OutputFormat::Csv, false),
        "source,target,weight\n\"a,\"\"b\",é,2.5\r\n#c,d\n".into(),
        "https://a.example/x y\thttps://b.example/\n".into(),
    ])
}

pub fn strings(input: &[u8]) -> Option<()> {
    let ((&weights, text), folder) = (choose(&WEIGHTS, input)?, Folder::new());
    let input = InputSpec { ids: Ids::String, ..folder.write("edges", text) };
    let read = |header| read_all(&InputSpec { header, ..input.clone() }, weights);
    [None, Some(false), Some(true)].map(read).into_iter().flatten().next().map(drop)
}

pub fn dimacs_seeds() -> Seeds {
    let graph = cluster::graph();
    let arcs = (0..30).map(|arc| format!("a {} {} {arc}\n", graph.sources[arc] + 1, graph.targets[arc] + 1));
    let arcs = String::from_iter(arcs);
    // A banner overrides the file's name, so this target covers Matrix Market too.
    let banner = "%%MatrixMarket matrix coordinate real symmetric";
    let lower_triangle = String::from_iter((0..30).map(|arc| {
        let (row, column) = (graph.sources[arc] + 1, graph.targets[arc] + 1);
        format!("{} {} {arc}\n", row.max(column), row.min(column))
    }));
    for_all_weights(&[
        format!("c roads\np sp 40 30\nc arcs\n{arcs}").into(),
        format!("{banner}\n% roads\n40 40 30\n{lower_triangle}").into(),
    ])
}

pub fn dimacs(input: &[u8]) -> Option<()> {
    let ((&weights, text), folder) = (choose(&WEIGHTS, input)?, Folder::new());
    let plain = read_all(&folder.write("roads.gr", text), weights)?;
    let compressed = read_all(&folder.write("roads.gr.zst", &zstd::encode_all(text, 1).unwrap()), weights);
    let is_text = text.first().is_some_and(|first| b"cp%".contains(first));
    assert!(!is_text || compressed.is_some_and(|graph| plain.is_cut_short() || graph == plain));
    Some(())
}

pub fn compressed_seeds() -> Seeds {
    let text = written(OutputFormat::Tsv, true);
    let gzip = |level| {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::new(level));
        encoder.write_all(&text).unwrap();
        encoder.finish().unwrap()
    };
    let zstd = zstd::encode_all(&text[..], 3).unwrap();
    vec![gzip(0), gzip(6), gzip(1).repeat(2), zstd.repeat(2), [b"P*M\x18\0\0\0\0", &zstd[..]].concat(), zstd]
}

/// Whatever is taken must be what the library alone unpacks, so nothing is cut short or skipped.
pub fn compressed(input: &[u8]) -> Option<()> {
    let (folder, mut text) = (Folder::new(), Vec::new());
    let graph = read_all(&folder.write("edges.gz", input), Weights::Any)?;
    let decoder: Box<dyn Read> = match input {
        [0x1f, 0x8b, ..] => Box::new(flate2::read::MultiGzDecoder::new(input)),
        [b'P', b'A', b'R', ..] => return None,
        _ => Box::new(zstd::Decoder::new(input).unwrap()),
    };
    let is_unpacked = decoder.take(1 << 20).read_to_end(&mut text).is_ok_and(|bytes| bytes < 1 << 20);
    if is_unpacked && !graph.edges.is_empty() && !graph.is_cut_short() {
        assert_eq!(read_all(&folder.write("edges", &text), Weights::Any), Some(graph));
    }
    Some(())
}
