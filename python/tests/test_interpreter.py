"""Programs that Python interprets on the workers: their types, parameters, errors and remarks."""

import array
import decimal
import email.message
import enum
import functools
import itertools
import json
import logging
import os
import random
import re
import runpy
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import cloudpickle
import networkx
import numpy
import pandas
import pyarrow as pa
import pytest
import scipy.cluster.hierarchy
import scipy.sparse
import scipy.spatial

import lockstep
from lockstep import Array, Broadcast, CompileError, JobError, Max, Sum, UsageError, Vertex, VertexId, program

pytestmark = pytest.mark.interpreted
EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
CHAIN = [(1, 2), (2, 3)]
KARATE = networkx.Graph(networkx.karate_club_graph().edges)
HEAD = "from lockstep import *\n"


def example(name):
    return runpy.run_path(str(EXAMPLES / f"{name}.py"))[name]


def run_file(folder, source, *options, **environment):
    (folder / "own.py").write_text(HEAD + source)
    (folder / "edges.tsv").write_text("1\t2\n2\t3\n")
    words = "lockstep run own.py --input edges.tsv --output out --output-format tsv --workers 1 --threads 1"
    words = [*words.split(), *options]
    return subprocess.run(words, cwd=folder, capture_output=True, text=True, env=os.environ | environment)


def rows_in(folder):
    return sorted(line for part in (folder / "out").glob("part-*") for line in part.read_text().splitlines())


def test_betweenness_from_all_sources_is_exact(cluster):
    scores = cluster.run(example("betweenness"), list(KARATE.edges), samples=34).to_dict()
    expected = networkx.betweenness_centrality(KARATE, normalized=False)
    assert {vertex: it["betweenness"] for vertex, it in scores.items()} == pytest.approx(expected)


def test_walks_follow_edges_and_their_biases(cluster):
    def steps(**biases):
        walks = cluster.run(example("node2vec"), list(KARATE.edges), length=6, walks=3, **biases).to_dict()
        assert all([(it[0], len(it)) for it in own] == [(vertex, 6)] * 3 for vertex, own in walks.items())
        assert all(networkx.is_path(KARATE, it) for own in walks.values() for it in own)
        return [(it[nth], it[nth + 2]) for own in walks.values() for it in own for nth in range(4)]

    assert all(before == after for before, after in steps(p=1e-9))
    assert all(before == after or KARATE.has_edge(before, after) for before, after in steps(q=1e9))


def test_the_most_similar_neighbours(cluster):
    def best(vertex):
        pairs = networkx.jaccard_coefficient(KARATE, KARATE.edges(vertex))
        ranked = sorted(pairs, key=lambda it: (-it[2], it[1]))[:2]
        return [{"neighbour": other, "similarity": similarity} for _, other, similarity in ranked]

    found = cluster.run(example("similar_neighbours"), list(KARATE.edges), k=2).to_dict()
    assert found == {vertex: best(vertex) for vertex in KARATE}


def test_topics_of_string_ids_are_ranked_in_one_job(cluster):
    graph = networkx.relabel_nodes(networkx.gnp_random_graph(30, 0.08, 1, directed=True), "page {}".format)
    topics = {"cats": {"page 1", "page 20"}, "dogs": {"page 7"}}
    ranks = cluster.run(example("topic_ranks"), graph, topics=topics, iterations=50, damping=0.5).to_dict()
    for topic, members in topics.items():
        expected = networkx.pagerank(graph, 0.5, dict.fromkeys(members, 1), tol=1e-14)
        assert {page: it[topic] for page, it in ranks.items()} == pytest.approx(expected, abs=1e-10)


