//! Finds an entry of a symmetric matrix whose mirror image is stored too, and whose edge would so count twice.
//!
//! A symmetric Matrix Market file should list only one *triangle*: the entries on one side of the diagonal.
//! Published files use either triangle, and a few mix them. Only those few are searched. The search is exact: it sorts the
//! entries of the sparser triangle, and looks the others up. If memory is short, it does so for one hashed share of them at a time.

use std::cmp::Ordering;

use memchr::memchr_iter;
use xxhash_rust::xxh3::xxh3_64;

use super::syntax::{whole_number, words};
use crate::file::InputFile;
use crate::text::lines::{Lines, Stop};
use crate::text::portable::number;
use crate::text::problem::LineProblem;

const MOST_HELD_BYTES: u64 = 1 << 30;

/// How many entries lie below the diagonal, and how many above it.
#[derive(Default)]
pub(super) struct Triangles([u64; 2]);

impl Triangles {
    pub(super) fn add(&mut self, row: u64, column: u64) {
        self.0[0] += u64::from(row > column);
        self.0[1] += u64::from(row < column);
    }

    pub(super) fn add_lines(&mut self, text: &[u8]) {
        each_entry(text, |row, column| self.add(row, column));
    }

    /// All entries must have been added. `entries` opens the file at the first.
    pub(super) fn check<'a>(
        &self,
        file: &InputFile,
        entries: impl Fn() -> Result<Lines<'a>, Stop>,
    ) -> Result<(), Stop> {
        let (count, sparser) = (self.0[0], Ordering::Greater).min((self.0[1], Ordering::Less));
        let bytes = count * size_of::<[u64; 2]>() as u64;
        let mut shares = bytes.div_ceil(MOST_HELD_BYTES);
        // The shares are not quite equal.
        let bytes_each = |shares: u64| bytes.min(bytes / shares / 8 * 9);
        while shares > 0 && file.room.admit(&file.url, "a triangle", bytes_each(shares)).is_err() {
            shares *= 2;
        }
        for share in 0..shares {
            let each_of = |triangle: Ordering, take: &mut dyn FnMut([u64; 2])| {
                let mut lines = entries()?;
                while let text @ [_, ..] = lines.peek_lines_before(u64::MAX)? {
                    each_entry(text, |row, column| {
                        let ends = [row.max(column), row.min(column)];
                        if row.cmp(&column) == triangle
                            && xxh3_64(bytemuck::bytes_of(&ends)) % shares == share
                        {
                            take(ends);
                        }
                    });
                    let bytes = text.len();
                    lines.consume(bytes);
                }
                Ok::<_, Stop>(())
            };
            let (mut held, mut twice) =
                (Vec::with_capacity(bytes_each(shares) as usize / size_of::<[u64; 2]>()), None);
            each_of(sparser, &mut |ends| held.push(ends))?;
            held.sort_unstable();
            each_of(sparser.reverse(), &mut |ends| twice = twice.or_else(|| held.binary_search(&ends).ok()))?;
            if let Some([row, column]) = twice.map(|at| held[at]) {
                return Err(LineProblem::BothTriangles { row, column }.at(0));
            }
        }
        Ok(())
    }
}

/// A line that is no entry is passed over, since its own split reports it.
fn each_entry(text: &[u8], mut take: impl FnMut(u64, u64)) {
    let common = |rest: &[u8]| {
        let (row, rest) = number(rest)?;
        Some((row, number(rest.strip_prefix(b" ")?).filter(|(_, rest)| rest[0].is_ascii_whitespace())?.0))
    };
    let mut start = 0;
    for end in memchr_iter(b'\n', text) {
        let mut indices = words(&text[start..end]).map(whole_number);
        if let Some((row, column)) = common(&text[start..]).or_else(|| indices.next()?.zip(indices.next()?)) {
            take(row, column);
        }
        start = end + 1;
    }
}
