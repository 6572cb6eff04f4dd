"""Each function reaches its program with its parameters. The Rust tests check the programs themselves."""

import math
from pathlib import Path

import networkx
import pytest

import lockstep

TRIANGLE_WITH_TAIL = [(1, 2), (2, 3), (3, 1), (3, 4)]


def test_pagerank_takes_its_damping_weights_and_landing_places():
    edges = [(1, 2, 3.0), (1, 3, 1.0), (2, 1, 1.0), (3, 1, 1.0)]
    ranks = lockstep.pagerank(edges, damping=0.5, tolerance=1e-13, weighted=True, personalise=[1], workers=1)
    assert ranks.to_dict() == pytest.approx({1: 2 / 3, 2: 1 / 4, 3: 1 / 12})


def test_pagerank_goes_on_from_an_earlier_result():
    def rank(iterations, **options):
        return lockstep.pagerank(TRIANGLE_WITH_TAIL, iterations=iterations, workers=1, **options)

    assert rank(2, initial=rank(3)).to_dict() == pytest.approx(rank(5).to_dict(), rel=1e-12)


def test_bfs_counts_hops():
    assert lockstep.bfs(TRIANGLE_WITH_TAIL, 2, workers=1).to_dict() == {1: 2, 2: 0, 3: 1, 4: 2}


def test_cdlp_takes_its_iterations():
    assert lockstep.cdlp(TRIANGLE_WITH_TAIL, iterations=1, workers=1).to_dict() == {1: 2, 2: 1, 3: 1, 4: 3}


def test_scc_follows_the_direction_of_edges():
    assert lockstep.scc(TRIANGLE_WITH_TAIL, workers=1).to_dict() == {1: 1, 2: 1, 3: 1, 4: 4}


def test_triangles_and_cores_ignore_direction():
    assert lockstep.triangles(TRIANGLE_WITH_TAIL, workers=1).to_dict() == {1: 1, 2: 1, 3: 1, 4: 0}
    assert lockstep.kcore(TRIANGLE_WITH_TAIL, workers=1).to_dict() == {1: 2, 2: 2, 3: 2, 4: 1}


def test_lcc_counts_linked_neighbours():
    shares = lockstep.lcc(TRIANGLE_WITH_TAIL, undirected=True, workers=1).to_dict()
    assert shares == pytest.approx({1: 1, 2: 1, 3: 1 / 3, 4: 0})


def test_a_file_runs_like_a_function():
    file = Path(__file__).parents[2] / "examples/sssp.py"
    assert lockstep.run(file, TRIANGLE_WITH_TAIL, source=[1, 4], workers=1).to_dict() == {
        1: 0,
        2: 1,
        3: 2,
        4: 0,
    }


def test_a_function_without_the_decorator_is_refused():
    with pytest.raises(lockstep.UsageError, match="@lockstep.program"):
        lockstep.run(lambda vertex, messages: None, TRIANGLE_WITH_TAIL)


def test_a_result_has_its_final_aggregators_and_says_whether_it_converged():
    edges = [(0, 1), (1, 0), (2, 0)]
    ranks = lockstep.pagerank(edges, tolerance=1e-6, workers=1)
    assert ranks.converged is True and 0 < ranks.aggregators["change"] < 1e-6
    with pytest.warns(RuntimeWarning, match="has not reached its tolerance"):
        assert lockstep.pagerank(edges, tolerance=1e-6, iterations=3, workers=1).converged is False
    with pytest.raises(lockstep.JobError, match="not halted after 5 supersteps"):
        lockstep.pagerank(edges, max_supersteps=5, workers=1)


def test_harmonic_centrality_is_near_that_of_networkx():
    graph = networkx.gnm_random_graph(400, 900, seed=1, directed=True)
    estimates = lockstep.harmonic(graph, registers=1024, seed=3, workers=2).to_dict()
    assert estimates == pytest.approx(networkx.harmonic_centrality(graph), rel=0.1, abs=1e-9)


def test_light_edges_are_left_out_of_a_prepared_graph_too(store, tmp_path):
    edges = [(1, 2, 0.5), (2, 3, 2.0), (1, 3, 4.0), (3, 4, 0.1)]
    with lockstep.connect(store) as cluster:
        whole = cluster.prepare(edges, tmp_path / "whole")
        heavy = cluster.prepare(edges, tmp_path / "heavy", min_weight=1)
        for graph, options in (edges, {"min_weight": 1}), (whole, {"min_weight": 1}), (heavy, {}):
            assert cluster.sssp(graph, 1, **options).to_dict() == {1: 0, 2: math.inf, 3: 4, 4: math.inf}
            assert cluster.wcc(graph, **options).to_dict() == {1: 1, 2: 1, 3: 1, 4: 4}


def test_a_delimiter_is_passed_on_and_advised(store, tmp_path):
    (file := tmp_path / "edges.csv").write_text("src|dst\n1|2\n")
    with lockstep.connect(store) as cluster:
        with pytest.raises(lockstep.Error, match="delimiter"):
            cluster.wcc(file)
        assert cluster.wcc(file, delimiter="|").to_dict() == {1: 1, 2: 1}