@pytest.mark.parametrize("name", ["als", "hits", "kcore", "pagerank", "spanning_forest", "sssp", "wcc"])
def test_an_example_gives_the_same_table_compiled_and_interpreted(name, cluster):
    edges = [(one, other, (one * 7 + other) % 11 + 1.0) for one, other in KARATE.edges]
    parameters = {"sssp": {"source": [0]}}.get(name, {})
    results = [cluster.run(example(name), edges, compile=it, **parameters) for it in ("always", "never")]
    assert [result.report["compiled"] for result in results] == [True, False]
    compiled, interpreted = (result.to_arrow().sort_by("id") for result in results)
    assert compiled.schema == interpreted.schema
    for one, other in zip(compiled.to_pylist(), interpreted.to_pylist(), strict=True):
        assert other == {column: pytest.approx(cell, rel=1e-6) for column, cell in one.items()}
    assert results[1].aggregators == pytest.approx(results[0].aggregators, rel=1e-6, abs=1e-8)


class Role(enum.Enum):
    LEAF = 1
    HUB = 2


class Link(NamedTuple):
    to: VertexId
    is_heavy: bool


@dataclass
class Profile:
    role: Role
    note: str | None
    links: list[Link]
    senders: Counter[VertexId]
    cost: float = 9.0
    is_new: bool = True
    pairs: set[tuple[int, str]] = field(default_factory=set)


@program()
def profile(v: Vertex[Profile, VertexId], messages):
    if v.superstep == 0:
        v.send_to_neighbours(v.id)
        v.value.links = [Link(edge.target, edge.weight > 1) for edge in v.edges]
    else:
        v.value.role, v.value.note = Role.HUB, "heard"
        v.value.senders.update(messages)
        v.value.pairs |= {(2, "b"), (1, "a")}
    v.vote_to_halt()


@pytest.mark.parametrize(
    ("ids", "kind"), [([-1, 5], pa.int32()), ([2**63, 5], pa.uint64()), (["b", "a"], pa.string())]
)
def test_annotations_give_the_columns_and_ids_have_the_type_of_the_input(ids, kind, cluster):
    one, other = ids
    edges = pa.table(
        {"source": pa.array([one] * 2, kind), "target": pa.array([other] * 2, kind), "weight": [1, 2]}
    )
    result = cluster.run(profile, edges)
    schema = result.schema
    assert schema.names == ["id", "role", "note", "links", "senders", "cost", "is_new", "pairs"]
    assert schema.field("is_new").type == pa.bool_()
    assert schema.field("links").type.value_type.field("to").type == kind
    assert schema.field("senders").type.key_type == kind
    links = [{"to": other, "is_heavy": it} for it in (False, True)]
    pairs = [{"_1": 1, "_2": "a"}, {"_1": 2, "_2": "b"}]
    assert result.to_dict() == {
        one: {
            "role": "LEAF",
            "note": None,
            "links": links,
            "senders": {},
            "cost": 9.0,
            "is_new": True,
            "pairs": [],
        },
        other: {
            "role": "HUB",
            "note": "heard",
            "links": [],
            "senders": {one: 2},
            "cost": 9.0,
            "is_new": True,
            "pairs": pairs,
        },
    }
    assert profile.run_uncompiled(edges)[other].senders == Counter({one: 2})


TAGGER = """
import enum, helper
class Case(enum.Enum):
    UP = 1
    DOWN = 2
@program()
def tag(v: Vertex[list[str] | None, int], messages, words: list[str], among: list[VertexId], case=Case.UP):
    if v.id in among:
        v.value = [helper.shout(it) if case is Case.UP else it for it in words]
    v.vote_to_halt()
"""


def test_the_command_says_why_it_interprets_and_takes_objects_as_options(tmp_path):
    (tmp_path / "helper.py").write_text("def shout(word):\n    return word.upper()\n")
    options = "--words", "a,b", "--among", "3,1", "--case", "UP"
    refused = run_file(tmp_path, TAGGER, *options, "--compile", "always")
    assert (refused.returncode, "own.py, line 7: list[str] | None is not" in refused.stderr) == (2, True)
    done = run_file(tmp_path, TAGGER, *options, "--report", "report.json")
    assert len(re.findall("warning: tag is interpreted.*own.py, line 7", done.stderr)) == 1, done.stderr
    assert rows_in(tmp_path) == ['1\t"[""A"",""B""]"', "2\t", '3\t"[""A"",""B""]"']
    assert json.loads((tmp_path / "report.json").read_text())["compiled"] is False
    assert "--case SIDEWAYS" in run_file(tmp_path, TAGGER, *options[:-1], "SIDEWAYS").stderr


