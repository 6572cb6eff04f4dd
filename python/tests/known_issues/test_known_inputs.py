"""Open bugs in judging and reading inputs. Each has a page in journal/bugs.

Each test first shows the same call without its trigger.
"""

import json
import os
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from sites import Site, attempt, do, status, submit
from sites import site as site
from support import wait_until
from test_known_upkeep import demand, known

import lockstep
from lockstep import Messages, Vertex, VertexId


class Visit(NamedTuple):
    target: VertexId
    at: int


@lockstep.program(edge_properties=Visit)
def last_visit(vertex: Vertex[int, int], messages: Messages[int]) -> None:
    vertex.value = max((visit.at for visit in vertex.edge_properties), default=0)
    vertex.vote_to_halt()


def answer_or_refusal(call: Callable[..., lockstep.Result], *arguments: Any) -> dict[Any, Any] | str:
    try:
        return call(*arguments, workers=1).to_dict()
    except lockstep.JobError as error:
        return str(error)


@known("int96-times-lose-their-nanoseconds")
def test_the_nanoseconds_of_an_int96_time_are_read_or_refused(tmp_path: Path) -> None:
    times, file = pa.array([5001, 5789], pa.timestamp("ns")), tmp_path / "visits.parquet"
    table = pa.table({"src": [1, 2], "dst": [2, 1], "at": times})
    pq.write_table(table, file)
    assert answer_or_refusal(lockstep.run, last_visit, file) == {1: 5001, 2: 5789}
    pq.write_table(table, file, use_deprecated_int96_timestamps=True)
    found = answer_or_refusal(lockstep.run, last_visit, file)
    demand(isinstance(found, str) or found == {1: 5001, 2: 5789}, found)


@known("a-list-of-vertices-with-a-long-name-is-read-as-edges")
def test_a_list_of_vertices_is_refused_beside_the_edges_of_the_same_name(tmp_path: Path) -> None:
    def components(name: str) -> object:
        (edges := tmp_path / f"{name}_edges.csv").write_text("1,2,5\n")
        (nodes := tmp_path / f"{name}_nodes.csv").write_text("1,40,73\n2,41,74\n")
        return answer_or_refusal(lockstep.wcc, [edges, nodes])

    assert isinstance(components("road"), str)
    demand(isinstance(found := components("ny_road"), str), found)


@known("sound-folders-are-refused-for-their-names")
@pytest.mark.parametrize("key", ["flight_year", "trip_month", "trip_type"])
def test_the_year_month_or_type_of_a_trip_is_not_its_length(tmp_path: Path, key: str) -> None:
    def distances(name: str) -> object:
        table = pa.table({"src": [1, 2], "dst": [2, 3], name: [2019, 2020] if "year" in name else [1, 2]})
        pq.write_to_dataset(table, tmp_path / name, partition_cols=[name])
        return answer_or_refusal(lockstep.sssp, tmp_path / name, 1)

    assert distances(key.partition("_")[2]) == {1: 0, 2: 1, 3: 2}
    demand((found := distances(key)) == {1: 0, 2: 1, 3: 2}, found)


@known("sound-folders-are-refused-for-their-names")
def test_dask_may_write_no_file_for_an_empty_partition(tmp_path: Path) -> None:
    for nth in range(2):
        pq.write_table(pa.table({"src": [nth], "dst": [7]}), tmp_path / f"part.{nth}.parquet")
    assert answer_or_refusal(lockstep.wcc, tmp_path) == {0: 0, 1: 0, 7: 0}
    os.rename(tmp_path / "part.1.parquet", tmp_path / "part.2.parquet")
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        demand((found := answer_or_refusal(lockstep.wcc, tmp_path)) == {0: 0, 1: 0, 7: 0}, found)


@known("sound-folders-are-refused-for-their-names")
def test_a_second_download_with_other_rows_is_no_copy(tmp_path: Path) -> None:
    (tmp_path / "export.csv").write_text("src,dst\n1,2\n")
    (tmp_path / "export (1).csv").write_text("src,dst\n2,30\n")
    assert answer_or_refusal(lockstep.wcc, tmp_path) == {1: 1, 2: 1, 30: 1}
    (tmp_path / "export (1).csv").write_text("src,dst\n2,3\n")
    demand((found := answer_or_refusal(lockstep.wcc, tmp_path)) == {1: 1, 2: 1, 3: 1}, found)


@known("a-chown-fails-a-job-that-starts-over")
def test_a_job_that_has_loaded_its_tables_starts_over_after_a_chown_that_changes_nothing(site: Site) -> None:
    def restarted(earlier: int) -> Any:
        def has_restarted(job: Any) -> bool:
            return bool(job["state"] == "failed" or job["state"] == "running" and job["attempt"] > earlier)

        wait_until(lambda: has_restarted(status("ranks")))
        return status("ranks")

    os.mkdir("initial")
    files = [Path(f"initial/{nth}.csv") for nth in range(8200)]
    for nth, file in enumerate(files):
        file.write_text(f"id,value\n{nth},1\n")
    Path("edges.csv").write_text("src,dst\n1,2\n")
    site.lead()
    worker = site.work()
    submit("pagerank --input edges.csv --initial initial --iterations 1000000000 --checkpoint-every 0")
    job = restarted(0)
    for touched in [], files:
        assert job["state"] == "running", job
        for file in touched:
            os.chown(file, os.getuid(), -1)
        worker.kill()
        worker = site.work(f"after-{len(touched)}")
        job = restarted(job["attempt"])
    demand(job["state"] == "running", job["reason"])


@known("labels-on-prepared-strings-pass-the-memory-limit")
def test_a_prepared_graph_of_strings_takes_labels_within_the_memory_limit(temporary: Path) -> None:
    def peak_bytes(edges: str) -> int:
        attempt(
            f"lockstep run wcc --ids string --input {edges} --initial labels.csv --output {edges}-out "
            f"--workers 1 --threads 2 --memory 128MiB --report {edges}.json"
        )
        return int(json.loads(Path(f"{edges}.json").read_text())["workers"][0]["peak_memory_bytes"])

    Path("pairs.csv").write_text("src,dst\n" + "".join(f"v{it:0100},w{it:0100}\n" for it in range(1_000_000)))
    Path("labels.csv").write_text("id,value\na,a\n")
    do("lockstep prepare --ids string --input pairs.csv --output prepared --workers 1 --threads 2")
    assert peak_bytes("pairs.csv") <= 128 << 20
    demand((peak := peak_bytes("prepared")) <= 128 << 20, peak)
