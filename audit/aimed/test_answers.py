"""The built-in programs' options give the defined answers, also through a loss."""

import json
import re
import shutil
from collections import Counter
from pathlib import Path
from random import Random

import networkx
import numpy as np
import pyarrow.parquet
import pytest
from rig import SEED, Rig, command, fail, rows, succeed
from samples import as_text, components, draw_edges, in_every_format, ranks, write, write_parquet

COUNT = 30_000


@pytest.mark.parametrize("every", [0, 2])
@pytest.mark.parametrize("option", ["weighted", "personalise", "initial", "tolerance", "seeds"])
def test_p19_p151_ranks_keep_to_their_definition(rig: Rig, option: str, every: int) -> None:
    edges, even, ids = draw_edges(COUNT, 4 * COUNT), np.ones(COUNT), np.arange(1, COUNT + 1)
    plain, first = [(source, target, 1.0) for source, target, _ in edges], 1.0 * (ids <= 3)
    write("edges.tsv", as_text(edges))
    write("initial.tsv", as_text((it, it / 1000) for it in range(1, 501)))
    write("seeds.tsv", as_text([(1, 1), (2, 2), (3, 3), (COUNT + 7, 9)]))
    words, expected = {
        "weighted": ("--weighted", ranks(edges, 20, even, even)),
        "personalise": ("--personalise 1,2,3", ranks(plain, 20, first, first)),
        "initial": (
            "--initial initial.tsv",
            ranks(plain, 20, even, np.where(ids <= 500, ids / 1000, 1 / COUNT)),
        ),
        "tolerance": ("--tolerance 1e-9", ranks(plain, 1000, even, even, 1e-9)),
        "seeds": ("--seeds seeds.tsv --missing-seeds skip", ranks(plain, 20, first * ids, first * ids)),
    }[option]
    report = rig.finish_through_a_loss(f"pagerank --input edges.tsv --checkpoint-every {every} {words}", 5)
    assert rows(report["job"]) == pytest.approx(expected, rel=1e-9, abs=0)
    assert option != "seeds" or report["missing_seeds"]["count"] == 1


def test_p150_a_job_says_whether_it_has_converged_or_halted(rig: Rig) -> None:
    job = f"pagerank --input {write('edges.tsv', as_text(draw_edges(200, 900)))}"
    for iterations, has_converged in [(2, False), (500, True)]:
        report = rig.finish(rig.submit(f"{job} --tolerance 1e-9 --iterations {iterations}"))
        assert report["converged"] is has_converged
    assert "supersteps" in rig.refusal(f"{job} --iterations 20 --max-supersteps 10")


@pytest.mark.parametrize(
    "program", ["harmonic --registers 16", "louvain", "scc", "kcore", "triangles", "triangles --strict"]
)
def test_p153_p157_an_answer_depends_on_neither_workers_nor_losses(rig: Rig, program: str) -> None:
    job = f"{program} --input {write('edges.tsv', as_text(draw_edges(COUNT, 4 * COUNT)))}"
    # Without `--strict`, triangles are counted in a single superstep.
    superstep = {"louvain": 12, "triangles": 0}.get(program, 1)
    report = rig.finish_through_a_loss(f"{job} --checkpoint-every 3", superstep)
    assert rows(report["job"]) == rig.answer(f"{job} --workers 1")


def test_p153_harmonic_is_near_the_exact_centrality(rig: Rig) -> None:
    edges = draw_edges(800, 4000)
    exact = networkx.harmonic_centrality(networkx.DiGraph([it[:2] for it in edges]))
    estimate = rig.answer(f"harmonic --registers 1024 --input {write('edges.tsv', as_text(edges))}")
    assert estimate == pytest.approx(exact, rel=5 / 1024**0.5, abs=1.5)


def test_p157_communities_are_connected_and_no_two_gain_by_merging(rig: Rig) -> None:
    pairs = list(networkx.planted_partition_graph(40, 50, 0.2, 0.002, seed=SEED).edges)
    labels = rig.answer(f"louvain --input {write('edges.tsv', as_text(pairs))}")
    inner = [(a, b) for a, b in pairs if labels[a] == labels[b]]
    assert labels == components(inner + [(it, it) for it in labels])
    degrees = Counter(labels[end] for pair in pairs for end in pair)
    between = Counter(frozenset([labels[a], labels[b]]) for a, b in pairs if labels[a] != labels[b])
    assert all(2 * len(pairs) * count <= degrees[a] * degrees[b] for (a, b), count in between.items())


