//! The answers here are worked out by hand, or published.

mod conditions;
mod lifts;
mod modularity;
mod shares;

use std::fs;

use lockstep_formats::{Column, ColumnKind, PartWriter};
use lockstep_protocol::OutputFormat;
use tempfile::TempDir;

use super::*;

struct Case {
    folder: TempDir,
    program: ProgramSpec,
    input: InputSpec,
}

impl Case {
    /// `program` is a name followed by `parameter=value` words.
    fn new(program: &str, edges: &str) -> Case {
        let folder = tempfile::tempdir().unwrap();
        let mut words = program.split(' ');
        let name = words.next().unwrap().into();
        let pairs = words.map(|word| word.split_once('=').unwrap());
        let parameters = pairs.map(|(name, value)| (name.into(), value.into())).collect();
        let mut case = Case {
            folder,
            program: ProgramSpec { name, parameters, code: None },
            input: InputSpec::default(),
        };
        case.input.edges = case.write("edges.txt", edges);
        case.write("out/_SUCCESS", "");
        case
    }

    fn write(&self, name: &str, content: impl AsRef<[u8]>) -> String {
        let path = self.folder.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, content).unwrap();
        path.to_str().unwrap().into()
    }

    /// The file keeps its modification time.
    fn write_in_disguise(&self, name: &str, content: &str) {
        let modified = fs::metadata(self.url(name)).unwrap().modified().unwrap();
        fs::File::options()
            .write(true)
            .open(self.write(name, content))
            .unwrap()
            .set_modified(modified)
            .unwrap();
    }

    fn url(&self, name: &str) -> String {
        self.folder.path().join(name).to_str().unwrap().into()
    }

    fn verify(&self) -> Result<Verified, Error> {
        verify(&self.program, &self.input, &self.url("out"), None)
    }

    /// `rows` are written as `id value; id value`.
    fn write_rows(&self, rows: &str) {
        self.write("out/part-0.tsv", rows.replace("; ", "\n").replace(' ', "\t") + "\n");
    }

    fn verify_rows(&self, rows: &str) -> Result<Verified, Error> {
        self.write_rows(rows);
        self.verify()
    }
}

#[track_caller]
fn assert_wrong(result: Result<Verified, Error>, reason: &str) {
    assert!(matches!(&result, Err(Error::Wrong(why)) if why.contains(reason)), "{result:?}");
}

#[test]
fn pagerank_spreads_dangling_rank_and_counts_duplicate_edges() {
    let case = Case::new("pagerank iterations=1 damping=0.5", "1 2\n1 2\n1 3\n1 4\n");
    let verified = case.verify_rows("1 0.21875; 2 0.28125; 3 0.25; 4 0.25").unwrap();
    assert_eq!(verified, Verified { vertices: 4, edges: 4, worst_relative_error: 0.0 });
}

#[test]
fn a_warm_start_gives_a_new_vertex_an_even_share_even_if_it_is_no_seed() {
    let mut case = Case::new("pagerank iterations=1 damping=1 personalise=1", "1 2\n2 1\n");
    case.input.initial = Some(case.write("initial.txt", "1 1.5\n"));
    case.verify_rows("1 0.25; 2 0.75").unwrap();
}

#[test]
fn pagerank_stops_after_the_first_update_that_changes_less_than_the_tolerance() {
    // The updates change the ranks by 1/4, 1/16, 1/64...
    Case::new("pagerank damping=0.5 tolerance=0.25", "1 2\n").verify_rows("1 0.40625; 2 0.59375").unwrap();
    Case::new("pagerank damping=0.5 tolerance=0.26", "1 2\n").verify_rows("1 0.375; 2 0.625").unwrap();
}

#[test]
fn ranks_may_be_those_of_either_update_only_if_rounding_could_decide_between_them() {
    let (first, second, third) = ("1 0.375; 2 0.625", "1 0.40625; 2 0.59375", "1 0.3984375; 2 0.6015625");
    for tolerance in [0.25 - 1e-15, 0.25 + 1e-15] {
        let case = Case::new(&format!("pagerank damping=0.5 tolerance={tolerance}"), "1 2\n");
        let with_cache = |rows| {
            case.write_rows(rows);
            verify(&case.program, &case.input, &case.url("out"), Some(&case.url("cache")))
        };
        assert_wrong(with_cache(third), "differ");
        with_cache(first).and(with_cache(second)).unwrap();
    }
    assert_wrong(
        Case::new("pagerank damping=0.5 tolerance=0.249999999999", "1 2\n").verify_rows(first),
        "differ",
    );
    assert_wrong(
        Case::new("pagerank damping=0.5 tolerance=0.250000000001", "1 2\n").verify_rows(second),
        "differ",
    );
}