def test_a_parameter_named_compile_is_the_programs(tmp_path):
    source = "@program()\ndef own(v: Vertex[str, int], messages, compile='no'):\n"
    run_file(tmp_path, source + "    v.value = compile\n    v.vote_to_halt()\n", "--compile", "always")
    assert rows_in(tmp_path) == [f"{vertex}\talways" for vertex in (1, 2, 3)]


def test_the_same_source_gives_the_same_pickle(tmp_path):
    def pickled(name):
        words = "-m", "lockstep.compile", "--compile=never", EXAMPLES / "betweenness.py", tmp_path / name
        subprocess.run([sys.executable, *words], check=True)
        return (tmp_path / name).read_bytes()

    assert pickled("one.pickle") == pickled("other.pickle")


def test_a_compiled_program_is_kept_until_it_or_its_constants_change(tmp_path, monkeypatch):
    from lockstep import building

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    compilations = []

    def write_library(_, library):
        compilations.append(library)
        Path(library).write_text(f"library {len(compilations)}")

    def built(step):
        @program()
        def climb(v: Vertex[int, int], messages):
            v.value += step

        return building.build(climb, "always", {})

    monkeypatch.setattr(building, "write_library", write_library)
    assert [built(1), built(2), built(1)] == [b"library 1", b"library 2", b"library 1"]
    for file in (tmp_path / "lockstep/programs").iterdir():
        file.write_bytes(file.read_bytes()[1:])
    assert built(1) == b"library 3"


def test_a_second_pass_over_the_messages_is_interpreted(cluster, caplog):
    @program()
    def mean(v: Vertex[float, float], messages):
        total = sum(messages)
        if v.superstep == 0:
            v.send_to_neighbours(v.id)
        else:
            v.value = total / sum(1 for _ in messages)
        v.vote_to_halt()

    assert cluster.run(mean, [(1, 9), (2, 9)]).to_dict()[9] == 1.5
    assert "only once" in caplog.text


def share(part, whole):
    return part / whole


def test_an_exception_names_its_vertex_superstep_and_lines_and_fails_only_its_job(cluster):
    @program()
    def divide(v: Vertex[list[float], int], messages, zero: VertexId):
        v.value = [share(1, v.superstep < 2 or v.id != zero)]
        if v.superstep == 3:
            v.vote_to_halt()

    edges = [(f"v{nth}", f"v{nth + 1}") for nth in range(600)]
    with pytest.raises(JobError, match='(?s)vertex "v345" in superstep 2: ZeroDiv.*in divide.*return part /'):
        cluster.run(divide, edges, zero="v345", compile="never")
    assert len(cluster.pagerank(CHAIN)) == 3


@pytest.mark.parametrize(
    ("deed", "said"),
    [
        ("v.value = ['one']", "at vertex 2 in superstep 0: TypeError: expected int, found str"),
        ("sys.exit(3)", "at vertex 2 in superstep 0: SystemExit: 3"),
        ("os._exit(3)", "at vertex 2 in superstep 0: it has ended its Python"),
        ("ctypes.string_at(0)", "segmentation fault or a stack overflow at vertex 2 in superstep 0"),
        ("while True: pass", "did not return within 2s at vertex 2 in superstep 0"),
        ("all = [bytearray(b'x') * 2**20 for _ in range(2000)]", "of memory at vertex 2 in superstep 0"),
    ],
)
def test_a_call_that_goes_wrong_is_named(deed, said, tmp_path):
    source = "import ctypes, os, sys\n@program()\ndef own(v: Vertex[list[int], int], messages):\n"
    source += f"    v.vote_to_halt()\n    if v.id == 2:\n        {deed}\n"
    timeout = ["--vertex-timeout", "2s"] if "while" in deed else []
    failed = run_file(tmp_path, source, "--compile", "never", "--memory", "256MiB", *timeout)
    assert (failed.returncode, said in failed.stderr) == (1, True), failed.stderr


