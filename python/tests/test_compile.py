"""The compiler's command: what it refuses and how it says so, and that its output repeats."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from lockstep import CompileError
from lockstep.compile.__main__ import load

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
HEAD = """\
import random
from lockstep import *

def forever(n):
    return forever(n)

def halve(n):
    return n.half

@program()
def mistaken(vertex: Vertex[VertexId, float], messages):
    n = vertex.out_degree
"""


def command(file, library, **environment):
    words = [sys.executable, "-m", "lockstep.compile", file, library]
    return subprocess.Popen(words, stderr=subprocess.PIPE, text=True, env=os.environ | environment)


@pytest.mark.parametrize(
    ("statement", "line", "reason"),
    [
        ("vertex.value = vertex.id / 2", 13, "expected VertexId, found float"),
        ("vertex.value = min(messages)", 13, "expected VertexId, found float"),
        ("vertex.send_to_neighbors(1.0)", 13, "vertex has no method send_to_neighbors"),
        ("vertex.vote_to_halt", 13, "vote_to_halt is a method; call it"),
        ("vertex.send(1)", 13, "missing a required argument: 'message'"),
        ("seen = []", 13, "`[]` cannot be compiled"),
        ("n = 'many'", 13, "but not 'many'"),
        ("print(n)", 13, "print works only in run_uncompiled"),
        ("n = random.randint(0, n)", 13, "randint cannot be called"),
        ("n = degre", 13, "name 'degre' is not defined"),
        ("n = len(messages)", 13, "messages are a stream"),
        ("if messages: pass", 13, "neither true nor false"),
        ("import math", 13, "`import` is not for a compiled function"),
        ("n = halve(n)", 8, "int has no attribute half"),
        ("n = forever(n)", 5, "forever calls itself"),
        ("n = (1, 2) if n else 3", 13, "sometimes"),
        ("n = = 1", 13, "invalid syntax"),
    ],
)
def test_what_cannot_be_compiled_is_refused_at_its_line(statement, line, reason, tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", list(sys.path))
    (file := tmp_path / "mistaken.py").write_text(f"{HEAD}    {statement}\n")
    with pytest.raises(CompileError) as refusal:
        load(file).compile(tmp_path / "mistaken.so")
    assert (refusal.value.file, refusal.value.line) == (str(file), line)
    assert reason in refusal.value.reason


def test_the_command_refuses_in_two_lines(tmp_path):
    (file := tmp_path / "mistaken.py").write_text(HEAD.replace("VertexId, float", "str, float"))
    refusing = command(file, tmp_path / "mistaken.so")
    assert refusing.communicate()[1] == (
        f"{file}, line 10: <class 'str'> is not float, int, VertexId, bool or a NamedTuple of those\n"
        "    @program()\n"
    )
    assert refusing.returncode == 2


def test_the_same_source_gives_the_same_bytes_in_any_process_and_folder(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", list(sys.path))
    elsewhere = command(shutil.copy(EXAMPLES / "kcore.py", tmp_path), tmp_path / "a.so", PYTHONHASHSEED="1")
    load(EXAMPLES / "sssp.py").compile(tmp_path / "earlier.so")
    load(EXAMPLES / "kcore.py").compile(tmp_path / "b.so")
    assert elsewhere.communicate()[1] == ""
    assert (tmp_path / "a.so").read_bytes() == (tmp_path / "b.so").read_bytes()
