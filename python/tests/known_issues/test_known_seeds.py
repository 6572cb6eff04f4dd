"""Open bugs in reading seeds. Each has a page in journal/bugs."""

import networkx
import pandas
import pytest
from test_known_upkeep import demand, known

import lockstep


@known("weights-of-the-first-ids-in-a-series-become-ids")
@pytest.mark.parametrize("name", [None, "degree"])
def test_a_series_of_the_weights_of_ids_from_zero_is_read_so_or_refused(name: str | None) -> None:
    graph = networkx.path_graph(4)
    degrees = dict(graph.degree())
    expected = lockstep.pagerank(graph, seeds=degrees, workers=1).to_dict()
    try:
        ranks = lockstep.pagerank(graph, seeds=pandas.Series(degrees, name=name), workers=1).to_dict()
    except lockstep.UsageError:
        return
    demand(ranks == pytest.approx(expected), ranks)