STOPS = """
import os, signal, subprocess
@program()
def own(v: Vertex[list[int], int], messages, mark: str, deed: str):
    v.value.append(v.superstep)
    if v.superstep == 2:
        v.vote_to_halt()
        if not os.path.exists(mark):
            os.mkdir(mark)
            subprocess.run(deed.replace("ME", str(os.getpid())), shell=True)
"""


@pytest.mark.parametrize("deed", ["kill -KILL ME", "kill -STOP ME; sleep 4; kill -CONT ME"])
def test_an_interpreter_that_is_killed_or_stopped_costs_only_time(deed, tmp_path):
    options = "--mark", str(tmp_path / "mark"), "--deed", deed, "--vertex-timeout", "2s"
    done = run_file(tmp_path, STOPS, *options)
    assert rows_in(tmp_path) == [f"{vertex}\t[0,1,2]" for vertex in (1, 2, 3)], done.stderr


def test_a_change_to_what_is_outside_the_call_is_an_error(cluster):
    seen, tickets, calls, shared = {}, itertools.count(), 0, Broadcast(list[int])
    colours, graph = iter(range(99)), networkx.Graph()

    def tally(v):
        tally.calls += 1

    tally.calls = 0

    @program()
    def counts(v: Vertex[int, int], messages):
        nonlocal calls
        calls += 1

    with pytest.raises(CompileError, match="calls is from outside the function"):
        cluster.run(counts, CHAIN)
    changes = {
        "seen": lambda v: seen.setdefault(v.id, v.superstep) if v.superstep == 5 else 0,
        "tickets": lambda v: next(tickets),
        "colours": lambda v: next(colours),
        "graph": lambda v: graph.add_node(v.id),
        "tally": tally,
        "shared": lambda v: v.aggregated(shared).append(1),
    }
    if sys.version_info >= (3, 14):
        # Python no longer pickles such a counter, so it is refused before the job.
        del changes["tickets"]
    for name, change in changes.items():

        @program()
        def changing(v: Vertex[int, int], messages, change):
            change(v)
            if v.superstep == 5:
                v.vote_to_halt()

        with pytest.raises(JobError, match=f"has changed .*{name}"):
            cluster.run(changing, CHAIN, change=change)


class Register:
    @functools.cached_property
    def seen(self):
        return []


def test_a_change_within_another_packages_object_is_an_error_that_names_its_line(cluster):
    frame, matrix = pandas.DataFrame({"rank": [1.0, 2.0]}), scipy.sparse.eye_array(4, format="csr")
    numbers, context = array.array("q"), decimal.Context()
    daily = pandas.Series(0, pandas.date_range("2020", periods=4))
    groups, register = scipy.cluster.hierarchy.DisjointSet(), Register()
    letter = email.message.Message()
    changes = {
        "groups": lambda v: groups.add(v.id),
        "letter": lambda v: letter.set_payload(str(v.id)),
        "register": lambda v: register.seen.append(v.id),
        "frame": lambda v: frame.update({"rank": [7.0 + v.id]}),
        "matrix": lambda v: matrix.setdiag(v.id),
        "daily": lambda v: daily.update(daily + 1),
        "context": lambda v: setattr(context, "prec", v.id),
        "numbers": lambda v: numbers.append(v.id),
        "os.environ": lambda v: os.environ.update(LAST=str(v.id)),
        "numpy.typecodes": lambda v: numpy.typecodes.update(last=v.id),
    }

    @program()
    def changing(v: Vertex[int, int], messages, change):
        change(v)
        v.vote_to_halt()

    for name, change in changes.items():
        with pytest.raises(JobError, match=f"has changed `{name}` .*line {change.__code__.co_firstlineno}"):
            cluster.run(changing, CHAIN, change=change)


