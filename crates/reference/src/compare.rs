//! When an output counts as the same as the reference's answer.
//!
//! Parts are checked one by one, and all that is remembered of them is at most a bit for each vertex.

use std::fmt::Debug;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::algorithms::compensated_sum;
use crate::marks::Marks;
use crate::output::{Output, Parts, Values};
use crate::place_hash::PlaceHash;
use crate::program::Program;
use crate::truth::Truth;
use crate::{Error, Verified};

/// For each rank, relative to itself; and for the distance of their sum from 1.
const RANK_BOUND: f64 = 1e-9;

pub(crate) struct Expected {
    pub program: Program,
    pub truth: Truth,
}

/// What one part holds, or several together.
#[derive(Default)]
pub(crate) struct Findings {
    pub rows: u64,
    pub places: PlaceHash,
    differing: u64,
    first_difference: Option<String>,
    pub rank_sum: f64,
    pub worst_relative_error: f64,
}

impl Findings {
    pub fn check_values(&self) -> Result<(), Error> {
        let Findings { differing, rows, .. } = self;
        match &self.first_difference {
            Some(first) => Err(Error::Wrong(format!("{first}; {differing} of {rows} vertices differ"))),
            None => Ok(()),
        }
    }
}

pub(crate) fn output(parts: &Parts, expected: &Expected) -> Result<Verified, Error> {
    let seen = Marks::new(expected.truth.vertices());
    let findings = expected.check_parts(parts, Some(&seen))?;
    if let Some(place) = seen.missing().next() {
        return Err(Error::Wrong(format!("vertex {} is missing", expected.truth.id_at(place))));
    }
    findings.check_values()?;
    if expected.has_ranks() {
        check_rank_sum(findings.rank_sum)?;
    }
    if expected.program.has_sizes() {
        check_sizes(parts, &expected.truth)?;
    }
    Ok(Verified {
        vertices: expected.truth.vertices(),
        edges: expected.truth.edges(),
        worst_relative_error: findings.worst_relative_error,
    })
}

/// Checks the third column of an output whose ids and labels are right.
fn check_sizes(parts: &Parts, truth: &Truth) -> Result<(), Error> {
    let place_of_label = |id: u64| Some(truth.find(truth.find(id)?.1)?.0 as usize);
    let sizes: Vec<AtomicU64> = bytemuck::zeroed_vec(truth.vertices() as usize);
    let size_of = |id| &sizes[place_of_label(id).expect("the ids and labels are right")];
    parts.map(|part| {
        part.ids.iter().for_each(|&id| _ = size_of(id).fetch_add(1, Relaxed));
        Ok(())
    })?;
    let check_row = |(&id, &found): (&u64, &u64)| match size_of(id).load(Relaxed) {
        size if size == found => Ok(()),
        size => {
            let id = truth.signedness().number(id);
            Err(Error::Wrong(format!("vertex {id} has the size {found} instead of {size}")))
        }
    };
    parts.map(|part| part.ids.iter().zip(&part.predecessors).try_for_each(check_row)).map(drop)
}

pub(crate) fn check_rank_sum(sum: f64) -> Result<(), Error> {
    if is_close(sum, 1.0) { Ok(()) } else { Err(Error::Wrong(format!("the ranks sum to {sum}, not to 1"))) }
}

impl Expected {
    pub fn has_ranks(&self) -> bool {
        matches!(self.program, Program::PageRank { .. })
    }

    /// Marks the place of each row in `seen`, if that is given, and then refuses a place that comes twice.
    pub fn check_parts(&self, parts: &Parts, seen: Option<&Marks>) -> Result<Findings, Error> {
        let each = parts.map(|part| {
            part.check_columns(&self.program, self.truth.signedness())?;
            self.check(part, seen)
        })?;
        Ok(Findings {
            rows: each.iter().map(|part| part.rows).sum(),
            places: each.iter().map(|part| part.places).sum(),
            differing: each.iter().map(|part| part.differing).sum(),
            rank_sum: compensated_sum(each.iter().map(|part| part.rank_sum)),
            worst_relative_error: each.iter().map(|part| part.worst_relative_error).fold(0.0, f64::max),
            first_difference: each.into_iter().find_map(|part| part.first_difference),
        })
    }

    fn check(&self, part: Output, seen: Option<&Marks>) -> Result<Findings, Error> {
        match (&self.program, part.values) {
            (Program::PageRank { .. }, values) => {
                let (ranks, copies, mut worst) = (values.into_floats(), self.truth.copies() as f64, 0f64);
                let rank = |bits| f64::from_bits(bits) / copies;
                let findings = self.each_row(&part.ids, &ranks, seen, rank, |found, expected| {
                    worst = worst.max(relative_error(found, expected));
                    is_close(found, expected)
                })?;
                Ok(Findings {
                    rank_sum: compensated_sum(ranks.into_iter()),
                    worst_relative_error: worst,
                    ..findings
                })
            }
            // A gain is the difference of two rounded estimates, so a centrality near 0 has an absolute error.
            (Program::Harmonic { .. }, values) => {
                let agree = |found: f64, expected: f64| is_close(found + 1.0, expected + 1.0);
                self.each_row(&part.ids, &values.into_floats(), seen, f64::from_bits, agree)
            }
            (Program::Sssp { .. } | Program::Lcc, values) => {
                let same_bits = |found: f64, expected: f64| found.to_bits() == expected.to_bits();
                self.each_row(&part.ids, &values.into_floats(), seen, f64::from_bits, same_bits)
            }
            (_, Values::U64(integers)) => {
                let are_ids = !self.program.id_columns().is_empty();
                let number = |bits| if are_ids { self.truth.signedness().number(bits) } else { bits.into() };
                let numbers = Vec::from_iter(integers.into_iter().map(number));
                self.each_row(&part.ids, &numbers, seen, number, |found, expected| found == expected)
            }
            (_, Values::F64(_)) => Err(Error::Wrong("its values are not all integers".into())),
        }
    }

    fn each_row<T: Copy + Debug>(
        &self,
        ids: &[u64],
        values: &[T],
        seen: Option<&Marks>,
        decode: impl Fn(u64) -> T,
        mut agree: impl FnMut(T, T) -> bool,
    ) -> Result<Findings, Error> {
        let mut findings = Findings { rows: ids.len() as u64, ..Findings::default() };
        for (&id, &found) in ids.iter().zip(values) {
            let (known, id) = (self.truth.find(id), self.truth.signedness().number(id));
            let (place, bits) = known.ok_or_else(|| Error::Wrong(format!("{id} is not a vertex")))?;
            findings.places += PlaceHash::of(place);
            if seen.is_some_and(|seen| !seen.insert(place)) {
                return Err(Error::Wrong(format!("vertex {id} appears more than once")));
            }
            let expected = decode(bits);
            if !agree(found, expected) {
                findings.differing += 1;
                findings
                    .first_difference
                    .get_or_insert_with(|| format!("vertex {id} has {found:?} instead of {expected:?}"));
            }
        }
        Ok(findings)
    }
}

fn is_close(found: f64, expected: f64) -> bool {
    relative_error(found, expected) <= RANK_BOUND
}

/// Far from the seeds, a personalised rank is 0 or too small for a float to hold all its digits.
fn relative_error(found: f64, expected: f64) -> f64 {
    (found - expected).abs() / expected.max(f64::MIN_POSITIVE)
}
