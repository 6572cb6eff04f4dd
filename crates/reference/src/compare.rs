//! When an output counts as the same as the reference's answer.
//!
//! Parts are checked one by one, and all that is remembered of them is a bit for each vertex.

use std::fmt::Debug;

use lockstep_generate::Lift;

use crate::algorithms::compensated_sum;
use crate::answer::Answer;
use crate::marks::Marks;
use crate::output::{Output, Parts, Values};
use crate::program::Program;
use crate::{Error, Verified};

/// For each rank, relative to itself; and for the distance of their sum from 1.
const RANK_BOUND: f64 = 1e-9;

pub(crate) struct Expected<'a> {
    pub program: &'a Program,
    pub answer: &'a Answer,
    /// If there is one, the answer holds the ranks of its base.
    pub lift: Option<Lift>,
}

/// What one part holds.
#[derive(Default)]
struct Findings {
    differing: u64,
    first_difference: Option<String>,
    rank_sum: f64,
    worst_relative_error: f64,
}

pub(crate) fn output(parts: &Parts, expected: &Expected) -> Result<Verified, Error> {
    let vertices = expected.copies() * expected.answer.vertices.len() as u64;
    // The places are the vertices by index, copy after copy.
    let seen = Marks::new(vertices);
    let findings = parts.map(|part| {
        part.check_columns(expected.program, expected.answer.vertices.signedness)?;
        expected.check(part, &seen)
    })?;
    if let Some(place) = seen.missing().next() {
        return Err(Error::Wrong(format!("vertex {} is missing", expected.id_at(place))));
    }
    if let Some(difference) = findings.iter().find_map(|part| part.first_difference.as_ref()) {
        let differing: u64 = findings.iter().map(|part| part.differing).sum();
        return Err(Error::Wrong(format!("{difference}; {differing} of {vertices} vertices differ")));
    }
    let sum = compensated_sum(findings.iter().map(|part| part.rank_sum));
    if matches!(expected.program, Program::PageRank { .. }) && !is_close(sum, 1.0) {
        return Err(Error::Wrong(format!("the ranks sum to {sum}, not to 1")));
    }
    Ok(Verified {
        vertices,
        edges: expected.copies() * expected.answer.edges,
        worst_relative_error: findings.iter().map(|part| part.worst_relative_error).fold(0.0, f64::max),
    })
}

impl Expected<'_> {
    fn check(&self, part: Output, seen: &Marks) -> Result<Findings, Error> {
        match (self.program, part.values) {
            (Program::PageRank { .. }, values) => {
                let (ranks, copies, mut worst) = (values.into_floats(), self.copies() as f64, 0f64);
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
            (Program::Sssp { .. } | Program::Lcc, values) => {
                let same_bits = |found: f64, expected: f64| found.to_bits() == expected.to_bits();
                self.each_row(&part.ids, &values.into_floats(), seen, f64::from_bits, same_bits)
            }
            (_, Values::U64(integers)) => {
                let are_ids = !self.program.id_columns().is_empty();
                let number =
                    |bits| if are_ids { self.answer.vertices.signedness.number(bits) } else { bits.into() };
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
        seen: &Marks,
        decode: impl Fn(u64) -> T,
        mut agree: impl FnMut(T, T) -> bool,
    ) -> Result<Findings, Error> {
        let (Answer { vertices, values: answers, .. }, mut findings) = (self.answer, Findings::default());
        for (&id, &found) in ids.iter().zip(values) {
            let (copy, vertex) = self.lift.map_or((0, id), |lift| lift.place_of(id));
            let id = vertices.signedness.number(id);
            let Some(index) = vertices.index_of(vertex).filter(|_| copy < self.copies()) else {
                return Err(Error::Wrong(format!("{id} is not a vertex")));
            };
            if !seen.insert(copy * vertices.len() as u64 + index as u64) {
                return Err(Error::Wrong(format!("vertex {id} appears more than once")));
            }
            let expected = decode(answers[index]);
            if !agree(found, expected) {
                findings.differing += 1;
                findings
                    .first_difference
                    .get_or_insert_with(|| format!("vertex {id} has {found:?} instead of {expected:?}"));
            }
        }
        Ok(findings)
    }

    fn copies(&self) -> u64 {
        self.lift.map_or(1, Lift::copies)
    }

    fn id_at(&self, place: u64) -> i128 {
        let per_copy = self.answer.vertices.len() as u64;
        let vertex = self.answer.vertices.id_of((place % per_copy) as usize);
        self.lift.map_or(vertex, |lift| lift.id(place / per_copy, vertex as u64).into())
    }
}

fn is_close(found: f64, expected: f64) -> bool {
    relative_error(found, expected) <= RANK_BOUND
}

/// Far from the seeds, a personalised rank is 0 or too small for a float to hold all its digits.
fn relative_error(found: f64, expected: f64) -> f64 {
    (found - expected).abs() / expected.max(f64::MIN_POSITIVE)
}