def test_reading_another_packages_object_changes_nothing(cluster):
    frame = pandas.DataFrame({"name": ["a", "b", "a", "c"], "day": pandas.date_range("2020", periods=4)})
    frame["rank"], frame["size"] = numpy.arange(4.0), numpy.ones(4)
    matrix, pattern, folder = scipy.sparse.csr_array(numpy.ones((4, 4))), re.compile("[ab]"), Path("a/b")

    @program()
    def reading(v: Vertex[float, int], messages):
        v.value = frame.groupby("name")["rank"].sum()[frame.loc[v.id, "name"]] + len(frame.to_numpy())
        v.value += (matrix + matrix).max() + matrix.max() + matrix[v.id, 0] + len(str(folder))
        v.value += bool(pattern.match(frame["name"][v.id])) + bool(os.environ["PATH"])
        v.vote_to_halt()

    assert cluster.run(reading, CHAIN).to_dict() == {1: 14, 2: 15, 3: 15}


def test_a_package_may_tidy_its_object_or_fill_a_cache_as_it_is_read(cluster):
    context, sizes = decimal.Context(prec=3), numpy.vectorize(abs, otypes=[float])
    repeated = scipy.sparse.coo_array(([1, 2, 3], ([1, 0, 1], [1, 0, 1])))
    unsorted = scipy.sparse.csr_array(([1, 2], [1, 0], [0, 2, 2]))
    daily = pandas.Series([1, 2, 3, 4], pandas.date_range("2020", periods=4, tz="UTC"))
    groups = pandas.DataFrame({"name": ["a", "b", "a"]}).groupby("name")
    mesh, register = scipy.spatial.Delaunay([(0, 0), (0, 3), (3, 0)]), Register()

    @program()
    def reading(v: Vertex[list[float], int], messages):
        v.value = [float(context.divide(2, 3)), sizes(-2).item(), repeated.max(), unsorted.max()]
        v.value += [daily.resample("2D").sum().max(), groups.size()["a"], mesh.find_simplex((1, 1)).item()]
        v.value += register.seen
        v.vote_to_halt()

    assert cluster.run(reading, CHAIN).to_dict()[1] == [0.667, 2, 4, 2, 7, 2, 0]


ZEROS = numpy.zeros(2)


@pytest.mark.parametrize("mode", ["always", "never"])
def test_reading_or_assigning_a_value_copies_its_arrays(mode, cluster):
    @program()
    def copying(v: Vertex[Array[float, 2], int], messages):
        old = v.value
        v.value += 3
        moved = v.value - old
        halved = v.value
        halved *= 0.5
        total = v.value + 10 * moved + 100 * halved
        v.value = total
        total[0] = 0
        v.vote_to_halt()

    assert cluster.run(copying, CHAIN, compile=mode).to_dict()[1] == [183, 183]


class Tally(NamedTuple):
    grid: Array[int, 2, 2]
    value: Array[float, 2]


@pytest.mark.parametrize("mode", ["always", "never"])
def test_an_assignment_to_an_item_of_a_value_changes_the_value(mode, cluster):
    def count(vertex, row):
        vertex.value.grid[row][1] += 1 + vertex.randrange(1)

    @program()
    def changing(v: Vertex[Tally, int], messages):
        if v.superstep == 0:
            v.value = v.value._replace(value=ZEROS)
        old = v.value
        v.value.value[0] += v.id
        between = v.value
        v.value.grid[0], v.value.grid[1][0] = 5, old.grid[1][0] + 1
        v.value.grid[0] *= 2
        count(v, 1)
        between.value[0] *= 10
        v.value.value[1] = between.value[0] + old.value[0] + between.grid[1][1]
        if v.superstep == 1:
            v.vote_to_halt()

    found = cluster.run(changing, CHAIN, compile=mode).to_dict()
    assert found[3] == {"grid": [10, 10, 2, 2], "value": [6, 64]}


def test_a_method_changes_a_values_array_in_place(cluster):
    @program()
    def filling(v: Vertex[Array[int, 3], int], messages):
        old = v.value
        v.value.fill(7)
        v.value[1:] = old[1:] + (9, 8)
        v.value.sort()
        v.vote_to_halt()

    assert cluster.run(filling, CHAIN).to_dict()[1] == [7, 8, 9]


