//! The shortcuts for large graphs accept what the long way gives, and nothing else.

use std::fs;

use lockstep_formats::{Files, export};
use lockstep_generate::Recipe;
use lockstep_protocol::{InputSpec, OutputFormat};

use super::{Case, assert_wrong};
use crate::answer::Answer;
use crate::program::Program;
use crate::{Error, Verified, verify};

pub(super) const LIFT: &str = "generated:web?scale=10&copies=5";
const HASHED_LIFT: &str = "generated:web?scale=10&ids=random&copies=5";
const SPAN: u64 = 1 << 10;

/// Ids, with the bits of their values.
type Rows = Vec<(u64, u64)>;

impl Case {
    /// With the answer that the whole graph gives when it is read from files, as any other would be.
    pub(super) fn generated(program: &str, url: &str) -> (Case, Rows) {
        let mut case = Case::new(program, "");
        let written = InputSpec { edges: case.url("written"), ..InputSpec::default() };
        let files = Files {
            count: 2,
            format: OutputFormat::Tsv,
            share: None,
            order: lockstep_formats::RowOrder::Natural,
            is_uneven: false,
            vertices_url: None,
        };
        export(&Recipe::from_url(url).unwrap().unwrap(), &written.edges, files).unwrap();
        let answer = Answer::compute(&Program::parse(&case.program).unwrap(), &written, false).unwrap();
        case.input.edges = url.into();
        (case, answer.vertices.ids().zip(answer.values).collect())
    }

    /// The rows are dealt to three parts in turn.
    pub(super) fn write_parts(&self, rows: &[(u64, u64)]) {
        let line = |&(id, bits): &(u64, u64)| match self.program.name.as_str() {
            "pagerank" => format!("{id}\t{:e}\n", f64::from_bits(bits)),
            _ => format!("{id}\t{bits}\n"),
        };
        for part in 0..3 {
            let text: String = rows.iter().skip(part).step_by(3).map(line).collect();
            self.write(&format!("out/part-{part}.tsv"), text);
        }
    }

    fn verify_parts(&self, rows: &[(u64, u64)]) -> Result<Verified, Error> {
        self.write_parts(rows);
        self.verify()
    }
}

pub(super) fn scaled(rank_bits: u64, factor: f64) -> u64 {
    (f64::from_bits(rank_bits) * factor).to_bits()
}

fn with_two_copies_swapped(rows: &[(u64, u64)]) -> Rows {
    let swap = |&(id, value): &(u64, u64)| {
        (if id / SPAN >= 3 { id % SPAN + (7 - id / SPAN) * SPAN } else { id }, value)
    };
    rows.iter().map(swap).collect()
}

#[test]
fn the_ranks_of_a_lift_are_those_of_its_base_divided_by_the_copies() {
    for url in [
        LIFT,
        "generated:power-law?scale=8&copies=17&ids=scrambled",
        "generated:road?side=21&copies=2",
        HASHED_LIFT,
        "generated:web?scale=9&seed=4&ids=random",
    ] {
        for program in ["pagerank", "pagerank tolerance=1e-4"] {
            let (case, rows) = Case::generated(program, url);
            let verified = case.verify_parts(&rows).unwrap();
            assert!(verified.vertices == rows.len() as u64 && verified.worst_relative_error < 1e-14, "{url}");
        }
    }
}

#[test]
fn each_vertex_of_each_copy_must_appear_exactly_once() {
    for program in ["pagerank", "checksum iterations=2", "wcc"] {
        let (case, rows) = Case::generated(program, LIFT);
        case.verify_parts(&rows).unwrap();
        for at in [0, rows.len() / 2, rows.len() - 1] {
            let (id, value) = rows[at];
            let without = [&rows[..at], &rows[at + 1..]].concat();
            let with = |row| case.verify_parts(&[&without[..], &[row]].concat());
            assert_wrong(case.verify_parts(&without), &format!("vertex {id} is missing"));
            let twin = (id + SPAN) % (5 * SPAN);
            assert_wrong(with((twin, value)), &format!("vertex {twin} appears more than once"));
            assert_wrong(with((id % SPAN + 5 * SPAN, value)), "is not a vertex");
        }
    }
}