#[test]
fn weighted_ranks_are_right_for_heavy_edges_and_for_very_many() {
    let program = "pagerank weighted=true personalise=1 damping=1e-30 iterations=2";
    let case = Case::new(program, "1 2 1e300\n2 3 1e300\n3 1 1e300\n");
    case.verify_rows("1 1; 2 1e-30; 3 1e-60").unwrap();
    assert_wrong(case.verify_rows("1 1; 2 1e-30; 3 0"), "vertex 3");

    let program = "pagerank weighted=true personalise=1 damping=1 iterations=1";
    let verified = Case::new(program, &"1 2 0.7\n".repeat(100_000)).verify_rows("1 0; 2 1").unwrap();
    assert!(verified.worst_relative_error < 1e-15, "{verified:?}");
}

#[test]
fn a_cached_answer_is_not_used_for_other_edges_of_the_same_size_and_time() {
    let case = Case::new("sssp source=1", "1 2 5\n");
    case.write_rows("1 0; 2 5");
    let with_cache = || verify(&case.program, &case.input, &case.url("out"), Some(&case.url("cache")));
    with_cache().unwrap();
    case.write_in_disguise("edges.txt", "1 2 7\n");
    assert_wrong(with_cache(), "vertex 2");
}

#[test]
fn a_rank_must_be_within_a_billionth_of_itself() {
    let case = Case::new("pagerank", "1 2\n2 1\n");
    let error = case.verify_rows("1 0.5000000004; 2 0.4999999996").unwrap().worst_relative_error;
    assert!((7.9e-10..8.1e-10).contains(&error));
    assert_wrong(case.verify_rows("1 0.5000000006; 2 0.4999999994"), "2 of 2 vertices differ");
    assert_wrong(case.verify_rows("1 0.5; 2 NaN"), "vertex 2 has NaN");
}

#[test]
fn a_long_sum_loses_nothing() {
    assert_eq!(algorithms::compensated_sum(std::iter::repeat_n(0.1, 1_000_000)), 100_000.0);
}

#[test]
fn distances_must_match_bit_for_bit() {
    let case = Case::new("sssp source=1", "1 2 0.1\n2 3 0.2\n1 3 0.5\n3 3 0\n4 1 1\n");
    case.verify_rows("1 0; 2 0.1; 3 0.30000000000000004; 4 inf").unwrap();
    assert_wrong(case.verify_rows("1 0; 2 0.1; 3 0.3; 4 inf"), "vertex 3 has 0.3");
    assert_wrong(case.verify_rows("1 -0.0; 2 0.1; 3 0.30000000000000004; 4 inf"), "vertex 1");
}

#[test]
fn a_missing_weight_is_one_and_the_source_must_be_a_vertex() {
    Case::new("sssp source=1", "1 2\n2 3\n").verify_rows("1 0; 2 1; 3 2").unwrap();
    let result = Case::new("sssp source=9", "1 2\n").verify_rows("1 inf; 2 inf");
    assert!(matches!(result, Err(Error::BadProgram(_))));
}

#[test]
fn a_personalised_rank_follows_weights_and_is_zero_where_no_seed_leads() {
    let case =
        Case::new("pagerank iterations=1 damping=0.5 weighted=true personalise=1", "1 2 3\n1 3 1\n4 1 1\n");
    case.verify_rows("1 0.5; 2 0.375; 3 0.125; 4 0").unwrap();
    assert_wrong(case.verify_rows("1 0.5; 2 0.25; 3 0.25; 4 0"), "2 of 4 vertices differ");
    assert_wrong(case.verify_rows("1 0.5; 2 0.375; 3 0.125; 4 1e-300"), "vertex 4");
}

