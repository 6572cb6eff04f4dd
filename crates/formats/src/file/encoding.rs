//! How a file is stored. Its name guides the cutting of splits, and its first bytes decide how it is read.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Encoding {
    Plain,
    Gzip,
    Zstd,
    Parquet,
}

impl Encoding {
    pub(crate) fn from_name(path: &str) -> Encoding {
        match path.rsplit_once('.').map_or("", |(_, extension)| extension).to_ascii_lowercase().as_str() {
            "gz" | "gzip" => Encoding::Gzip,
            "zst" | "zstd" => Encoding::Zstd,
            "parquet" | "parq" | "pq" => Encoding::Parquet,
            _ => Encoding::Plain,
        }
    }

    /// Returns `path` without its extension for gzip or zstd, if it has one.
    pub(crate) fn strip_compression(path: &str) -> &str {
        match (Encoding::from_name(path), path.rsplit_once('.')) {
            (Encoding::Gzip | Encoding::Zstd, Some((name, _))) => name,
            _ => path,
        }
    }

    pub(crate) fn from_first_bytes(bytes: &[u8]) -> Encoding {
        match bytes {
            [0x1f, 0x8b, ..] => Encoding::Gzip,
            // The second is a skippable frame, with which parallel compressors open a file.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Encoding::Zstd,
            // Text may begin with the id `PAR1`, but has none of the control characters with which Thrift opens its fields.
            [b'P', b'A', b'R', b'1', rest @ ..]
                if rest.is_empty()
                    || rest.iter().any(|it| it.is_ascii_control() && !b"\t\r\n\x01".contains(it)) =>
            {
                Encoding::Parquet
            }
            _ => Encoding::Plain,
        }
    }

    pub(crate) fn is_splittable(self) -> bool {
        matches!(self, Encoding::Plain | Encoding::Parquet)
    }

    /// Roughly how many bytes of plain text one stored byte stands for.
    pub(crate) fn expansion(self) -> u64 {
        match self {
            Encoding::Plain => 1,
            Encoding::Parquet => 2,
            Encoding::Gzip | Encoding::Zstd => 3,
        }
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            Encoding::Plain => "text",
            Encoding::Gzip => "gzip",
            Encoding::Zstd => "zstd",
            Encoding::Parquet => "Parquet",
        }
    }
}
