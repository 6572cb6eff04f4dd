//! Leaves out of a footer the fields that a writer has added under numbers which Parquet later gave to others.
//!
//! Dremio has written a list as field 15 of a column's metadata. Thrift's own readers skip a field of an unexpected type,
//! but the library goes by its number alone.

use super::thrift::{Thrift, kind};

/// These fields lead from the footer through its row groups and their columns to a column's metadata.
const PATH: [(i64, u8); 3] = [(4, kind::LIST), (1, kind::LIST), (3, kind::STRUCT)];

/// Returns `None` if the footer is malformed.
pub(super) fn without_private_fields(footer: &[u8]) -> Option<Vec<u8>> {
    let mut copy = Vec::new();
    copy_struct(&mut Thrift(footer), &PATH, &mut copy).map(|()| copy)
}

fn copy_struct(input: &mut Thrift, path: &[(i64, u8)], copy: &mut Vec<u8>) -> Option<()> {
    let mut id = 0;
    loop {
        let start = input.0;
        let of_kind = input.field(&mut id)?;
        let (value, mut copy_from) =
            (input.0, |from: &[u8], now: &Thrift| copy.extend(&from[..from.len() - now.0.len()]));
        match path {
            _ if of_kind == kind::STOP => {
                copy_from(start, input);
                return Some(());
            }
            [step, rest @ ..] if *step == (id, of_kind) => {
                let count = if of_kind == kind::LIST { input.list()?.0 } else { 1 };
                copy_from(start, input);
                (0..count).try_for_each(|_| copy_struct(input, rest, copy))?;
            }
            [_, ..] => input.skip(of_kind, 0).map(|()| copy_from(start, input))?,
            [] => {
                input.skip(of_kind, 0)?;
                // The Bloom filter's two fields are the last that a job needs. A number is written in full, since it would
                // otherwise count from that of the field before.
                if matches!((id, of_kind), (1..=13, _) | (14 | 15, kind::I16..=kind::I64)) {
                    copy.extend([of_kind, 2 * id as u8]);
                    copy.extend(&value[..value.len() - input.0.len()]);
                }
            }
        }
    }
}
