//! Rows as TSV or CSV, without a header.
//!
//! A float has the fewest digits that read back to its bits, and never looks like an integer: `2.0`,
//! `1e-7`, `inf`. Text is quoted as in RFC 4180 where it has to be.

use std::io::{self, Write};

use super::Column;

const BUFFER_BYTES: usize = 256 << 10;

pub(super) struct DelimitedWriter<W> {
    delimiter: u8,
    buffer: Vec<u8>,
    sink: W,
}

impl<W: Write> DelimitedWriter<W> {
    pub(super) fn new(delimiter: u8, sink: W) -> Self {
        DelimitedWriter { delimiter, buffer: Vec::new(), sink }
    }

    pub(super) fn write(&mut self, columns: &[Column<'_>], rows: usize) -> io::Result<()> {
        let (mut integer, mut float) = (itoa::Buffer::new(), zmij::Buffer::new());
        for row in 0..rows {
            for (index, column) in columns.iter().enumerate() {
                match column {
                    Column::Ids(kind, ids) if kind.is_signed() => {
                        self.buffer.extend_from_slice(integer.format(ids[row].cast_signed()).as_bytes())
                    }
                    Column::U64(values) | Column::Ids(_, values) => {
                        self.buffer.extend_from_slice(integer.format(values[row]).as_bytes())
                    }
                    Column::I64(values) => {
                        self.buffer.extend_from_slice(integer.format(values[row]).as_bytes())
                    }
                    Column::F64(values) => {
                        self.buffer.extend_from_slice(float.format(values[row]).as_bytes())
                    }
                    Column::Text(values) => self.push_text(&values[row]),
                }
                self.buffer.push(if index + 1 == columns.len() { b'\n' } else { self.delimiter });
            }
            if self.buffer.len() >= BUFFER_BYTES {
                self.sink.write_all(&self.buffer)?;
                self.buffer.clear();
            }
        }
        Ok(())
    }

    pub(super) fn finish(mut self) -> io::Result<W> {
        self.sink.write_all(&self.buffer)?;
        self.sink.flush()?;
        Ok(self.sink)
    }

    fn push_text(&mut self, text: &str) {
        // Unquoted, an empty field would be read as a null.
        if text.is_empty() || text.contains([char::from(self.delimiter), '"', '\n', '\r']) {
            self.buffer.extend_from_slice(format!("\"{}\"", text.replace('"', "\"\"")).as_bytes());
        } else {
            self.buffer.extend_from_slice(text.as_bytes());
        }
    }
}
