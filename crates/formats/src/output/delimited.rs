//! Rows as TSV or CSV, without a header.
//!
//! A float has the fewest digits that read back to its bits, and never looks like an integer: `2.0`,
//! `1e-7`, `inf`. Text is quoted as in RFC 4180 where it has to be. A list is one field, with spaces between its items.
//! A nested cell is JSON, unless it is a string or a number, and a null is an empty field.

use std::io::{self, Write};
use std::ops::Range;

pub use lockstep_program::as_list_item;
use lockstep_program::{Cell, CellType, Json};

use super::column::{Column, Head, IdKind};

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

    pub(super) fn write(&mut self, heads: &[Head], columns: &[Column<'_>], rows: usize) -> io::Result<()> {
        for row in 0..rows {
            for (index, (head, &column)) in heads.iter().zip(columns).enumerate() {
                match head.list_length {
                    None => self.push_entry(column, row),
                    Some(length) => self.push_list(column, row * length..(row + 1) * length),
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

    #[inline]
    fn push_entry(&mut self, column: Column<'_>, nth: usize) {
        let (mut integer, mut float) = (itoa::Buffer::new(), zmij::Buffer::new());
        let number = match column {
            Column::Ids(kind, ids) if kind.is_signed() => integer.format(ids[nth].cast_signed()),
            Column::U64(values) | Column::Ids(_, values) => integer.format(values[nth]),
            Column::I64(values) => integer.format(values[nth]),
            Column::F64(values) => float.format(values[nth]),
            Column::Text(values) | Column::Bytes(values) => return self.push_text(&values[nth]),
            Column::Nested(of, ids, cells) => return self.push_cell(&cells[nth], of, ids),
        };
        self.buffer.extend_from_slice(number.as_bytes());
    }

    fn push_cell(&mut self, cell: &Cell, of: &CellType, ids: IdKind) {
        let is_signed = matches!(ids, IdKind::Integer(kind) if kind.is_signed());
        match of.to_json(cell, &|id| if is_signed { id.cast_signed().into() } else { id.into() }) {
            Json::Null => {}
            Json::String(text) => self.push_text(&text),
            json => self.push_text(&json.to_string()),
        }
    }

    fn push_list(&mut self, column: Column<'_>, entries: Range<usize>) {
        if let Column::Text(values) | Column::Bytes(values) = column {
            return self
                .push_text(&Vec::from_iter(values[entries].iter().map(|it| as_list_item(it))).join(" "));
        }
        for nth in entries {
            self.push_entry(column, nth);
            self.buffer.push(b' ');
        }
        self.buffer.pop();
    }

    fn push_text(&mut self, text: &str) {
        // Unquoted, an empty field would be read as a null, and a byte order mark as no part of the text.
        if text.is_empty()
            || text.starts_with('\u{feff}')
            || text.contains([char::from(self.delimiter), '"', '\n', '\r'])
        {
            self.buffer.extend_from_slice(format!("\"{}\"", text.replace('"', "\"\"")).as_bytes());
        } else {
            self.buffer.extend_from_slice(text.as_bytes());
        }
    }
}
