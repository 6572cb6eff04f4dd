//! Files in a temporary folder, and reading all of them.

use std::cell::RefCell;
use std::fs;
use std::io::Write;
use std::ops::ControlFlow;
use std::process::Command;

use lockstep_formats::{
    Batch, EdgeWriter, Error, IdsSeen, Listing, NumberOf, PropertyReader, ReadAhead, Reader, Result, Room,
    Split, TableReader, Weights,
};
use lockstep_program::{Number, NumberKind, Property, PropertyOwner};
use lockstep_protocol::{Ids, InputSpec, OutputFormat, VertexTable};
use lockstep_store::Store;
use lockstep_store::outputs::digest_of_files;
use tempfile::TempDir;

pub type Edge = (u64, u64, f64);

pub struct Folder(TempDir);

impl Folder {
    pub fn new() -> Folder {
        Folder(tempfile::tempdir().unwrap())
    }

    pub fn input(&self, name: &str) -> InputSpec {
        InputSpec { edges: self.0.path().join(name).to_str().unwrap().to_owned(), ..InputSpec::default() }
    }

    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) -> InputSpec {
        let path = self.0.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
        self.input(name)
    }

    /// Marks the files in `output` as a job does with those that it has written.
    pub fn write_receipt(&self, output: &str) {
        let store = Store::open(&self.input(output).edges).unwrap();
        let parts = store.list("").unwrap();
        let digest = digest_of_files(parts.iter().map(|part| (part.path.as_str(), part.bytes)));
        store.put_labelled("_SUCCESS", &format!(r#"[0,{{"parts":{digest}}}]"#)).unwrap();
    }

    /// Runs `script` in this folder, with `duckdb`, `pl`, `pa` and `pq` imported.
    pub fn python(&self, script: &str) {
        let script = format!("import duckdb, polars as pl, pyarrow as pa, pyarrow.parquet as pq\n{script}");
        let run = Command::new(lockstep_testkit::python())
            .args(["-c", &script])
            .current_dir(&self.0)
            .output()
            .unwrap();
        assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));
    }
}

#[derive(Debug, Default, PartialEq)]
pub struct Graph {
    pub edges: Vec<Edge>,
    pub vertices: Vec<u64>,
}

pub fn read_splits(reader: &Reader, splits: &[Split]) -> Result<Graph> {
    let mut graph = Graph::default();
    let mut ahead = ReadAhead::default();
    let runs = splits.chunk_by(|one, next| next.follows(one));
    for (split, run) in runs.flat_map(|run| run.iter().map(move |split| (split, run))) {
        if *split == run[0] {
            run[run.len() - 1].begin_read_ahead(&mut ahead);
        }
        reader.read_with(split, &ahead, None, &mut |batch| {
            match batch {
                Batch::Vertices(ids) => graph.vertices.extend(ids),
                Batch::Edges { sources, targets, weights } => {
                    assert!((1..=16_384).contains(&sources.len()) && targets.len() == sources.len());
                    assert!(weights.is_empty() || weights.len() == sources.len());
                    let weight = |row| weights.get(row).copied().unwrap_or(1.0);
                    graph
                        .edges
                        .extend((0..sources.len()).map(|row| (sources[row], targets[row], weight(row))));
                }
            }
            ControlFlow::Continue(())
        })?;
    }
    Ok(graph)
}

pub fn read(input: &InputSpec, weights: Weights, splits: usize) -> Result<Graph> {
    let listing = Listing::list(input)?;
    read_splits(&Reader::new(&listing, input, weights)?, &listing.splits(splits))
}

/// The edges, which must be the same from one split as from several.
#[track_caller]
pub fn edges(input: &InputSpec) -> Vec<Edge> {
    let whole = read(input, Weights::Any, 1).unwrap();
    assert!(read(input, Weights::Any, 7).unwrap() == whole, "{} differs when split", input.edges);
    whole.edges
}

/// Each edge as `source|target|weight`.
pub fn string_edges(input: InputSpec) -> Result<Vec<String>> {
    spelled(&InputSpec { ids: Ids::String, ..input }).map(|(edges, _)| edges)
}

pub fn string_vertices(input: InputSpec) -> Result<Vec<String>> {
    spelled(&InputSpec { ids: Ids::String, ..input }).map(|(_, vertices)| vertices)
}