#[test]
fn each_hashed_id_of_a_lift_must_appear_exactly_once_and_errors_name_it() {
    for program in ["pagerank", "checksum iterations=2", "wcc"] {
        let (case, rows) = Case::generated(program, HASHED_LIFT);
        case.verify_parts(&rows).unwrap();
        let ((id, value), rest) = (rows[0], &rows[1..]);
        let with = |row| case.verify_parts(&[rest, &[row]].concat());
        assert_wrong(case.verify_parts(rest), &format!("vertex {id} is missing"));
        assert_wrong(with(rows[1]), &format!("vertex {} appears more than once", rows[1].0));
        assert_wrong(with((id + 1, value)), &format!("{} is not a vertex", id + 1));
        assert_wrong(with((id, value ^ 1 << 40)), &format!("vertex {id} has"));
    }
}

#[test]
fn one_rank_of_one_copy_must_not_be_slightly_off() {
    let (case, mut rows) = Case::generated("pagerank", LIFT);
    let (id, rank) = rows[4000];
    rows[4000].1 = scaled(rank, 1.0 + 0.9e-9);
    case.verify_parts(&rows).unwrap();
    for factor in [1.0 + 1.1e-9, 1.0 - 1.1e-9, 5.0] {
        rows[4000].1 = scaled(rank, factor);
        assert_wrong(case.verify_parts(&rows), &format!("vertex {id} has"));
    }
}

#[test]
fn only_the_checksum_tells_copies_apart() {
    let (case, rows) = Case::generated("pagerank", LIFT);
    case.verify_parts(&with_two_copies_swapped(&rows)).unwrap();
    let (case, mut rows) = Case::generated("checksum iterations=3", LIFT);
    let differing = format!("{} of {} vertices differ", rows.len() / 5 * 2, rows.len());
    assert_wrong(case.verify_parts(&with_two_copies_swapped(&rows)), &differing);
    rows[4000].1 ^= 1;
    assert_wrong(case.verify_parts(&rows), "; 1 of");
}

#[test]
fn a_kept_answer_serves_any_number_of_copies_until_the_base_changes() {
    let case = Case::new("pagerank", "0 1\n1 0\n");
    let base = case.input.edges.clone();
    let check = |copies: u64, ids: &[u64]| {
        let input = InputSpec {
            edges: format!("generated:files?scale=40&copies={copies}&base={base}"),
            ..InputSpec::default()
        };
        case.write(
            "out/part-0.tsv",
            ids.iter().map(|id| format!("{id}\t{}\n", 0.5 / copies as f64)).collect::<String>(),
        );
        verify(&case.program, &input, &case.url("out"), Some(&case.url("cache")))
    };
    check(1, &[0, 1]).unwrap();

    // An answer that was computed again would be written again, and so have a new time.
    let kept =
        || Vec::from_iter(fs::read_dir(case.url("cache")).unwrap().map(|answer| answer.unwrap().path()));
    fs::File::open(&kept()[0]).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(check(2, &[0, 1, 1 << 40, (1 << 40) + 1]).unwrap().edges, 4);
    let times = kept().into_iter().map(|answer| fs::metadata(answer).unwrap().modified().unwrap());
    assert_eq!(Vec::from_iter(times), [std::time::UNIX_EPOCH]);

    fs::write(&base, "0 10\n10 0\n").unwrap();
    assert_wrong(check(1, &[0, 1]), "1 is not a vertex");
    for answer in fs::read_dir(case.url("cache")).unwrap() {
        fs::write(answer.unwrap().path(), "damaged").unwrap();
    }
    check(1, &[0, 10]).unwrap();
}

#[test]
fn a_kept_answer_serves_no_other_program() {
    let mut case = Case::new("checksum iterations=0", "1 2\n");
    case.write("out/part-0.tsv", "1\t1\n2\t2\n");
    let check = |case: &Case| verify(&case.program, &case.input, &case.url("out"), Some(&case.url("cache")));
    check(&case).unwrap();
    case.program.parameters.insert("iterations".into(), "1".into());
    assert_wrong(check(&case), "2 of 2");
}
