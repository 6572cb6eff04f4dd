"""A result gives all of its own job's rows or raises, whatever happens to its folder and its links."""

import copy
import os
import pickle
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import polars
import pyarrow as pa
import pytest

import lockstep

EDGES = polars.DataFrame({"src": [1], "dst": [2]})


def test_a_result_is_read_from_where_its_link_led_when_the_job_ran(temporary):
    os.symlink("monday", "latest")
    monday = lockstep.wcc(EDGES, output="latest", workers=1)
    os.remove("latest")
    os.symlink("tuesday", "latest")
    lockstep.wcc(polars.DataFrame({"src": [7], "dst": [8]}), output="latest", workers=1)
    assert sorted(monday.to_arrow()["id"].to_pylist()) == [1, 2]


def test_removing_a_temporary_result_follows_no_link(temporary):
    Path("mine").mkdir()
    Path("mine/notes").touch()
    with lockstep.wcc(EDGES, workers=1) as result:
        Path(result.url).with_name("link").symlink_to(Path("mine").absolute())
    assert not os.path.exists(result.url)
    assert os.listdir("mine") == ["notes"]


PATH = [(n, n + 1) for n in range(400)]


def assert_unreadable(result, reason):
    for read in result.to_dict, lambda: list(result.batches()), lambda: pa.table(result):
        with pytest.raises((lockstep.UsageError, pa.ArrowException), match=reason):
            read()


def test_a_result_that_has_lost_a_part_cannot_be_read(store):
    with lockstep.connect(store) as cluster:
        result = cluster.wcc(PATH)
    batches = result.batches()
    next(batches)
    max(Path(result.url).glob("part-*")).unlink()
    with pytest.raises(lockstep.UsageError, match="removed or replaced"):
        list(batches)
    assert_unreadable(result, "removed or replaced")
    assert_unreadable(lockstep.Result(result.url, result.report, None), "removed or replaced")
    unsigned = result.report | {"output_digest": None}
    assert_unreadable(lockstep.Result(result.url, unsigned, None), "rows, and not 401")


def test_a_result_does_not_give_the_rows_of_a_later_job(store, tmp_path):
    with lockstep.connect(store) as cluster:
        first = cluster.bfs(PATH[:3], 0, output=tmp_path / "hops")
        copied = pickle.loads(pickle.dumps(first))
        assert copied.to_dict()[3] == 3
        shutil.rmtree(first.url)
        assert cluster.bfs(PATH[:3], 1, output=first.url).to_dict()[3] == 2
    for result in first, copied, lockstep.Result(first.url, first.report, None):
        assert_unreadable(result, "removed or replaced")


def test_a_copy_of_a_temporary_result_outlives_it(store, temporary):
    with lockstep.connect(store) as cluster, cluster.wcc(PATH) as result:
        pickled, copied = pickle.dumps(result), copy.deepcopy(result)
    with copied, pickle.loads(pickled) as unpickled:
        assert copied.to_dict() == unpickled.to_dict() == dict.fromkeys(range(401), 0)
    assert not any(temporary.iterdir())


def test_the_top_rows_are_those_of_the_whole_table_sorted_and_only_a_batch_is_held(temporary: Path) -> None:
    with lockstep.pagerank("generated:web?scale=21", iterations=2, workers=2) as ranks:
        before, held = pa.total_allocated_bytes(), []

        def watched(batches: Any = ranks.batches) -> Iterator[pa.RecordBatch]:
            for batch in batches():
                held.append(pa.total_allocated_bytes() - before)
                yield batch

        with mock.patch.object(ranks, "batches", watched):
            top = ranks.top(100)
        table = ranks.to_arrow()
        assert max(held) < table.nbytes / 2
        assert top == table.sort_by([("value", "descending"), ("id", "ascending")])[:100]
        assert (
            ranks.top(7, ascending=True) == table.sort_by([("value", "ascending"), ("id", "ascending")])[:7]
        )
    with lockstep.wcc([("b", "a"), ("c", "d")], workers=1) as labels:
        assert labels.top(9)["id"].to_pylist() == ["c", "d", "a", "b"] and len(labels.top(0)) == 0
        with pytest.raises(lockstep.UsageError, match="one of"):
            labels.top(by="rank")


def test_a_notebook_shows_a_results_first_rows_as_text_or_why_it_cannot(temporary: Path) -> None:
    with lockstep.wcc([(f"<{n:02}>", "a") for n in range(30)], workers=1) as labels:
        shown = labels._repr_html_()
    assert "31 rows" in shown and "<th>value</th>" in shown and "<td>&lt;00&gt;</td>" in shown
    assert 1 < shown.count("<tr>") <= 11
    assert "was closed or removed" in labels._repr_html_()


def test_a_failed_job_raises_in_a_python_that_ignores_sigchld(store, temporary):
    clients = lockstep.local(threads=1), lockstep.Connection(lockstep.cluster.RunningCluster(store))
    before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        for nth, client in enumerate(clients):
            assert client.bfs(EDGES, 1, output=f"hops{nth}", workers=1).to_dict() == {1: 0, 2: 1}
            for options in {"source": 2, "output": f"hops{nth}"}, {"source": 7}:
                with pytest.raises(lockstep.JobError):
                    client.bfs(EDGES, workers=1, **options)
        wcc = Path(__file__).parents[2] / "examples/wcc.py"
        assert clients[1].run(wcc, EDGES).to_dict() == {1: 1, 2: 1}
    finally:
        signal.signal(signal.SIGCHLD, before)


def test_an_output_that_is_not_parquet_is_refused_by_its_format(
    cluster: lockstep.Connection, store: str, tmp_path: Path
) -> None:
    words = f"--store={store} --input=generated:web?scale=8 --output={tmp_path}/labels --output-format=tsv"
    job = lockstep.command.call("submit", "wcc", *words.split()).strip()
    with pytest.raises(lockstep.UsageError, match="read the tsv files"):
        cluster.job(job).wait().to_dict()
    job = cluster.prepare(EDGES, tmp_path / "graph").report["job"]
    with pytest.raises(lockstep.UsageError, match="prepared graph"):
        cluster.job(job).wait().to_dict()