/// Returns the edges, each as `source|target|weight`, and the listed vertices.
pub fn spelled(input: &InputSpec) -> Result<(Vec<String>, Vec<String>)> {
    let (listing, mut edges, mut vertices) = (Listing::list(input)?, Vec::new(), Vec::new());
    spelling(input, |strings, spell| {
        for split in listing.splits(5) {
            Reader::new(&listing, input, Weights::Any)?.read_with(
                &split,
                &ReadAhead::default(),
                strings,
                &mut |batch| {
                    match batch {
                        Batch::Vertices(ids) => vertices.extend(ids.iter().copied().map(spell)),
                        Batch::Edges { sources, targets, weights } => {
                            for row in 0..sources.len() {
                                let [source, target] = [sources, targets].map(|ids| spell(ids[row]));
                                edges.push(format!("{source}|{target}|{}", weights.get(row).unwrap_or(&1.0)));
                            }
                        }
                    }
                    ControlFlow::Continue(())
                },
            )?;
        }
        Ok((edges, vertices))
    })
}

/// Calls `read` with what numbers the input's strings, if it has any, and with what spells an id.
fn spelling<T>(input: &InputSpec, read: impl FnOnce(Option<NumberOf>, &dyn Fn(u64) -> String) -> T) -> T {
    let strings = RefCell::new(Vec::new());
    let number_of = |id: &str| {
        strings.borrow_mut().push(id.to_owned());
        strings.borrow().len() as u64 - 1
    };
    match input.ids {
        Ids::Number => read(None, &|id| id.cast_signed().to_string()),
        _ => read(Some(&number_of), &|id| strings.borrow()[id as usize].clone()),
    }
}

pub fn table_rows(input: &InputSpec, table: VertexTable) -> Result<Vec<(String, Number)>> {
    let (reader, mut rows) = (TableReader::new(&Listing::list(input)?, input, table)?.unwrap(), Vec::new());
    spelling(input, |strings, spell| {
        for split in reader.splits() {
            reader.read_each(&split, IdsSeen::default().decide()?, strings, &mut |id, value| {
                rows.push((id.map_or_else(|negative| negative.to_string(), spell), value));
                ControlFlow::Continue(())
            })?;
        }
        Ok(rows)
    })
}

/// Returns each edge as `source|target|amount`, where the column `amount` is read as a property of integers.
pub fn amounts(input: &InputSpec) -> Result<Vec<String>> {
    let properties = [Property { name: "amount".into(), kind: NumberKind::I64, length: None }];
    let reader = PropertyReader::new(
        &Listing::list(input)?,
        input,
        (PropertyOwner::Edge, &properties),
        Weights::Ignored,
        Room::default(),
    )?;
    spelling(input, |strings, spell| {
        let mut rows = Vec::new();
        for split in reader.splits() {
            reader.read(&split, strings, &mut |row| {
                rows.push(format!("{}|{}|{}", spell(row[0]), spell(row[1]), row[2].cast_signed()));
                ControlFlow::Continue(())
            })?;
        }
        Ok(rows)
    })
}

pub fn with_columns(input: InputSpec, names: &[&str]) -> InputSpec {
    InputSpec { columns: names.iter().map(|&name| name.to_owned()).collect(), ..input }
}

/// Whether the error blames the file's content, and not the way to the file.
pub fn blames_content(error: &Error) -> bool {
    matches!(
        error,
        Error::BadInput(_) | Error::Inaccessible { fault: lockstep_protocol::InputFault::Damaged, .. }
    )
}

#[track_caller]
pub fn assert_bad_input<T>(outcome: Result<T>, phrases: &[&str]) {
    match outcome {
        Err(Error::BadInput(message) | Error::Inaccessible { why: message, .. }) => {
            assert!(
                phrases.iter().all(|phrase| message.contains(phrase)),
                "{message:?} lacks one of {phrases:?}"
            )
        }
        Err(error) => panic!("{error:?} is not bad input"),
        Ok(_) => panic!("no error, though one with {phrases:?} was due"),
    }
}

/// Edges with ids of every length.
pub fn sample_edges(count: u64) -> Vec<Edge> {
    (0..count)
        .map(|row| (row, row.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (row % 64), row as f64 / 7.0))
        .collect()
}

pub fn encode(format: OutputFormat, edges: &[Edge]) -> Vec<u8> {
    let (sources, targets, weights): (Vec<_>, Vec<_>, Vec<_>) = edges.iter().copied().collect();
    let mut writer = EdgeWriter::new(format, true, Vec::new()).unwrap();
    writer.write(&sources, &targets, &weights).unwrap();
    writer.finish().unwrap()
}

pub fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

pub fn zstd(bytes: &[u8]) -> Vec<u8> {
    zstd::encode_all(bytes, 1).unwrap()
}
