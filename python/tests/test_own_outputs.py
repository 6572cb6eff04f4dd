"""A job's output means the same to the next job, whether it is Parquet or text."""

import json
from pathlib import Path
from typing import Any, NamedTuple

import pytest
from sites import attempt, do

import lockstep

SMALL = "--workers 1 --threads 1"
FIRST_JOBS = {"routes": "sssp --pairs trips.csv", "distances": "sssp --source {}", "labels": "wcc"}
# The second job, and whether it has one reading.
USES = [
    ("sssp --input roads.csv --pairs routes", False),
    ("sssp --input roads.csv --pairs routes --pair-columns source,id", True),
    ("sssp --input roads.csv --pairs routes --pair-columns id,value", False),
    ("wcc --input roads.csv --initial distances", False),
    ("wcc --input roads.csv --initial labels", True),
    ("wcc --input labels", False),
    ("wcc --input labels --columns id,value", True),
    ("sssp --input routes --columns source,id,value --seeds routes --seed-columns source", True),
    ("wcc --input roads.csv --without routes", True),
]


def rows_of(folder: str) -> list[str]:
    return sorted(line for part in Path(folder).glob("part-*") for line in part.read_text().splitlines())


@pytest.mark.parametrize(("spelt", "ids", "text"), [("{}", "", "tsv"), ("v{}", "--ids string", "csv")])
def test_text_is_read_or_refused_as_parquet_is(temporary: Path, spelt: str, ids: str, text: str) -> None:
    name = spelt.format
    roads = "".join(f"{name(stop)},{name(stop + 1)},2\n" for stop in range(1, 20) if stop != 15)
    Path("roads.csv").write_text("source,target,weight\n" + roads)
    Path("trips.csv").write_text(f"source,target\n{name(1)},{name(4)}\n{name(7)},{name(9)}\n")
    answers = {}
    for form in "parquet", text:
        for output, job in FIRST_JOBS.items():
            job = f"{job.format(name(1))} --input roads.csv {ids} {SMALL}"
            do(f"lockstep run {job} --output {output}.{form} --output-format {form}")
        for nth, (job, is_read) in enumerate(USES):
            words = " ".join(f"{it}.{form}" if it in FIRST_JOBS else it for it in job.split())
            options = f"{ids if 'roads' in job else ''} {SMALL} --output {nth}.{form} --output-format tsv"
            outcome = attempt(f"lockstep run {words} {options}")
            assert (outcome.returncode == 0) == is_read, (words, outcome.stderr)
            assert is_read or "-columns" in outcome.stderr
            assert answers.setdefault(job, rows_of(f"{nth}.{form}")) == rows_of(f"{nth}.{form}"), words
    assert answers[USES[1][0]] == [row.replace(",", "\t") for row in rows_of(f"routes.{text}")]


@pytest.mark.parametrize("form", ["parquet", "tsv"])
def test_strings_of_digits_stay_strings_in_one_output_or_two(temporary: Path, form: str) -> None:
    Path("edges.csv").write_text("src,dst\n007,8\n7,9\n")
    for day in "mon", "tue":
        do(f"lockstep run wcc --input edges.csv --ids string --output {day} --output-format {form} {SMALL}")
    for nth, inputs in enumerate(["mon", "mon --input tue"]):
        job = f"wcc --input {inputs} --columns id,value --output {nth}"
        do(f"lockstep run {job} --output-format tsv {SMALL}")
        assert rows_of(str(nth)) == ["007\t007", "7\t7", "8\t007", "9\t7"]
        do(f"lockstep verify {job}")


def test_an_output_in_text_needs_its_columns_chosen_beside_any_other_files(temporary: Path) -> None:
    Path("edges.tsv").write_text("5\t7\n7\t9\n")
    for output, job in {"mon": "kcore", "tue": "kcore", "ranks": "pagerank"}.items():
        do(f"lockstep run {job} --input edges.tsv --output {output} --output-format tsv {SMALL}")
    for other in "tue", "ranks", "edges.tsv":
        outcome = attempt(f"lockstep run wcc --input mon --input {other} --output no-{other} {SMALL}")
        assert outcome.returncode == 1 and "pass --columns" in outcome.stderr, outcome.stderr
    job = "wcc --input mon --input edges.tsv --columns 1,2 --output both --output-format tsv"
    do(f"lockstep run {job} {SMALL}")
    assert rows_of("both") == ["1\t1", "5\t1", "7\t1", "9\t1"]


def test_text_with_a_line_break_in_a_cell_is_refused_with_its_cause(temporary: Path) -> None:
    lockstep.wcc([("a\nb", "c")], output="labels", workers=1)
    do(f"lockstep run wcc --input labels --columns id,value --output text --output-format tsv {SMALL}")
    job = f"lockstep run wcc --input labels --columns id,value --within text --output out {SMALL}"
    assert "write that output as Parquet" in attempt(f"{job} --report report.json").stderr
    assert json.loads(Path("report.json").read_text())["state"] == "failed"


class Warmth(NamedTuple):
    heat: float
    score: float


class Roles(NamedTuple):
    hub: float
    authority: float


@pytest.mark.parametrize("kind", [Warmth, Roles])
def test_a_result_is_read_as_its_files_are(cluster: lockstep.Connection, kind: Any) -> None:
    @lockstep.program
    def warm(vertex: lockstep.Vertex[kind, int], messages):
        vertex.value = kind(1.0 + (0.0 if vertex.initial is None else vertex.initial), 100.0)
        vertex.vote_to_halt()

    first = cluster.run(warm, [(1, 2)], compile="never")
    for initial in first, first.url:
        if kind is Roles:
            assert cluster.run(warm, [(1, 2)], initial=initial, compile="never").to_dict()[1]["hub"] == 2
            continue
        with pytest.raises(lockstep.JobError, match='"heat", its first value, or "score"'):
            cluster.run(warm, [(1, 2)], initial=initial, compile="never")
