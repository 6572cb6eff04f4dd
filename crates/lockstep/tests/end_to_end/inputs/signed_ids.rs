//! Ids may be negative, come back in the input's type, and are never taken for other ids.

use crate::support::Storage::Folder;
use crate::support::graphs;
use crate::support::network_rig::{FAILURE_TIMEOUT, NetworkRig, Target};
use crate::support::own_programs::{binary, spawn};
use crate::support::scripts::python;
use crate::support::{Cluster, Site, side_by_side};

const TYPES: [&str; 8] = ["int8", "uint8", "int16", "uint16", "int32", "uint32", "int64", "uint64"];

/// Each graph has the least and the greatest id of its type, and many small components.
const WRITE_TYPES: &str = r#"
import random, numpy, pandas, pyarrow as pa, pyarrow.parquet as pq
random.seed(1)
for kind in [sign + f"int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]:
    least, most = numpy.iinfo(kind).min, numpy.iinfo(kind).max
    draw = lambda: [random.randint(least, most) for _ in range(90)]
    pq.write_table(pa.table({"src": pa.array([least, *draw()], kind), "dst": pa.array([most, *draw()], kind)}), f"{kind}.parquet")
pq.read_table("int64.parquet").to_pandas().to_csv("signed.csv", index=False)
pq.read_table("uint64.parquet").to_pandas().to_csv("large.csv", index=False)
pq.read_table("uint16.parquet").to_pandas().to_csv("small.csv", index=False)
"#;

const JOIN_OUTPUTS: &str = r#"
import glob, networkx, pandas, pyarrow as pa, pyarrow.parquet as pq
for output in glob.glob("of-*"):
    name = output.removeprefix("of-")
    edges = pa.Table.from_pandas(pandas.read_csv(name)) if name.endswith("csv") else pq.read_table(name)
    found = pq.read_table(output)
    assert found.schema.types == [edges["src"].type] * 2, (name, found.schema)
    assert edges.join(found, "src", "id", join_type="inner").num_rows == edges.num_rows
    graph = networkx.Graph(zip(edges["src"].to_pylist(), edges["dst"].to_pylist()))
    expected = {id: min(part) for part in networkx.connected_components(graph) for id in part}
    assert dict(zip(*found.to_pydict().values())) == expected, name
assert len(glob.glob("of-*")) == 11
assert pq.read_table("fits").schema.types == [pa.int32()] * 2
assert pq.read_table("outgrows").schema.types == [pa.int64()] * 2
assert pq.read_table("again").sort_by("id") == pq.read_table("of-int16.parquet").sort_by("id")
"#;

#[test]
fn every_integer_type_comes_back_and_joins_with_its_input() {
    let site = Site::new();
    python(&site, WRITE_TYPES);
    let cluster = Cluster::start(&site, 2);
    let texts = ["signed.csv", "large.csv", "small.csv"].map(String::from);
    for input in TYPES.map(|kind| format!("{kind}.parquet")).into_iter().chain(texts) {
        cluster.check_into(&format!("of-{input}"), &format!("wcc --input {input}"), "");
    }
    site.write("fits.txt", "-2147483648\n7\n");
    cluster.check_into("fits", "wcc --input int32.parquet --vertices fits.txt", "");
    cluster.check_into("outgrows", "wcc --input uint32.parquet --vertices fits.txt", "");
    // It is laid out for `sssp`, so `wcc` reads its copy of the edges.
    cluster.lockstep("prepare --input int16.parquet --output prepared").succeeded();
    cluster.check_into("again", "wcc --input prepared", "");
    cluster.check("sssp --predecessors --source -32768 --input prepared", "");
    // An output with narrow ids serves as initial values.
    cluster.check_into("ranks", "pagerank --input int8.parquet", "");
    cluster.check("pagerank --iterations 1 --initial ranks --input int8.parquet", "");
    python(&site, JOIN_OUTPUTS);
}

/// Half of the ids are negative, as those that Spark hashes are. Equal weights make many paths tie.
const WRITE_HASHED: &str = r#"
import duckdb
duckdb.sql("""create table edges as
    with ids as (select range as nth, (hash(range)::hugeint - 9223372036854775808)::bigint as id from range(3000))
    select a.id as src, b.id as dst from range(9000), ids a, ids b
    where a.nth = hash(range, 1) % 3000 and b.nth = hash(range, 2) % 3000
    union all select -5, id from ids where nth < 9 union all values (-1, -5), (0, -1)""")
duckdb.sql("copy edges to 'edges.parquet'; copy edges to 'edges.tsv' (delimiter '\t', header false)")
"#;

const CHECK_HASHED: &str = r#"
import duckdb, networkx
graph = networkx.MultiDiGraph(duckdb.sql("from 'edges.parquet'").fetchall())
hops = networkx.single_source_shortest_path_length(graph, -5)
for id, distance, before in duckdb.sql("from read_csv('paths/part-*', header = false)").fetchall():
    assert float(distance) == hops.get(id, float("inf"))
    assert before == min((it for it in graph.pred[id] if it in hops and hops[it] + 1 == hops[id]), default=id)
assert dict(duckdb.sql("from 'start/part-*.parquet'").fetchall()) == {id: id % 2**64 for id in graph}
"#;

#[test]
fn every_program_and_option_takes_negative_ids() {
    let site = Site::new();
    python(&site, WRITE_HASHED);
    site.write("listed.txt", "-9223372036854775808\n9223372036854775807\n");
    site.write("initial.tsv", "-5\t0.5\n-1\t0.25\n-77\t1\n");
    let cluster = Cluster::start(&site, 3);
    cluster.check_into("paths", "sssp --predecessors --source -5 --input edges.tsv", "--output-format tsv");
    cluster.check_into("start", "checksum --iterations 0 --input edges.parquet", "");
    site.write("one.tsv", "-1\t-2\n");
    let first = cluster.check("wcc --input one.tsv", "").reading.first_edge.unwrap();
    assert_eq!([first.source, first.target], ["-1", "-2"]);
    python(&site, CHECK_HASHED);
    for question in [
        "wcc --vertices listed.txt",
        "cdlp",
        "lcc",
        "triangles",
        "kcore",
        "scc",
        "checksum",
        "bfs --source -5,-1 --source 0",
        "pagerank --personalise -1,0 --initial initial.tsv",
    ] {
        cluster.check(&format!("{question} --input edges.tsv"), "--output-format csv");
    }
    let paths = "verify sssp --predecessors --source -5 --input edges.parquet --output paths";
    for how in ["--by-conditions", "--cache answers", "--cache answers"] {
        site.lockstep(&format!("{paths} {how}")).succeeded();
    }
}

#[test]
fn narrow_parquet_does_not_narrow_the_ids_of_other_files() {
    let site = Site::new();
    site.write("more.tsv", "1\t300\n");
    site.write("more.gr", "p sp 300 1\na 1 2 1\n");
    site.write("more.mtx", "%%MatrixMarket matrix coordinate pattern general\n300 300 1\n1 300\n");
    python(&site, "import duckdb; duckdb.sql(\"copy (select 1::int1 src, 2::int1 dst) to 'edges.parquet'\")");
    let cluster = Cluster::start(&site, 1);
    for kind in ["tsv", "gr", "mtx"] {
        for name in ["edges.parquet", &format!("more.{kind}")] {
            site.write(&format!("{kind}/{name}"), std::fs::read(site.path(name)).unwrap());
        }
        cluster.check_into(&format!("of-{kind}"), &format!("wcc --input {kind}"), "");
        // Unlike `verify`, PyArrow keeps only as many bits as a column declares.
        python(
            &site,
            &format!(
                "import pyarrow.parquet as pq; assert 300 in pq.read_table('of-{kind}')['id'].to_pylist()"
            ),
        );
    }
}

#[test]
fn a_users_binary_takes_and_writes_negative_ids() {
    let site = Site::new();
    site.write("edges.tsv", "-1\t2\n2\t-3\n");
    let line =
        "run --input edges.tsv --output out --output-format csv --workers 1 --threads 1 --from -1 --to -3";
    spawn(&site, &binary("routes"), line).finish().succeeded();
    let rows = std::fs::read_to_string(site.path("out/part-00000.csv")).unwrap();
    assert_eq!(rows, "2,-1 2\n-3,-1 2 -3\n-1,-1\n");
}

#[test]
fn a_negative_id_and_a_large_one_are_refused_wherever_they_are() {
    const LARGE: u64 = u64::MAX;
    let site = Site::new();
    let plain = "1\t2\n".repeat(20_000);
    site.write("both/negative.tsv", format!("{plain}2\t-1\n{plain}"));
    site.write("both/large.tsv", format!("{plain}{LARGE}\t1\n{plain}"));
    site.write("line.tsv", format!("-1\t{LARGE}\n"));
    site.write("lines.tsv", format!("{plain}-1\t1\n1\t{LARGE}\n{plain}"));
    site.write("negative.txt", "-1\t1\n");
    site.write("large.txt", format!("{LARGE}\t1\n"));
    site.write("twice.txt", "-1\t1\n-1\t2\n");
    python(
        &site,
        "import duckdb; duckdb.sql(\"copy (select -1 src, 18446744073709551615::ubigint dst) to 'e.parquet'\")",
    );
    let cluster = Cluster::start(&site, 3);
    cluster.lockstep("prepare --input both/negative.tsv --output prepared").succeeded();
    let (negative, large) = ("--input both/negative.tsv", "--input both/large.tsv");
    for (case, (question, reason)) in [
        ("wcc --input both".into(), "negative.tsv has a negative id"),
        ("wcc --input line.tsv".into(), "line.tsv has an id of 2^63"),
        ("wcc --input lines.tsv".into(), "lines.tsv has an id of 2^63"),
        ("wcc --input e.parquet".into(), "e.parquet has an id of 2^63"),
        ("wcc --input prepared --vertices large.txt".into(), "prepared has a negative id"),
        (format!("wcc {large} --vertices negative.txt"), "negative.txt has a negative id"),
        (format!("pagerank {large} --initial negative.txt"), "negative.txt has a negative id"),
        (format!("pagerank {negative} --initial large.txt"), "large.txt has an id of 2^63"),
        (format!("pagerank {negative} --initial twice.txt"), "gives -1 two"),
        (format!("bfs {large} --source -1"), "-1, which is not a vertex"),
        (format!("bfs {negative} --source {LARGE}"), "18446744073709551615, which is not a vertex"),
        (format!("bfs {negative} --source -2"), "-2, which is not a vertex"),
    ]
    .into_iter()
    .enumerate()
    {
        let job = cluster.submit(&format!("{question} --output out-{case}"));
        cluster.lockstep(&format!("wait {job}")).exited_with(1, &[reason]);
    }
    site.lockstep(&format!("run bfs {negative} --source -1,{LARGE} --output out")).exited_with(2, &["both"]);

    site.write("forged/_SUCCESS", "");
    for (rows, reason) in [
        (format!("{LARGE}\t-1\n1\t-1\n"), "has 18446744073709551615"),
        (format!("-1\t{LARGE}\n1\t{LARGE}\n"), "has 18446744073709551615"),
        ("-1\t1\n1\t1\n".into(), "vertex -1 has 1 instead of -1"),
    ] {
        site.write("forged/part-00000.tsv", rows);
        site.lockstep("verify wcc --input negative.txt --output forged").exited_with(1, &[reason]);
    }
    site.lockstep("verify wcc --input both --output forged").exited_with(1, &["has a negative id"]);
}

#[test]
fn one_negative_id_is_remembered_by_the_saved_graph_or_found_again() {
    side_by_side([false, true], |loses_graph| {
        let mut rig = NetworkRig::with_timeout(Folder, 3, FAILURE_TIMEOUT);
        rig.put_edges(graphs::random(5_000, 20_000).tsv() + "-1\t1\t1\n");
        let mut job = rig.submit("job", ("cdlp --iterations 30", ""), [2, 3], "--checkpoint-every 5");
        let before = job.advance_past_checkpoint(5);
        let store = rig.place.site.store("store");
        let lost_files = store.list("jobs/job/graph").unwrap().into_iter().filter(|_| loses_graph);
        lost_files.for_each(|file| store.delete(&file.path).unwrap());
        rig.kill("w1", Target::Both);
        assert!(job.await_recovery(&before).superstep >= 5);
        // Finishing verifies the output, in which 2^64 - 1 would not pass for -1.
        assert_eq!(job.finish().phases.survey > before.phases.survey, loses_graph);
    });
}
