//! The shares of a check together accept what one check of the whole output accepts.

use lockstep_formats::Share;

use super::lifts::{LIFT, scaled};
use super::{Case, assert_wrong};
use crate::{Error, ShareSummary, Verified, combine_shares, verify_share};

impl Case {
    fn summaries(&self, count: u32) -> Result<Vec<ShareSummary>, Error> {
        let check = |share| verify_share(&self.program, &self.input, &self.url("out"), None, share);
        (0..count).map(|index| check(Share::new(index, count).unwrap())).collect()
    }

    /// Rows that are neighbours go to different shares.
    fn verify_in_shares(&self, rows: &[(u64, u64)]) -> Result<Verified, Error> {
        self.write_parts(rows);
        combine_shares(&self.summaries(3)?)
    }
}

#[test]
fn any_number_of_shares_gives_the_verdict_of_one_check() {
    for program in ["pagerank", "checksum iterations=2"] {
        let (case, rows) = Case::generated(program, LIFT);
        case.write_parts(&rows);
        let whole = case.verify().unwrap();
        for count in [1, 2, 3, 7] {
            let verified = combine_shares(&case.summaries(count).unwrap()).unwrap();
            assert_eq!((verified.vertices, verified.edges), (whole.vertices, whole.edges));
            assert!(verified.worst_relative_error < 1e-14);
        }
    }
}

#[test]
fn shares_catch_a_wrong_a_missing_and_a_repeated_vertex() {
    for program in ["pagerank", "checksum iterations=2"] {
        let (case, rows) = Case::generated(program, LIFT);
        for at in [0, rows.len() / 2, rows.len() - 1] {
            let ((id, value), neighbour) = (rows[at], rows[at.abs_diff(1)]);
            let with =
                |instead: &[_]| case.verify_in_shares(&[&rows[..at], instead, &rows[at + 1..]].concat());
            assert_wrong(with(&[(id, value ^ 1 << 30)]), &format!("vertex {id} has"));
            assert_wrong(with(&[(id + (5 << 10), value)]), "is not a vertex");
            assert_wrong(with(&[]), "so some are missing");
            assert_wrong(with(&[(id, value); 2]), "so some appear more than once");
            assert_wrong(with(&[neighbour]), "more than once, and others are missing");
        }
    }
}

/// The count, the sum of the ranks and a plain sum of the ids are all as they should be.
#[test]
fn shares_catch_one_copy_of_a_vertex_in_place_of_two_others() {
    let (case, mut rows) = Case::generated("pagerank", LIFT);
    let per_copy = rows.len() / 5;
    (rows[0], rows[2 * per_copy]) = (rows[per_copy], rows[per_copy]);
    assert_wrong(case.verify_in_shares(&rows), "more than once, and others are missing");
}

#[test]
fn the_ranks_of_all_shares_must_sum_to_1() {
    let (case, mut rows) = Case::generated("pagerank", LIFT);
    rows.iter_mut().for_each(|row| row.1 = scaled(row.1, 1.0 + 0.9e-9));
    case.write_parts(&rows);
    let mut summaries = case.summaries(3).unwrap();
    combine_shares(&summaries).unwrap();
    // Ranks that each match the reference can fail this only if the reference itself is wrong.
    *summaries[1].rank_sum.as_mut().unwrap() += 0.2e-9;
    assert_wrong(combine_shares(&summaries), "the ranks sum to");
}

#[test]
fn only_the_summaries_of_all_shares_of_one_check_give_a_verdict() {
    let [ours, theirs] = [(); 2].map(|()| {
        let (case, rows) = Case::generated("pagerank", LIFT);
        case.write_parts(&rows);
        case.summaries(2).unwrap()
    });
    for (summaries, complaint) in [
        (vec![], "no summaries"),
        (vec![&ours[0]], "share 1/2 has no summary"),
        (vec![&ours[1], &ours[1]], "share 0/2 has no summary"),
        (vec![&ours[0], &ours[1], &ours[0]], "give each once"),
        (vec![&ours[0], &theirs[1]], "different checks"),
    ] {
        let error = combine_shares(&Vec::from_iter(summaries.into_iter().cloned())).unwrap_err();
        assert!(matches!(&error, Error::BadShares(text) if text.contains(complaint)), "{error}");
    }
}

#[test]
fn predecessors_are_not_checked_in_shares() {
    let case = Case::new("sssp source=1 predecessors=true", "1 2\n");
    case.write_rows("1 0 1; 2 1 2");
    assert!(matches!(case.summaries(1), Err(Error::BadProgram(_))));
}

#[test]
fn a_summary_of_an_earlier_input_or_output_gives_no_verdict() {
    let case = Case::new("sssp source=1", "1 2 5\n1 2 6\n");
    case.write_rows("1 0; 2 5");
    let changes: [&dyn Fn(); 2] =
        [&|| case.write_in_disguise("edges.txt", "1 2 5\n1 2 7\n"), &|| case.write_rows("1 0.0; 2 5.0")];
    for change in changes {
        let earlier = case.summaries(2).unwrap().remove(0);
        change();
        let error = combine_shares(&[earlier, case.summaries(2).unwrap().remove(1)]).unwrap_err();
        assert!(matches!(&error, Error::BadShares(text) if text.contains("different checks")), "{error}");
    }
}

/// Vertices 1 and 3 gain what 2 and 4 lose, so ranks of different updates can still sum to 1.
#[test]
fn after_a_close_call_all_shares_must_hold_the_ranks_of_one_update() {
    let case = Case::new("pagerank damping=0.5 tolerance=0.25", "1 2\n3 4\n");
    let (first, second) = ([0.1875f64, 0.3125], [0.203125, 0.296875]);
    let verify = |[a, b]: [f64; 2], [c, d]: [f64; 2]| {
        case.write("out/part-0.tsv", format!("1\t{a}\n2\t{b}\n"));
        case.write("out/part-1.tsv", format!("3\t{c}\n4\t{d}\n"));
        case.write("out/_SUCCESS", "");
        // The third share is empty, and so agrees with either update.
        combine_shares(&case.summaries(3)?)
    };
    verify(first, first).and(verify(second, second)).unwrap();
    assert_wrong(verify(first, second), "different updates");
}

#[test]
fn components_of_duplicates_are_checked_by_their_recipe_as_by_union_find() {
    for ids in ["natural", "scrambled", "random"] {
        let (case, mut rows) = Case::generated("wcc", &format!("generated:duplicates?scale=11&ids={ids}"));
        assert_eq!(case.verify_in_shares(&rows).unwrap().vertices, 1 << 11);
        assert_wrong(case.verify_in_shares(&rows[1..]), "missing");
        let other = rows.iter().position(|row| row.1 != rows[0].1).unwrap();
        rows[0].1 = rows[other].1;
        assert_wrong(case.verify_in_shares(&rows), "instead of");
    }
}