#[test]
fn a_coefficient_counts_directed_edges_between_distinct_neighbours() {
    let case = Case::new("lcc", "1 2\n3 1\n2 3\n3 2\n3 2\n1 1\n4 4\n");
    case.verify_rows("1 1; 2 0.5; 3 0.5; 4 0").unwrap();
    assert_wrong(case.verify_rows("1 1; 2 1; 3 0.5; 4 0"), "vertex 2");
}

#[test]
fn components_ignore_direction_and_include_listed_vertices() {
    let mut case = Case::new("wcc", "18446744073709551615 5\n18446744073709551615 0\n7 6\n");
    case.input.vertices = Some(case.write("vertices.txt", "5\n9\n"));
    case.verify_rows("0 0; 5 0; 6 6; 7 6; 9 9; 18446744073709551615 0").unwrap();
    assert_wrong(case.verify_rows("0 0; 5 5; 6 6; 7 6; 9 9; 18446744073709551615 0"), "vertex 5");
}

#[test]
fn checksum_wraps_and_an_undirected_self_loop_counts_twice() {
    // The first outputs of SplitMix64 from the seeds 0 and 1234567.
    let (from_0, from_1234567) = (0xe220_a839_7b1d_cdaf_u64, 6_457_827_717_110_365_317_u64);
    let case = Case::new("checksum iterations=1", "1234567 18446744073708317049\n");
    case.verify_rows(&format!("1234567 {from_1234567}; 18446744073708317049 {from_0}")).unwrap();

    let third_of_1234567 = 1_234_567_u64.wrapping_mul(0xaaaa_aaaa_aaaa_aaab);
    let mut case = Case::new("checksum iterations=1", &format!("{third_of_1234567} {third_of_1234567}\n"));
    case.input.undirected = true;
    assert_eq!(case.verify_rows(&format!("{third_of_1234567} {from_1234567}")).unwrap().edges, 2);
}

#[test]
fn each_vertex_must_appear_exactly_once() {
    let case = Case::new("wcc", "1 2\n");
    assert_wrong(case.verify_rows("1 1"), "vertex 2 is missing");
    assert_wrong(case.verify_rows("1 1; 2 1; 2 1"), "vertex 2 appears more than once");
    assert_wrong(case.verify_rows("1 1; 2 1; 3 3"), "3 is not a vertex");
    assert_wrong(case.verify_rows("1 1; 2"), "part-0.tsv");
}

#[test]
fn the_folder_must_have_an_empty_marker_and_nothing_but_parts() {
    for (stray, reason) in [
        ("_SUCCESS", "not empty"),
        ("notes.tsv", "does not belong"),
        (".hidden", "does not belong"),
        ("part-1/part-1.tsv", "does not belong"),
    ] {
        let case = Case::new("wcc", "1 2\n");
        case.write(&format!("out/{stray}"), "\n");
        assert_wrong(case.verify_rows("1 1; 2 1"), reason);
    }
    let case = Case::new("wcc", "1 2\n");
    fs::remove_file(case.folder.path().join("out/_SUCCESS")).unwrap();
    assert_wrong(case.verify_rows("1 1; 2 1"), "no _SUCCESS");
}

#[test]
fn parts_are_read_in_every_format() {
    for format in [OutputFormat::Parquet, OutputFormat::Tsv, OutputFormat::Csv] {
        let case = Case::new("sssp source=0", "0 18446744073709551615 0.1\n1 0 1\n");
        let write_part = |number: u32, ids: &[u64], distances: &[f64]| {
            let mut part = PartWriter::new(
                format,
                ColumnKind::U64,
                &[lockstep_formats::Head::new("value", ColumnKind::F64)],
                Vec::new(),
            )
            .unwrap();
            part.write(Column::U64(ids), &[Column::F64(distances)]).unwrap();
            case.write(&format!("out/part-{number}.{}", format.extension()), part.finish().unwrap());
        };
        write_part(0, &[0], &[0.0]);
        write_part(1, &[], &[]);
        write_part(2, &[u64::MAX, 1], &[0.1, f64::INFINITY]);
        case.verify().unwrap();
        write_part(0, &[0], &[1.0]);
        assert_wrong(case.verify(), "vertex 0");
    }
}
