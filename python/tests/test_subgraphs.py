"""How the options for a subgraph are given, and refused. test_mixtures.py checks their answers."""

import random
from pathlib import Path
from typing import Any, NamedTuple

import pandas
import pyarrow
import pytest
from sites import attempt, do

import lockstep
from lockstep import Connection, JobError, Messages, UsageError, Vertex, VertexId

EDGES = [(1, 2), (2, 3), (3, 1), (3, 4), (7, 8), (8, 7)]
OWN_REVERSE = """
from lockstep import Vertex, program

@program()
def degrees(vertex: Vertex[int, int], messages, reverse: int = 0, within: int = 0):
    vertex.value = vertex.out_degree + reverse + within
    vertex.vote_to_halt()
"""


@pytest.mark.parametrize("name", [int, "page {}".format])
def test_a_result_is_the_table_of_the_next_job(cluster: Connection, name: Any) -> None:
    edges = [(name(source), name(target)) for source, target in EDGES]
    ranks = cluster.pagerank(edges, within=cluster.scc(edges, largest=True))
    assert ranks.to_dict() == pytest.approx({name(it): 1 / 3 for it in (1, 2, 3)})
    largest = cluster.wcc(edges, largest=True, sizes=True, without=[])
    assert largest.to_dict() == {name(it): {"value": name(1), "size": 4} for it in (1, 2, 3, 4)}
    assert cluster.wcc(edges, without=largest).to_dict() == dict.fromkeys([name(7), name(8)], name(7))


@pytest.mark.parametrize("program", ["wcc", "scc"])
def test_of_equal_components_the_largest_has_the_smallest_id(cluster: Connection, program: str) -> None:
    edges = [(5, 6), (6, 5), (9, -3), (-3, 9), (0, 1), (1, 0), (-7, -7)]
    assert getattr(cluster, program)(edges, largest=True).to_dict() == {-3: -3, 9: -3}


@pytest.mark.parametrize("format", ["tsv", "csv"])
def test_an_output_in_text_is_a_table_of_a_generated_graph(temporary: Path, format: str) -> None:
    graph = "--input generated:web?scale=10&copies=2"
    do(f"lockstep run scc {graph} --largest --output core --output-format {format} --workers 2 --threads 1")
    job = f"checksum {graph} --within core --reverse --distinct --iterations 3 --output sums"
    do(f"lockstep run {job} --workers 2 --threads 1")
    do(f"lockstep verify {job}")
    assert "differ" in attempt(f"lockstep verify {job.replace('--reverse', '')}").stderr


def test_a_repeated_table_is_refused_with_a_glob_that_gives_the_union(temporary: Path) -> None:
    for name, text in {"edges.tsv": "1\t2\n2\t3\n3\t4\n", "a.csv": "id\n1\n", "b.csv": "id\n4\n"}.items():
        Path(name).write_text(text)
    job = "--input edges.tsv --output out --workers 1 --threads 1"
    for question in ["wcc --without", "wcc --ids string --within", "pagerank --seeds"]:
        ran = attempt(f"lockstep run {question} a.csv {question.split()[-1]}=b.csv {job}")
        assert ran.returncode == 2 and "only once" in ran.stderr and "'{a.csv,b.csv}'" in ran.stderr
    do(f"lockstep run wcc --without {{a.csv,b.csv}} {job}")
    assert dict(pandas.read_parquet("out").to_numpy().tolist()) == {2: 2, 3: 2}


def test_a_program_keeps_its_parameters_of_these_names(cluster: Connection, temporary: Path) -> None:
    Path("own.py").write_text(OWN_REVERSE)
    Path("edges.tsv").write_text("1\t2\n1\t2\n")
    assert cluster.run("own.py", "edges.tsv", reverse=10, within=20, distinct=True).to_dict() == {
        1: 31,
        2: 30,
    }
    do("lockstep run own.py --input edges.tsv --reverse 10 --distinct --output out --workers 1 --threads 1")
    assert dict(pandas.read_parquet("out").to_numpy().tolist()) == {1: 11, 2: 10}


class Link(NamedTuple):
    target: VertexId
    year: int


@lockstep.program(edge_properties=Link)
def halt(vertex: Vertex[int, int], messages: Messages[int]) -> None:
    vertex.vote_to_halt()


