//! A library's values, messages and aggregates, as the engine holds them.

use std::sync::LazyLock;

use lockstep_program::{Cell, CellType, Column, Datum, Json, NamedColumn};

use crate::Library;
use crate::abi::Word;
use crate::manifest::{Field, Number};

/// The words of one record. The default has zeros, and may have more words than the record.
pub trait Record: Datum {
    const MAY_HAVE_LIST: bool = false;

    /// `words` are those of one record.
    fn of(words: &[Word]) -> Self;
    fn words(&self) -> &[Word];
    fn words_mut(&mut self) -> &mut [Word];

    /// Returns the words of the record that begins at `first`, and has `fixed_words` before the items of any list.
    ///
    /// # Safety
    ///
    /// `first` points to a whole record, which lasts for as long as the result.
    #[inline]
    unsafe fn words_at<'a>(first: *const Word, fixed_words: usize, fields: &[Field]) -> &'a [Word] {
        let has_list = Self::MAY_HAVE_LIST && Field::list_of(fields).is_some();
        // SAFETY: the caller's promise. The last of the fixed words is the length of the list.
        unsafe {
            let items = if has_list { *first.add(fixed_words - 1) as usize } else { 0 };
            std::slice::from_raw_parts(first, fixed_words + items)
        }
    }

    /// Returns what a record of so many words owns on the heap.
    fn heap_bytes_for(_words: usize) -> usize {
        0
    }
}

/// Returns the output's columns for the running library's values.
pub fn columns(values: &[impl Record]) -> Vec<NamedColumn> {
    let fields = &Library::running().manifest().value;
    let column = |(field, place): (&'static Field, std::ops::Range<usize>)| {
        if field.is_list() {
            return (
                field.name.as_str(),
                lists(field, values.iter().map(|value| &value.words()[place.end..])),
            );
        }
        let words = values.iter().flat_map(|value| &value.words()[place.clone()]).copied();
        // A bool beside a list is written as the interpreter writes it.
        if field.is_bool && Field::list_of(fields).is_some() {
            let cells = words.map(|word| Cell::Bool(word != 0)).collect();
            return (field.name.as_str(), Column::Nested(&CellType::Bool, cells));
        }
        // The executor takes ids modulo 2^64, and gives them the input's type.
        let items = match if field.is_vertex { Number::U64 } else { field.number } {
            Number::F64 => Column::F64(words.map(f64::from_bits).collect()),
            Number::I64 => Column::I64(words.map(Word::cast_signed).collect()),
            Number::U64 => Column::U64(words.collect()),
        };
        let column = match field.length() {
            Some(length) => Column::Lists { length, items: Box::new(items) },
            None => items,
        };
        (field.name.as_str(), column)
    };
    Field::places(fields).map(column).collect()
}

fn lists<'a>(field: &Field, lists: impl Iterator<Item = &'a [Word]>) -> Column {
    static TYPES: LazyLock<[CellType; 3]> = LazyLock::new(|| {
        [CellType::Id, CellType::F64, CellType::I64].map(|item| CellType::List(item.into()))
    });
    let (of, cell): (_, fn(Word) -> Cell) = match field.number {
        _ if field.is_vertex => (&TYPES[0], Cell::Id),
        Number::F64 => (&TYPES[1], |word| Cell::F64(f64::from_bits(word))),
        _ => (&TYPES[2], |word| Cell::I64(word.cast_signed())),
    };
    Column::Nested(of, lists.map(|items| Cell::Parts(items.iter().copied().map(cell).collect())).collect())
}

/// Returns each of the running library's aggregators in words, and as JSON.
pub fn show_aggregators(aggregate: &[Word]) -> impl Iterator<Item = (String, Json)> {
    fn show<T: Datum>(field: &Field, numbers: impl Iterator<Item = T>) -> (String, Json) {
        let numbers = Vec::from_iter(numbers);
        match field.length() {
            Some(_) => (numbers.describe(), numbers.to_json()),
            None => (numbers[0].describe(), numbers[0].to_json()),
        }
    }
    let library = Library::running();
    Field::places(&library.manifest().aggregate).map(|(field, place)| {
        let words = aggregate[place].iter().copied();
        match field.number {
            Number::F64 => show(field, words.map(f64::from_bits)),
            Number::I64 => show(field, words.map(Word::cast_signed)),
            Number::U64 if field.is_bool => show(field, words.map(|word| word != 0)),
            Number::U64 => show(field, words),
        }
    })
}
