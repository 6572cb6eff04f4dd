"""A program in Python runs on string ids unchanged."""

import subprocess
from pathlib import Path

import pyarrow.parquet

PROGRAM = """
from lockstep import Messages, Vertex, VertexId, program

@program()
def reach(vertex: Vertex[VertexId, VertexId], messages: Messages[VertexId], {origin}: VertexId):
    if vertex.superstep == 0:
        vertex.value = vertex.id
        if vertex.id == {origin}:
            vertex.send_to_neighbours(vertex.id)
    for sender in messages:
        vertex.value = sender
    vertex.vote_to_halt()
"""


def run(origin, *options):
    Path("reach.py").write_text(PROGRAM.format(origin=origin))
    Path("edges.tsv").write_text("src\tdst\na\tb,c\nb,c\té\n", encoding="utf-8")
    words = "lockstep run reach.py --ids string --input edges.tsv --output out --workers 2 --threads 1"
    return subprocess.run([*words.split(), *options], capture_output=True, text=True, check=False)


def test_a_source_is_given_and_vertex_ids_are_written_as_strings(temporary):
    outcome = run("source", "--source", "b,c")
    assert outcome.returncode == 0, outcome.stderr
    rows = pyarrow.parquet.read_table("out").to_pylist()
    assert {row["id"]: row["value"] for row in rows} == {"a": "a", "b,c": "b,c", "é": "b,c"}


def test_no_other_parameter_is_taken_for_the_number_of_a_string(temporary):
    outcome = run("iterations", "--iterations", "1")
    assert outcome.returncode == 1 and "by number" in outcome.stderr
