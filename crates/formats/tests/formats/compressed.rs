//! gzip and zstd, and files whose names mislead.

use lockstep_formats::Weights;
use lockstep_protocol::OutputFormat;

use crate::support::{Folder, assert_bad_input, edges, encode, gzip, read, sample_edges, zstd};

#[test]
fn content_decides_how_a_file_is_read_whatever_its_name() {
    let folder = Folder::new();
    let written = sample_edges(20_000);
    let text = encode(OutputFormat::Tsv, &written);
    for content in [gzip(&text), zstd(&text), encode(OutputFormat::Parquet, &written)] {
        for name in ["edges", "edges.tsv", "edges.tsv.gz", "edges.zst", "edges.parquet"] {
            assert!(edges(&folder.write(name, &content)) == written, "{name}");
        }
    }
}

#[test]
fn text_under_a_binary_name_is_refused() {
    let folder = Folder::new();
    for name in ["edges.gz", "edges.zst", "edges.parquet"] {
        assert_bad_input(read(&folder.write(name, "1 2\n"), Weights::Any, 1), &[name, "or not a"]);
    }
}

#[test]
fn every_member_and_frame_is_read_even_if_a_line_spans_two() {
    let folder = Folder::new();
    let pieces: [&[u8]; 3] = [b"src dst\n1 2\n3", b"", b"0 4"];
    let skippable_frame = b"\x50\x2a\x4d\x18\x02\0\0\0hi";
    for content in [pieces.map(gzip).concat(), [skippable_frame.to_vec(), pieces.map(zstd).concat()].concat()]
    {
        assert_eq!(edges(&folder.write("edges", content)), [(1, 2, 1.0), (30, 4, 1.0)]);
    }
}

#[test]
fn a_file_cut_short_anywhere_is_refused() {
    let folder = Folder::new();
    let text = encode(OutputFormat::Tsv, &sample_edges(20));
    let parquet = encode(OutputFormat::Parquet, &sample_edges(20));
    for (name, content) in [("edges.gz", gzip(&text)), ("edges.zst", zstd(&text)), ("edges.parquet", parquet)]
    {
        for length in 0..content.len() {
            let named = folder.write(name, &content[..length]);
            let phrase = if length == 0 { "empty" } else { "truncated" };
            assert_bad_input(read(&named, Weights::Any, 2), &[name, phrase]);
            let unnamed = folder.write("edges", &content[..length]);
            assert_bad_input(read(&unnamed, Weights::Any, 2), &["edges"]);
        }
    }
}

#[test]
fn a_cut_second_member_or_trailing_text_is_refused() {
    let folder = Folder::new();
    for whole in [gzip(b"1 2\n"), zstd(b"1 2\n")] {
        for tail in (1..whole.len()).map(|length| &whole[..length]).chain([&b"3 4\n"[..]]) {
            assert_bad_input(
                read(&folder.write("edges", [&whole, tail].concat()), Weights::Any, 1),
                &["truncated"],
            );
        }
    }
}

#[test]
fn a_bad_line_is_numbered_in_the_decompressed_text() {
    let folder = Folder::new();
    let text = "1 2\n".repeat(200_000) + "3\n4 5\n";
    for content in [gzip(text.as_bytes()), zstd(text.as_bytes())] {
        assert_bad_input(read(&folder.write("edges", content), Weights::Any, 1), &["line 200001:"]);
    }
}

#[test]
fn a_file_from_bgzip_that_ends_between_two_blocks_is_refused() {
    let folder = Folder::new();
    folder.python(
        r#"
import struct, zlib
def block(text):
    body = zlib.compress(text)[2:-4]
    header = struct.pack("<4BI2BH2s2H", 31, 139, 8, 4, 0, 0, 255, 6, b"BC", 2, len(body) + 25)
    return header + body + struct.pack("<2I", zlib.crc32(text), len(text))
blocks = [block(b"1 2\n3 4"), block(b"0\n"), block(b"")]
for count in 1, 2, 3: open(f"{count}.gz", "wb").write(b"".join(blocks[:count]))
"#,
    );
    assert_eq!(edges(&folder.input("3.gz")), [(1, 2, 1.0), (3, 40, 1.0)]);
    for name in ["1.gz", "2.gz"] {
        assert_bad_input(read(&folder.input(name), Weights::Any, 1), &["truncated", "bgzip"]);
    }
}
