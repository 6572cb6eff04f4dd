//! Parquet as edges, with numbers or strings for ids, and as the output of an earlier job.

use std::sync::Arc;

use lockstep_formats::{Weights, read_part};
use lockstep_protocol::{Ids, InputSpec, OutputFormat};
use parquet::basic::{Compression, Encoding};
use parquet::column::writer::ColumnWriter;
use parquet::file::properties::{WriterProperties, WriterVersion};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::Seeds;
use crate::inputs::{Folder, Graph, read_all};

const NUMBERS: &str = "message m { required int64 source; optional int32 target; optional float weight; }";
const STRINGS: &str = "message m { required binary source (UTF8); optional binary target (UTF8); }";
const ROWS: usize = 6;

/// Two row groups. Without an `encoding`, the ids are in a dictionary.
fn written(schema: &str, compression: Compression, encoding: Option<Encoding>) -> Vec<u8> {
    let mut properties = WriterProperties::builder().set_compression(compression);
    if let Some(encoding) = encoding {
        properties = properties
            .set_writer_version(WriterVersion::PARQUET_2_0)
            .set_dictionary_enabled(false)
            .set_column_encoding("source".into(), encoding);
    }
    let schema = Arc::new(parse_message_type(schema).unwrap());
    let mut file = SerializedFileWriter::new(Vec::new(), schema, properties.build().into()).unwrap();
    for _ in 0..2 {
        let (mut group, present) = (file.next_row_group().unwrap(), Some(&[1; ROWS][..]));
        while let Some(mut column) = group.next_column().unwrap() {
            let strings = ["a", "ab", "ab", "b", "c", "é"].map(Into::into);
            match column.untyped() {
                ColumnWriter::Int64ColumnWriter(it) => it.write_batch(&[1, 1, 2, 3, 5, 1 << 40], None, None),
                ColumnWriter::Int32ColumnWriter(it) => it.write_batch(&[4; ROWS], present, None),
                ColumnWriter::FloatColumnWriter(it) => {
                    it.write_batch(&[0.5; 3], Some(&[0, 1].repeat(3)), None)
                }
                ColumnWriter::ByteArrayColumnWriter(it) => it.write_batch(&strings, present, None),
                _ => unreachable!("neither schema has another type"),
            }
            .unwrap();
            column.close().unwrap();
        }
        group.close().unwrap();
    }
    file.into_inner().unwrap()
}

pub fn seeds() -> Seeds {
    use Compression::*;
    use Encoding::*;
    let codecs =
        [UNCOMPRESSED, SNAPPY, LZ4_RAW, GZIP(<_>::default()), ZSTD(<_>::default()), BROTLI(<_>::default())];
    let mut seeds =
        vec![crate::text::written(OutputFormat::Parquet, true), written(STRINGS, UNCOMPRESSED, None)];
    seeds.extend(codecs.map(|codec| written(NUMBERS, codec, None)));
    seeds.extend(
        [PLAIN, DELTA_BINARY_PACKED, BYTE_STREAM_SPLIT].map(|it| written(NUMBERS, UNCOMPRESSED, Some(it))),
    );
    seeds.extend(
        [DELTA_BYTE_ARRAY, DELTA_LENGTH_BYTE_ARRAY].map(|it| written(STRINGS, UNCOMPRESSED, Some(it))),
    );
    seeds
}

pub fn read(input: &[u8]) -> Option<()> {
    let folder = Folder::new();
    let as_numbers = folder.write("edges.parquet", input);
    let as_strings = InputSpec { ids: Ids::String, ..as_numbers.clone() };
    let graph = read_all(&as_numbers, Weights::Any).or(read_all(&as_strings, Weights::Any));
    // A part is read whole, however many rows it rightly has.
    if !graph.as_ref().is_some_and(Graph::is_cut_short) {
        let _as_output = read_part("part.parquet", input.to_vec());
    }
    graph.map(drop)
}