def test_a_mistake_is_refused_with_its_cause(cluster: Connection) -> None:
    two_columns = pandas.DataFrame({"from_page": [1], "to_page": [2]})
    refusals: list[tuple[str, dict[str, Any]]] = [
        ("is in the table of --within", {"within": [99]}),
        ("--without leaves no vertex", {"without": range(9)}),
        ("`within_column", {"within": two_columns}),
        ("--without <URL>", {"without_column": "id"}),
        ("1, which is not a vertex", {"without": [1], "personalise": 1}),
        ("--missing-seeds skip", {"without": [1], "seeds": [1, 2]}),
        ("True or False", {"reverse": "yes"}),
    ]
    for words, options in refusals:
        with pytest.raises((JobError, UsageError), match=words):
            cluster.pagerank(EDGES, **options)
    assert cluster.wcc(EDGES, within=two_columns, within_column="to_page").to_dict() == {2: 2}
    with pytest.raises(JobError, match="has a negative id"):
        cluster.wcc([(1, 2**64 - 1)], without=[-1])
    with pytest.raises(JobError, match="leave out --distinct"):
        cluster.run(halt, {"source": [1], "target": [2], "year": [3]}, distinct=True)


@pytest.mark.parametrize("compile", ["always", "never"])
def test_an_undirected_program_has_each_distinct_neighbour_once(
    cluster: Connection, temporary: Path, compile: Any
) -> None:
    @lockstep.program(combiner=sum, undirected=True)
    def friends(vertex: Vertex[int, int], messages: Messages[int]) -> None:
        if vertex.superstep == 0:
            vertex.send_to_neighbours(1)
        vertex.value = sum(messages)
        vertex.vote_to_halt()

    edges = [(1, 2), (2, 1), (2, 3), (2, 3), (4, 4)]
    for undirected in False, True:
        found = cluster.run(friends, edges, distinct=True, undirected=undirected, compile=compile)
        assert found.to_dict() == {1: 1, 2: 2, 3: 1, 4: 1}

    Path("edges.csv").write_text("src,dst\n" + "".join(f"{one},{other}\n" for one, other in edges))
    for layout in "pagerank", "cdlp":
        do(f"lockstep prepare --input edges.csv --distinct --for {layout} --output {layout} --workers 1")
    assert cluster.run(friends, "pagerank", compile=compile).to_dict() == found.to_dict()
    with pytest.raises(JobError, match="give .*distinct.* to this job too"):
        cluster.run(friends, "cdlp", compile=compile)
    assert cluster.run(friends, "cdlp", distinct=True, compile=compile).to_dict() == found.to_dict()


@pytest.mark.parametrize("name", [int, "page {}".format, lambda it: it * 0x9E3779B97F])
@pytest.mark.parametrize("listed", [60, 70_000])
def test_the_report_counts_the_listed_ids_that_were_vertices(
    cluster: Connection, name: Any, listed: int
) -> None:
    """The longer tables are partitioned, and the shorter ones are copied."""
    draw = random.Random(listed)
    edges = [(draw.randrange(100), draw.randrange(100)) for _ in range(80)]
    vertices = {end for edge in edges for end in edge}
    within, without = (
        {*draw.sample(range(100), 50), *range(first, first + listed)} for first in (-listed, 100)
    )
    for chosen in {"within": within}, {"without": without}, {"within": within, "without": without}:
        tables = {option: [name(it) for it in [*ids, min(ids)]] for option, ids in chosen.items()}
        report = cluster.bfs(
            [tuple(map(name, it)) for it in edges], name(min(vertices & within - without)), **tables
        ).report
        found = {"within": vertices & within - chosen.get("without", set()), "without": vertices & without}
        expected = {
            option: {"ids": len(ids), "vertices": len(found[option])} for option, ids in chosen.items()
        }
        assert report["subgraph"] == {"within": None, "without": None} | expected


def test_a_table_that_leaves_nothing_out_is_not_taken_in_silence(
    cluster: Connection, temporary: Path
) -> None:
    with pytest.warns(UserWarning, match="no id of `without` is a vertex"):
        cluster.wcc(EDGES, without=[99])
    Path("edges.tsv").write_text("a\tb\n")
    Path("spam.txt").write_text("id\nb\nz\n")
    job = "--input edges.tsv --no-header --ids string --without spam.txt --output out --workers 1"
    assert "1 of its 2 ids were vertices" in attempt(f"lockstep prepare {job}").stderr
    with Path("spam.txt").open() as file:
        for given, advice in (file, "give its path"), (["spam.txt"], "a glob"):
            with pytest.raises(UsageError, match=advice):
                cluster.wcc([("a", "b")], without=given)


