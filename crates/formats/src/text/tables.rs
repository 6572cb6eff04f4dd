//! Tables that are read a row at a time: initial values, seeds, targets and properties.
//!
//! Invariant: a file has the same rows here as it has for the reader of edges or vertices, since one grammar decides for
//! both, and all that a row gives comes from one line.

use std::ops::{ControlFlow, Range};

use lockstep_program::Property;

use super::fields::Field;
use super::grammar::{Grammar, WantedFields, checked_line};
use super::lines::{Lines, Stop};
use super::numbers::{parse_value, parse_word};
use super::problem::{LineProblem, excerpt};
use super::{Text, top};
use crate::Result;
use crate::reader::batch::{NumberOf, TakeRow, TakeWords, Weights};

impl Text<'_> {
    /// Reads only as far as it takes for the request to choose the file's columns.
    pub(crate) fn read_top(&self, first_bytes: Vec<u8>) -> Result<()> {
        let mut lines = self.lines_from_top(first_bytes, 0)?;
        top::read(&mut lines, u64::MAX, &self.file.url, self.request)
            .map(drop)
            .map_err(|stop| self.advise(stop))
    }

    /// Reads the id and any number of each row that belongs to `range`.
    pub(crate) fn read_table(&self, first_bytes: Vec<u8>, range: Range<u64>, take: TakeRow) -> Result<()> {
        self.read_lines(first_bytes, range, |grammar, lines, end| {
            grammar.for_each_row(lines, end, |line, [id, value, _]| {
                let id = grammar.id(0, id.expect("each row has one"), line, self.strings)?;
                let number =
                    |it: Field| parse_value(it.text).ok_or_else(|| LineProblem::NotAValue(excerpt(it.text)));
                Ok(take(id, value.map(number).transpose()?))
            })
        })
    }

    /// Reads the ids and the `properties` of each row that belongs to `range`.
    pub(crate) fn read_properties(
        &self,
        first_bytes: Vec<u8>,
        range: Range<u64>,
        properties: &[Property],
        take: TakeWords,
    ) -> Result<()> {
        let (mut columns, mut row) = (Vec::new(), Vec::new());
        let mut read_row = |grammar: &Grammar, line: &[u8], [source, target, weight]: WantedFields| {
            if columns.is_empty() {
                let found = properties.iter().map(|it| grammar.column_of(it).map_err(LineProblem::Columns));
                columns = found.collect::<Result<_, _>>()?;
            }
            row.clear();
            for (end, id) in [source, target].into_iter().flatten().enumerate() {
                row.push(grammar.id(end, id, line, self.strings)? as u64);
            }
            if self.request.weights != Weights::Ignored {
                row.push(grammar.weight(weight)?.unwrap_or(1.0).to_bits());
            }
            let (line, mut cells) = (checked_line(line)?, Vec::new());
            grammar.dialect_of_row(line)?.split(line, |_, cell| cells.push(cell.text))?;
            for (Property { name, kind, .. }, &column) in properties.iter().zip(&columns) {
                let word = parse_word(cells.get(column).copied().unwrap_or_default(), *kind);
                row.push(word.map_err(|why| LineProblem::Property(name.clone(), why))?);
            }
            Ok(take(&mut row))
        };
        self.read_lines(first_bytes, range, |grammar, lines, end| {
            grammar.for_each_row(lines, end, |line, fields| read_row(grammar, line, fields))
        })
    }
}

impl Grammar<'_> {
    /// Hands `take` each row that starts before `end`, and its fields, until that breaks.
    pub(super) fn for_each_row(
        &self,
        lines: &mut Lines<'_>,
        end: u64,
        mut take: impl FnMut(&[u8], WantedFields) -> Result<ControlFlow<()>, LineProblem>,
    ) -> Result<(), Stop> {
        while lines.offset() < end {
            let offset = lines.offset();
            let stop = |problem| Stop::Line { offset, problem };
            let Some((_newline, line)) = lines.peek_line()?.split_last() else { break };
            let has_strings = self.request.ids.are_strings();
            let fields =
                if has_strings { self.fields_with_strings(line) } else { self.fields_with_numbers(line) };
            if let Some(fields) = fields.map_err(stop)?
                && take(line, fields).map_err(stop)?.is_break()
            {
                break;
            }
            let bytes = line.len() + 1;
            lines.consume(bytes);
        }
        Ok(())
    }

    fn id(
        &self,
        end: usize,
        field: Field<'_>,
        line: &[u8],
        strings: Option<NumberOf<'_>>,
    ) -> Result<i128, LineProblem> {
        match strings {
            Some(number_of) => self.string_id(field, line, number_of).map(i128::from),
            None => self.numeric_id(end, field.text),
        }
    }

    fn column_of(&self, Property { name, length, .. }: &Property) -> Result<usize, String> {
        let Some(names) = &self.header else {
            return Err(format!("the program reads the column {name:?}; add a header that names it"));
        };
        if !names.contains(name) {
            return Err(format!("there is no column {name:?} for the program to read among {names:?}"));
        }
        if length.is_some() {
            return Err(format!("the column {name:?} must hold lists, which only Parquet can"));
        }
        crate::reader::names::position_of_property(name, names)
    }
}