def test_a_change_to_a_copy_that_the_vertex_gives_is_refused(cluster):
    @program()
    def changing(v: Vertex[Array[float, 2], int], messages):
        v.response[0] = 1

    with pytest.raises(CompileError, match="the change would be lost"):
        cluster.run(changing, CHAIN)


@functools.cache
def fibonacci(nth):
    return nth if nth < 2 else fibonacci(nth - 1) + fibonacci(nth - 2)


def test_a_cached_function_and_an_installed_package_may_be_used(cluster):
    @program()
    def uses(v: Vertex[int, int], messages):
        v.value = fibonacci(60 + v.id) + KARATE.degree[v.id]
        v.vote_to_halt()

    assert cluster.run(uses, CHAIN).to_dict() == {
        it: fibonacci(60 + it) + KARATE.degree[it] for it in (1, 2, 3)
    }


@pytest.mark.parametrize("draw", [random.random, random.Random(1).random, numpy.random.default_rng(1).random])
def test_no_two_workers_draw_the_same_numbers(draw, cluster):
    @program()
    def lottery(v: Vertex[list[float], int], messages):
        v.value = [draw()]
        v.vote_to_halt()

    tickets = cluster.run(lottery, [(nth, nth + 1) for nth in range(999)]).to_dict()
    assert len({ticket for (ticket,) in tickets.values()}) == 1000


def test_a_hub_that_does_not_fit_gets_advice_that_works_beside_a_flood():
    """The hub has 17,448 messages, which take 70 MB as Python's objects. All messages take 130 MB."""

    @program()
    def flood(v: Vertex[int, list[int]], messages):
        if v.superstep == 0:
            v.send_to_neighbours([v.id] * 100)
        v.value = len(messages)
        v.vote_to_halt()

    def run(mebibytes):
        client = lockstep.local(threads=2, memory=f"{mebibytes}MiB")
        return client.run(flood, "generated:web?scale=14", workers=1)

    with pytest.raises(JobError, match="does not fit in memory") as refusal:
        run(200)
    assert refusal.value.report["workers"][0]["peak_memory_bytes"] <= 200 << 20
    result = run(advised := int(re.search(r"--memory (\d+)MiB", str(refusal.value))[1]))
    assert sum(result.to_dict().values()) == result.report["edges"]
    assert result.report["spilled_bytes"] > 0
    assert result.report["workers"][0]["peak_memory_bytes"] <= advised << 20


def test_a_hub_that_fits_no_worker_fails_its_job_after_a_loss_too(tmp_path):
    """The cluster lasts, so a job that more workers could help would wait for them."""

    @program()
    def flood(v: Vertex[int, bytes], messages, mark: str):
        if v.superstep == 2 and v.id == 1 and not os.path.exists(mark):
            os.mkdir(mark)
            os.kill(os.getppid(), signal.SIGKILL)
            signal.pause()
        if v.superstep == 3:
            v.send(0, bytes(100_000))
        if v.superstep == 4:
            v.vote_to_halt()

    words = f"setpriv --pdeathsig KILL lockstep cluster --store {tmp_path}/store --workers 2 --threads 1"
    with subprocess.Popen([*words.split(), "--memory", "256MiB"]) as processes:
        try:
            with lockstep.connect(tmp_path / "store") as cluster:
                edges = [(nth, nth + 1) for nth in range(500)]
                job = cluster.submit(flood, edges, mark=f"{tmp_path}/lost", checkpoint_every=1)
                with pytest.raises(JobError, match=r"--memory \d+MiB") as refusal:
                    job.wait(timeout=120)
        finally:
            processes.terminate()
    assert refusal.value.report["attempt"] > 1
    assert int(re.search(r"--memory (\d+)MiB", str(refusal.value))[1]) > 400


def test_a_counter_is_no_aggregator_and_the_error_says_what_is(cluster):
    degrees = Counter()

    @program()
    def count(v: Vertex[int, int], messages):
        v.aggregate(degrees, v.out_degree)

    with pytest.raises(JobError, match=r"as Sum\(Counter\) is .*line"):
        cluster.run(count, CHAIN)