@pytest.mark.parametrize(("weight", "fault"), [("-2", "is negative"), ("NaN", "is not a number")])
@pytest.mark.parametrize("name", ["{}", "v{}"])
def test_a_bad_weight_fails_a_job_only_if_its_edge_stays(
    cluster: Connection, temporary: Path, weight: str, fault: str, name: str
) -> None:
    one, two, three, nine = ids = [int(it) if it.isdigit() else it for it in map(name.format, (1, 2, 3, 9))]
    Path("edges.csv").write_text(f"src,dst,weight\n{one},{two},1\n{three},{nine},{weight}\n{two},{three},1\n")
    kind = "string" if isinstance(one, str) else "number"
    table = pyarrow.table(
        {"src": [one, three, two], "dst": [two, nine, three], "weight": [1, float(weight), 1]}
    )
    prepared = [cluster.prepare("edges.csv", "prepared", ids=kind)] if weight == "-2" else []
    for edges in "edges.csv", table, *prepared:
        for tables in {"without": [nine]}, {"within": ids[:3]}:
            assert cluster.sssp(edges, one, ids=kind, **tables).to_dict() == {one: 0, two: 1, three: 2}
        with pytest.raises(JobError, match=f'between "?{three}"? and "?{nine}"? {fault}'):
            cluster.sssp(edges, one, ids=kind, without=[two])

    job = f"sssp --source {one} --input edges.csv --ids {kind} --output out --without"
    for file, left_out in ("nine.csv", nine), ("two.csv", two):
        Path(file).write_text(f"id\n{left_out}\n")
    do(f"lockstep run {job} nine.csv --workers 1")
    do(f"lockstep verify {job} nine.csv")
    assert fault in attempt(f"lockstep verify {job} two.csv").stderr


def test_neither_counts_nor_a_header_are_taken_for_ids(cluster: Connection) -> None:
    hubs = pandas.Series([0, 0, 0, 1, 1, 5]).value_counts().head(2)
    for option in "without", "within", "vertices":
        with pytest.raises(UsageError, match=r"`it\.index`"):
            cluster.wcc(EDGES, **{option: hubs})
        with pytest.raises(UsageError, match="could be a header"):
            cluster.wcc([("a", "b")], **{option: [["id"], ["a"]]})
    with pytest.raises(UsageError, match="could be a header"):
        cluster.wcc([("a", "b")], initial=[["id", "value"], ["a", "a"], ["b", "a"]])
    with pytest.raises(UsageError, match="index of its own"):
        cluster.bfs(EDGES, hubs)
    with pytest.raises(JobError, match="do not say which are an id"):
        cluster.wcc(EDGES, within=hubs.to_frame())


@pytest.mark.parametrize("name", ["{}", "v{}"])
def test_a_weight_that_is_no_number_passes_no_least_weight(
    cluster: Connection, temporary: Path, name: str
) -> None:
    """These programs read no weights, so only `min_weight` needs them."""
    one, two, three, nine = ids = [int(it) if it.isdigit() else it for it in map(name.format, (1, 2, 3, 9))]
    rows = {"src": [one, three, two], "dst": [two, nine, three], "weight": [0.9, float("nan"), 0.1]}
    pandas.DataFrame(rows).to_csv("edges.csv", index=False, na_rep="NA")
    kind = "string" if isinstance(one, str) else "number"
    fault = f'between "?{three}"? and "?{nine}"? is not a number'
    for edges in "edges.csv", pyarrow.table(rows):
        for tables in {"without": [nine]}, {"within": ids[:3]}:
            found = cluster.wcc(edges, ids=kind, min_weight=0.5, **tables)
            assert found.to_dict() == {one: one, two: one, three: three}
        for tables in {"without": [two]}, {"within": ids}:
            with pytest.raises(JobError, match=fault):
                cluster.wcc(edges, ids=kind, min_weight=0.5, **tables)

    job = f"pagerank --input edges.csv --ids {kind} --min-weight 0.5 --output out --without"
    for file, left_out in ("nine.csv", nine), ("two.csv", two):
        Path(file).write_text(f"id\n{left_out}\n")
    do(f"lockstep run {job} nine.csv --workers 1")
    do(f"lockstep verify {job} nine.csv")
    assert "is not a number" in attempt(f"lockstep verify {job} two.csv").stderr
