//! The harness's rows of properties.

use crate::host::PropertySource;
use crate::{Number, Property, PropertyOwner};

/// The rows of one vertex, by owner.
#[derive(Clone, Default)]
pub(super) struct VertexRows(pub [Vec<Vec<u64>>; 2]);

impl PropertySource for VertexRows {
    fn with_row(&self, owner: PropertyOwner, _: usize, nth: u64, take: &mut dyn FnMut(&[u64])) {
        if let Some(row) = self.0[owner as usize].get(nth as usize) {
            take(row);
        }
    }
}

pub(super) fn words_of(properties: &[Property], numbers: &[Number]) -> Result<Vec<u64>, String> {
    let each = Vec::from_iter(
        properties.iter().flat_map(|property| std::iter::repeat_n(property, property.words())),
    );
    if each.len() != numbers.len() {
        return Err(format!(
            "the program reads {} numbers of a row, but it has {}",
            each.len(),
            numbers.len()
        ));
    }
    let word = |(Property { name, kind, .. }, &number): (&Property, _)| {
        kind.word_of(number).map_err(|why| format!("{name}: {why}"))
    };
    each.into_iter().zip(numbers).map(word).collect()
}
