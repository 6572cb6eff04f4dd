//! One graph gives one answer in every input format, and other tools read every output format.

use crate::support::graphs::{self, gzip, zstd};
use crate::support::scripts::python;
use crate::support::{Cluster, Site};

/// The reference reads files with the engine's readers, so it is given only the plainest form.
#[test]
fn every_form_of_input_gives_the_answer_of_plain_text() {
    let site = Site::new();
    let graph = graphs::random(3_000, 40_000).renamed(|id| id.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let (tsv, csv) = (graph.tsv(), graph.text(","));
    site.write("plain.tsv", &tsv);
    site.write("spaces.txt", format!("# a comment\n% another\n\n{}", graph.text("  ").trim_end()));
    site.write("windows.csv", format!("from,to,cost\n{csv}").replace('\n', "\r\n"));
    site.write("numeric-header.csv", format!("0,1,2\n{csv}"));
    let noted: String = csv.lines().map(|line| format!("text,{line}\n")).collect();
    site.write("named.csv", format!("note,from,to,cost\n{noted}"));
    site.write("edges.tsv.gz", gzip(&tsv));
    site.write("edges.csv.zst", zstd(&csv));
    let (first, rest) = tsv.split_at(tsv.find('\n').unwrap() + 1);
    site.write("uneven/a.tsv.gz", gzip(first));
    site.write("uneven/b.tsv", "");
    site.write("uneven/c.tsv", rest);
    site.write("uneven/_SUCCESS", "");
    site.write("mixed/part-1.tsv", first);
    site.write("mixed/part-2.tsv", rest);
    site.write("mixed/README", "These are not edges.");
    python(&site, WRITE_PARQUET);

    let cluster = Cluster::start(&site, 3);
    let inputs = [
        "plain.tsv --no-header",
        "spaces.txt",
        "windows.csv",
        "numeric-header.csv --header",
        "named.csv --columns from,to,cost",
        "edges.tsv.gz",
        "edges.csv.zst",
        "uneven",
        "mixed/part-*.tsv",
        "pyarrow.parquet --columns from,to,cost",
        "polars.parquet",
        "duckdb.parquet",
    ];
    for (number, input) in inputs.iter().enumerate() {
        // The first notices any edge that is lost or repeated, and the second reads the weights.
        for (name, options) in [("checksum", String::new()), ("sssp", format!("--source {}", graph.source()))]
        {
            let job = format!("{name} {options} --output {name}-{number}");
            cluster.await_done(&cluster.submit(&format!("{job} --input {input}")));
            site.lockstep(&format!("verify {job} --input plain.tsv")).succeeded();
        }
    }
}

const WRITE_PARQUET: &str = r#"
import duckdb, polars, pyarrow.parquet
schema = {"from": polars.UInt64, "to": polars.UInt64, "cost": polars.Float64}
edges = polars.read_csv("plain.tsv", separator="\t", has_header=False, schema=schema)
edges.write_parquet("polars.parquet")
shuffled = edges.select("cost", "to", polars.lit("text").alias("note"), "from").to_arrow()
pyarrow.parquet.write_table(shuffled, "pyarrow.parquet", row_group_size=3000)
duckdb.sql("copy (from 'polars.parquet') to 'duckdb.parquet'")
"#;

#[test]
fn every_output_format_has_the_same_bits_for_duckdb_polars_and_pyarrow() {
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(2).and(graphs::random(900, 1_200)).renamed(|id| !id).tsv());
    let cluster = Cluster::start(&site, 3);
    for program in graphs::programs(u64::MAX) {
        for format in ["parquet", "tsv", "csv"] {
            let output = format!("{}-{format}", program.split(' ').next().unwrap());
            let how = if format == "parquet" { String::new() } else { format!("--output-format {format}") };
            cluster.check_into(&output, &format!("{program} --input edges.tsv"), &how);
            let names = site.names_in(&output);
            assert_eq!(names[0], "_SUCCESS");
            assert!(names[1..].iter().all(|name| name.starts_with("part-") && name.ends_with(format)));
        }
    }
    python(&site, READ_OUTPUTS);
}

const READ_OUTPUTS: &str = r#"
import duckdb, pathlib, polars, pyarrow.parquet
for program, kind in [("pagerank", float), ("sssp", float), ("wcc", int), ("checksum", int)]:
    def text_rows(extension, separator):
        parts = pathlib.Path(f"{program}-{extension}").glob("part-*")
        rows = [line.split(separator) for part in parts for line in part.read_text().splitlines()]
        return sorted((int(id), kind(value)) for id, value in rows)
    expected, folder = text_rows("tsv", "\t"), f"{program}-parquet"
    assert len(expected) > 800 and text_rows("csv", ",") == expected, program
    assert sorted(duckdb.sql(f"select id, value from '{folder}/*.parquet'").fetchall()) == expected, program
    assert sorted(polars.read_parquet(folder).select("id", "value").rows()) == expected, program
    table = pyarrow.parquet.read_table(folder).to_pydict()
    assert list(table) == ["id", "value"] and sorted(zip(*table.values())) == expected, program
"#;

#[test]
fn a_graph_that_snap_calls_undirected_is_not_followed_one_way() {
    let site = Site::new();
    site.write("roads.txt", "# Undirected graph: roads.txt\n# FromNodeId\tToNodeId\n2\t1\n");
    let job = |words: &str, output: &str| {
        site.lockstep(&format!("{words} --input roads.txt --output {output} --workers 1"))
    };
    for words in ["run bfs --source 1", "run scc", "prepare --for wcc"] {
        job(words, "refused").exited_with(1, &["SNAP", "--undirected"]);
    }
    job("run bfs --source 1 --undirected", "hops").succeeded();
    job("run wcc", "components").succeeded();
}
