//! The conditions of shortest paths accept the right answer, and no other.

use super::{Case, assert_wrong};
use crate::answer::Answer;
use crate::conditions::{self, Effort};
use crate::output::Parts;
use crate::program::Program;
use crate::{Error, Verified, verify_by_conditions};

/// From 1 and 2: two equal ways to 3, a cycle of no weight on 4 and 5, and one on 6 and 7 that is not reached.
const EDGES: &str = "1 3 0.5\n2 3 0.5\n1 2 0\n3 4 1\n4 5 0\n5 4 0\n5 5 0\n1 5 9\n6 7 0\n7 6 0\n7 1 1\n";
const DISTANCES: &str = "1 0; 2 0; 3 0.5; 4 1.5; 5 1.5; 6 inf; 7 inf";
const TREE: &str = "1 0 1; 2 0 2; 3 0.5 1; 4 1.5 3; 5 1.5 4; 6 inf 6; 7 inf 7";

impl Case {
    /// The reference run must come to the same verdict.
    #[track_caller]
    fn check_rows(&self, rows: &str) -> Result<Verified, Error> {
        let by_reference = self.verify_rows(rows);
        let by_conditions = verify_by_conditions(&self.program, &self.input, &self.url("out"));
        assert_eq!(by_reference.as_ref().ok(), by_conditions.as_ref().ok(), "{rows}");
        by_conditions
    }

    fn check_with(&self, effort: Effort) -> Result<Verified, Error> {
        conditions::check(
            &Program::parse(&self.program)?,
            &self.input,
            &Parts::list(&self.url("out"))?,
            effort,
        )
    }
}

#[track_caller]
fn assert_each_change_is_wrong(case: &Case, right: &str, changes: &[(&str, &str, &str)]) {
    case.check_rows(right).unwrap();
    for (old, new, reason) in changes {
        assert_wrong(case.check_rows(&right.replacen(old, new, 1)), reason);
    }
}

#[test]
fn each_kind_of_wrong_distance_is_named() {
    let changes = [
        ("; 7 inf", "", "vertex 7 is missing"),
        ("7 inf", "7 inf; 7 inf", "vertex 7 appears more than once"),
        ("7 inf", "7 inf; 8 inf", "8 is not a vertex"),
        ("1 0", "1 -0.0", "no distance"),
        ("3 0.5", "3 NaN", "no distance"),
        ("2 0", "2 0.25", "vertex 2 (at 0.25) is a source"),
        ("3 0.5", "3 0.5000000000000001", "improves vertex 3"),
        ("5 1.5", "5 9", "improves vertex 5"),
        ("4 1.5; 5 1.5", "4 inf; 5 inf", "improves"),
        ("3 0.5", "3 0.49999999999999994", "to vertex 3"),
        // Each of these has a tight edge from the other.
        ("4 1.5; 5 1.5", "4 1.25; 5 1.25", "to vertex 4"),
        ("6 inf; 7 inf", "6 3; 7 3", "to vertex 6"),
        ("6 inf; 7 inf", "6 0; 7 0", "to vertex 6"),
    ];
    assert_each_change_is_wrong(&Case::new("sssp source=2,1", EDGES), DISTANCES, &changes);
}

#[test]
fn each_kind_of_wrong_predecessor_is_named() {
    let case = Case::new("sssp source=2,1 predecessors=true", EDGES);
    let changes = [
        (TREE, DISTANCES, "no predecessors"),
        ("3 0.5 1", "3 0.5 8", "8 is not a vertex"),
        ("2 0 2", "2 0 1", "its own predecessor"),
        ("6 inf 6", "6 inf 7", "its own predecessor"),
        ("3 0.5 1", "3 0.5 3", "to vertex 3"),
        ("4 1.5 3", "4 1.5 2", "to vertex 4 (at 1.5, after 2)"),
        ("5 1.5 4", "5 1.5 1", "to vertex 5"),
        ("5 1.5 4", "5 1.5 5", "to vertex 5"),
        ("4 1.5 3", "4 1.5 5", "to vertex 4"),
    ];
    assert_each_change_is_wrong(&case, TREE, &changes);
    case.check_rows(&TREE.replace("3 0.5 1", "3 0.5 2")).unwrap();
    assert_wrong(Case::new("sssp source=2,1", EDGES).check_rows(TREE), "--predecessors");
}

#[test]
fn weights_that_are_lost_in_rounding_make_level_edges_and_a_sum_may_overflow() {
    let case = Case::new("sssp source=1", "1 2 1e308\n2 3 1\n3 2 1\n3 4 1e308\n");
    let changes = [("2 1e308; 3 1e308; 4 inf", "2 5e307; 3 5e307; 4 1.5e308", "to vertex 2")];
    assert_each_change_is_wrong(&case, "1 0; 2 1e308; 3 1e308; 4 inf", &changes);
}

#[test]
fn level_edges_that_do_not_fit_take_more_passes_and_too_few_decide_nothing() {
    let mut case = Case::new("sssp source=32896", "");
    case.input.edges = "generated:road?side=256&weights=zero".into();
    let answer = Answer::compute(&Program::parse(&case.program).unwrap(), &case.input, true).unwrap();
    let row = |(id, bits)| format!("{id} {:?}", f64::from_bits(bits));
    case.write_rows(&answer.vertices.ids().zip(answer.values).map(row).collect::<Vec<_>>().join("; "));

    case.check_with(Effort { passes: 1, ..Effort::USUAL }).unwrap();
    case.check_with(Effort { held_edges: 1, ..Effort::USUAL }).unwrap();
    let result = case.check_with(Effort { held_edges: 1, passes: 1 });
    assert!(matches!(result, Err(Error::Undecided { .. })), "{result:?}");
}