@pytest.mark.parametrize("kind", ["signed", "binary"])
def test_p26_p158_p159_p185_components_of_any_ids(rig: Rig, kind: str) -> None:
    random = Random(SEED)
    ids = [
        random.randbytes(16) if kind == "binary" else random.randrange(-(2**63), 2**63) for _ in range(10**5)
    ]
    edges = [(random.choice(ids), random.choice(ids), random.randrange(4) / 4) for _ in range(10**5)]
    earlier = list(components([(random.choice(ids), random.choice(ids)) for _ in range(2000)]).items())
    job = f"wcc --sizes --min-weight 0.5 --input {write_parquet('edges.parquet', 'src dst weight', edges)}"
    job += f" --initial {write_parquet('labels.parquet', 'id value', earlier)}" + " --ids binary" * (
        kind == "binary"
    )
    output = rig.finish_through_a_loss(job, 1)["job"]
    loops = [(end, end) for edge in edges for end in edge[:2]]
    expected = components([*(it for it in edges if it[2] >= 0.5), *earlier, *loops])
    sizes = Counter(expected.values())
    assert rows(output) == expected
    assert rows(output, "size") == {vertex: sizes[label] for vertex, label in expected.items()}


def test_p26_p159_ids_that_no_type_holds_are_refused(rig: Rig) -> None:
    assert rig.refusal(f"wcc --input {write('both.tsv', as_text([(-1, 2), (3, 2**64 - 1)]))}")
    assert rig.refusal(
        f"wcc --ids binary --input {write('hex.tsv', as_text([('src', 'dst'), ('ab', 'xy')]))}"
    )


def test_p27_bad_sources_weights_and_initial_values_fail_the_job(rig: Rig) -> None:
    edges = draw_edges(300, 900)
    sound, negative = in_every_format("a", edges, 300), in_every_format("b", [*edges, (299, 7, -0.5)], 300)
    succeed("prepare --input a.tsv --output prepared --store store")
    twice = write("twice.tsv", "5\t0.1\n6\t0.1\n5\t0.2\n")
    for graph in [*sound, "prepared"]:
        assert "not a vertex" in rig.refusal(f"sssp --source 301 --input {graph}")
        assert "initial" in rig.refusal(f"pagerank --initial {twice} --input {graph}")
    for graph in negative:
        for program in ["sssp --source 1", "pagerank --weighted"]:
            assert "weight" in rig.refusal(f"{program} --input {graph}")


@pytest.mark.parametrize("program", ["pagerank", "sssp --source 1", "wcc", "scc", "kcore", "triangles"])
def test_p28_verify_fails_every_wrong_output(rig: Rig, program: str) -> None:
    job = f"{program} --input {write('edges.tsv', as_text(draw_edges(2000, 9000)))}"
    right = rig.finish(rig.submit(job))["job"]

    def verdicts(output: str) -> set[bool]:
        words = f"verify {job} --output {output}"
        shares = [write(f"share{n}", command(f"{words} --share {n}/2").stdout) for n in range(2)]
        ways = [words, f"verify-shares {' '.join(shares)}", *[f"{words} --by-conditions"] * ("sssp" in job)]
        return {command(way).returncode == 0 for way in ways}

    assert verdicts(right) == {True}
    part = max(Path(right).glob("part-*"), key=lambda it: it.stat().st_size)
    table = pyarrow.parquet.read_table(part)
    first, *rest = sorted(table.to_pylist(), key=lambda it: not 0 < it["value"] < np.inf)
    value = first["value"] * (1 + 1e-8) if isinstance(first["value"], float) else first["value"] + 1
    harms = [[], [first, first], [first | {"value": value}], [first | {"id": 9999}], [rest[0]]]
    for number, changed in enumerate(harms):
        shutil.copytree(right, output := f"wrong{number}")
        wrong = pyarrow.Table.from_pylist(changed + rest, table.schema)
        pyarrow.parquet.write_table(wrong, Path(output, part.name))
        assert verdicts(output) == {False}, changed


def test_p13_a_hub_of_twenty_million_links_fits_small_workers() -> None:
    sources = np.arange(20_000_000) // 10 + 1
    pyarrow.parquet.write_table(pyarrow.table({"src": sources, "dst": 0 * sources}), "star.parquet")
    with Rig() as rig:
        rig.form(4, "--memory 256MiB")
        for program, how in [("pagerank", ""), ("checksum", "--no-combiner")]:
            job = f"{program} --iterations 3 --input star.parquet"
            report = rig.finish(rig.submit(f"{job} {how}"))
            succeed(f"verify {job} --output {report['job']}")
            assert report["attempt"] == 1
            assert max(it["peak_memory_bytes"] for it in report["workers"]) <= 256 << 20


@pytest.mark.parametrize("program", ["pagerank", "sssp --source 0", "louvain", "scc", "kcore", "triangles"])
def test_p63_a_graph_that_does_not_fit_is_refused_with_advice_that_works(program: str) -> None:
    job = f"run {program} --input generated:road?side=400&seed={SEED} --workers 2 --threads 1 --report report"
    [mebibytes] = set(
        re.findall(r"needs 2 workers with --memory (\d+)MiB", fail(f"{job} --memory 20MiB --output a"))
    )
    assert json.loads(Path("report").read_text())["superstep"] == 0
    succeed(f"{job} --memory {mebibytes}MiB --output b")
    workers = json.loads(Path("report").read_text())["workers"]
    assert max(it["peak_memory_bytes"] for it in workers) <= int(mebibytes) << 20
