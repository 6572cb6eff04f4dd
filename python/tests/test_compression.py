"""A program that declares a relative error has its sums rounded, and any other is compressed without loss."""

import dataclasses
import random
import runpy
from pathlib import Path
from typing import NamedTuple

import pytest

import lockstep
from lockstep import CompileError, Fold, Vertex, program

PAGERANK = runpy.run_path(str(Path(__file__).resolve().parents[2] / "examples" / "pagerank.py"))["pagerank"]


@pytest.fixture(scope="module")
def run(store):
    """Runs a program on a random graph, and returns its values and the bytes that it sent."""
    draw = random.Random(1)
    edges = [(edge // 6, draw.randrange(3000)) for edge in range(18_000)]

    def run(program, **options):
        with lockstep.connect(store) as cluster, cluster.run(program, edges, **options) as result:
            return result.to_dict(), result.report["network_bytes"]

    return run


def worst_error(values, exact):
    return max(abs(values[vertex] / exact[vertex] - 1) for vertex in exact)


def test_the_example_of_pagerank_is_rounded_unless_it_is_repeatable(run):
    exact, plain_bytes = run(PAGERANK, iterations=50, compress="never")
    rounded, rounded_bytes = run(PAGERANK, iterations=50, compress="always")
    repeatable, lossless_bytes = run(PAGERANK, iterations=50, compress="always", repeatable=True)
    assert 1e-14 < worst_error(rounded, exact) <= 5e-10
    assert repeatable == exact
    assert rounded_bytes < lossless_bytes < plain_bytes * 0.7


def test_the_example_of_pagerank_is_not_rounded_with_a_tolerance(run):
    exact, plain_bytes = run(PAGERANK, tolerance=1e-12, compress="never")
    coded, coded_bytes = run(PAGERANK, tolerance=1e-12, compress="always")
    assert coded == exact and coded_bytes < plain_bytes * 0.9


def test_a_constant_relative_error_is_used_and_kept_to(run):
    rough = dataclasses.replace(PAGERANK, relative_error=1e-3)
    assert 1e-7 < worst_error(run(rough, compress="always")[0], run(rough, compress="never")[0]) <= 1e-3


def test_a_teleport_term_saves_bytes_within_the_same_error_and_may_not_be_negative(run):
    teleporting = dataclasses.replace(PAGERANK, teleport=lambda damping: (1 - damping) / damping)
    ranks, fewer_bytes = run(teleporting, iterations=50, compress="always")
    assert worst_error(ranks, run(PAGERANK, iterations=50, compress="never")[0]) <= 5e-10
    assert fewer_bytes < run(PAGERANK, iterations=50, compress="always")[1] * 0.95
    with pytest.raises(lockstep.UsageError, match="must be at least 0"):
        run(dataclasses.replace(PAGERANK, teleport=-1.0))


class Tally(NamedTuple):
    edges: int
    mass: float


def add(a, b):
    return Tally(a.edges + b.edges, a.mass + b.mass)


def test_a_record_is_compressed_without_loss(run):
    @program(combiner=Fold(Tally, add, Tally(0, 0.0)))
    def tallies(vertex: Vertex[Tally, Tally], messages):
        for message in messages:
            vertex.value = add(vertex.value, message)
        if vertex.superstep < 20:
            vertex.send_to_neighbours(Tally(vertex.out_degree - vertex.superstep, 1 / (vertex.id + 3)))
        vertex.vote_to_halt()

    (exact, plain_bytes), (coded, coded_bytes) = (run(tallies, compress=it) for it in ("never", "always"))
    assert coded == exact and coded_bytes < plain_bytes / 2


def test_a_relative_error_is_refused_unless_floats_are_summed():
    def of_floats(vertex: Vertex[float, float], messages):
        vertex.vote_to_halt()

    def of_integers(vertex: Vertex[float, int], messages):
        vertex.vote_to_halt()

    for function, combiner in [(of_floats, None), (of_floats, min), (of_integers, sum)]:
        with pytest.raises(CompileError, match="only for messages that are floats, with combiner=sum"):
            program(combiner=combiner, relative_error=1e-9)(function)


@pytest.mark.parametrize("error", [-1e-9, lambda damping: 1 / damping])
def test_a_relative_error_out_of_range_is_refused_before_the_job(run, error):
    with pytest.raises(lockstep.UsageError, match="must be at least 0 and less than 1"):
        run(dataclasses.replace(PAGERANK, relative_error=error))


def test_a_negative_sum_fails_a_job_that_would_round_it(run):
    @program(combiner=sum, relative_error=1e-9)
    def debts(vertex: Vertex[float, float], messages):
        if vertex.superstep == 0:
            vertex.send_to_neighbours(-1.0)
        vertex.vote_to_halt()

    with pytest.raises(lockstep.JobError, match="never negative"):
        run(debts, compress="always")


def test_an_unknown_word_for_compress_is_refused(run):
    with pytest.raises(lockstep.UsageError, match="auto, always, never"):
        run(PAGERANK, compress="sometimes")


def test_lumping_sinks_saves_their_bytes_and_changes_no_rank(store):
    draw = random.Random(1)
    edges = [(edge // 12 * 2, draw.randrange(6000)) for edge in range(36_000)]

    def run(until):
        lumping = dataclasses.replace(PAGERANK, lumps_sinks_until=until)
        with (
            lockstep.connect(store) as cluster,
            cluster.run(lumping, edges, iterations=40, compress="never") as result,
        ):
            return result.to_dict(), result.report["network_bytes"]

    exact, all_bytes = run(None)
    for until in 40, PAGERANK.lumps_sinks_until:
        ranks, fewer_bytes = run(until)
        assert worst_error(ranks, exact) < 1e-13 and fewer_bytes < all_bytes * 0.6