def test_workers_that_lack_a_package_say_so_before_they_load(cluster, tmp_path, monkeypatch):
    (packages := tmp_path / "site-packages").mkdir()
    (packages / "only_here.py").write_text("def one():\n    return 1\n")
    monkeypatch.syspath_prepend(packages)
    monkeypatch.setenv("PYTHONPATH", f"{os.environ['PYTHONPATH']}:{packages}")

    @program()
    def needy(v: Vertex[int, int], messages):
        import only_here

        v.value = only_here.one()

    with pytest.raises(JobError, match="no module only_here; install") as failure:
        cluster.run(needy, CHAIN)
    assert failure.value.report["input_bytes_read"] == 0


def test_a_package_that_pip_has_put_into_any_folder_is_not_the_users_own(tmp_path):
    packages, installed = tmp_path / "packages", Path(cloudpickle.__file__).parents[1]
    for folder in installed.glob("cloudpickle*"):
        shutil.copytree(folder, packages / folder.name)
    (packages / "helper.py").write_text("def shout(word):\n    return word.upper()\n")
    path = f"{packages}:{os.environ['PYTHONPATH']}"
    done = run_file(tmp_path, TAGGER, "--words", "a", "--among", "1", PYTHONPATH=path)
    assert rows_in(tmp_path) == ['1\t"[""A""]"', "2\t", "3\t"], done.stderr


class Unloadable:
    def __reduce__(self):
        return int, ("no number",)


def test_an_object_that_workers_cannot_unpickle_gets_advice_and_numpys_limits_need_none(cluster):
    @program()
    def using(v: Vertex[float, int], messages, limits):
        v.value = limits.tiny
        v.vote_to_halt()

    assert cluster.run(using, CHAIN, limits=numpy.finfo("f4")).to_dict()[1] == 2**-126
    with pytest.raises(UsageError, match="cannot be unpickled: ValueError.*under `functools.cache`"):
        cluster.run(using, CHAIN, limits=Unloadable())


def test_what_a_program_prints_and_logs_reaches_its_user_within_a_bound(cluster, capsys):
    @program()
    def chatty(v: Vertex[int, int], messages, lines=1):
        for _ in range(lines):
            print("here", v.id)
        logging.getLogger("mine").info("logged")
        v.vote_to_halt()
        assert lines == 1 or v.id != 3

    cluster.run(chatty, CHAIN)
    lines = [
        f"superstep 0, vertex {it}: {text}" for it in (1, 2, 3) for text in ("INFO:mine:logged", f"here {it}")
    ]
    assert sorted(capsys.readouterr().out.splitlines()) == lines
    with pytest.raises(JobError, match="AssertionError") as failure:
        cluster.run(chatty, CHAIN, lines=5000)
    assert 1000 < len(capsys.readouterr().out) <= 32 << 10
    assert failure.value.report["remarks"]["lines_left_out"] > 3000


def test_a_result_has_each_supersteps_aggregators_with_string_ids(cluster):
    best, visits = Max(tuple[int, VertexId]), Sum(Counter[VertexId])

    @program()
    def count(v: Vertex[int, int], messages):
        if v.superstep == "ab".index(v.id):
            v.aggregate(best, (7, v.id))
            v.aggregate(visits, {v.id: 2})
            v.vote_to_halt()

    result = cluster.run(count, [("a", "b")])
    assert result.aggregator_history == {
        "best": [{"_1": 7, "_2": "a"}, {"_1": 7, "_2": "b"}],
        "visits": [{"a": 2}, {"b": 2}],
    }
    assert result.aggregators["visits"] == {"b": 2}


def test_a_slow_job_names_its_slowest_vertex(cluster, caplog):
    @program()
    def dawdle(v: Vertex[int, int], messages):
        start = time.process_time()
        while v.id == 77 and time.process_time() < start + 2:
            pass
        v.vote_to_halt()

    slowest = cluster.run(dawdle, [(nth, nth + 1) for nth in range(100)]).report["remarks"]["slowest_calls"][
        0
    ]
    assert (slowest["vertex"], slowest["superstep"]) == ("77", 0)
    assert "the slowest vertices were 77 (" in caplog.text
