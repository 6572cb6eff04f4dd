"""The compiler's command: what it refuses and how it says so, and that its output repeats."""

import ast
import ctypes
import importlib
import linecache
import os
import shutil
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

import pytest

import lockstep
from lockstep import CompileError, Sum, Vertex, program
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
        ("seen = [1][:1]", 13, "`:1` cannot be compiled"),
        ("n = 'many'", 13, "but not 'many'"),
        ("print(n)", 13, "print works only in the interpreter"),
        ("n = random.randint(0, n)", 13, "randint cannot be called"),
        ("n = degre", 13, "name 'degre' is not defined"),
        ("n = len(messages)", 13, "messages are a stream"),
        ("if messages: pass", 13, "neither true nor false"),
        ("import math", 13, "`import` is not for a compiled function"),
        ("n = halve(n)", 8, "int has no attribute half"),
        ("n = forever(n)", 5, "forever calls itself"),
        ("n = (1, 2) if n else 3", 13, "sometimes"),
        ("halve(vertex).value += 1", 13, "a call cannot be a part of what is updated"),
        ("n = sum([halve(vertex) for _ in (1, 2)], start=vertex.value)", 13, "assign `vertex.value`"),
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
        f"{file}, line 10: str is not float, int, VertexId, bool, an Array or a NamedTuple of "
        "those, or a list of numbers, by itself or as the last field\n    @program()\n"
    )
    assert refusing.returncode == 2


def test_the_same_source_gives_the_same_bytes_in_any_process_and_folder(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", list(sys.path))
    elsewhere = command(shutil.copy(EXAMPLES / "kcore.py", tmp_path), tmp_path / "a.so", PYTHONHASHSEED="1")
    load(EXAMPLES / "sssp.py").compile(tmp_path / "earlier.so")
    load(EXAMPLES / "kcore.py").compile(tmp_path / "b.so")
    assert elsewhere.communicate()[1] == ""
    assert (tmp_path / "a.so").read_bytes() == (tmp_path / "b.so").read_bytes()


WORTH = """\
import math
from lockstep import Vertex, program

def worth(message):
    return math.floor({})

@program(priority=lambda message: worth(message), combiner=min)
def edited(vertex: Vertex[int, int], messages):
    vertex.vote_to_halt()
"""


def compiled_priority(program, library):
    program.compile(library)
    priority = ctypes.c_double()
    ctypes.CDLL(str(library)).lockstep_priority(None, ctypes.byref(ctypes.c_int64()), ctypes.byref(priority))
    return priority.value


def test_what_is_compiled_is_the_function_and_not_what_its_file_says_or_said(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    file = tmp_path / "edited_module.py"
    file.write_text(WORTH.format(1))
    module = importlib.import_module(file.stem)
    file.write_text(WORTH.format(20))
    with pytest.raises(CompileError, match="worth is not what this file now says"):
        module.edited.compile(tmp_path / "never.so")
    assert compiled_priority(importlib.reload(module).edited, tmp_path / "20.so") == 20
    file.write_text(WORTH.format(300))
    assert compiled_priority(module.edited, tmp_path / "still-20.so") == 20
    assert compiled_priority(importlib.reload(module).edited, tmp_path / "300.so") == 300


def test_a_function_in_a_timed_cell_is_compiled(tmp_path):
    """IPython compiles such a cell under a name that has no source, and keeps it only in its history."""
    header = (
        "from lockstep import Vertex, program\n@program()\ndef timed(vertex: Vertex[int, int], messages):\n"
    )
    cells = [f"%%time\n{header}    vertex.value = {value}\n" for value in ("1", "0.5")]
    shell = SimpleNamespace(history_manager=SimpleNamespace(input_hist_raw=cells), transform_cell=str)
    names = {"get_ipython": lambda: shell}
    exec(compile(cells[0].removeprefix("%%time\n"), "<timed exec>", "exec"), names)
    names["timed"].compile(tmp_path / "timed.so")
    del cells[0]
    with pytest.raises(CompileError, match="cannot be found"):
        names["timed"].compile(tmp_path / "timed.so")


def test_a_function_of_a_notebook_is_compiled(tmp_path, monkeypatch):
    """A notebook keeps a cell's text in `linecache`, and compiles each of its statements alone."""
    text, names = WORTH.format(7), {"__name__": "__main__"}
    monkeypatch.setitem(linecache.cache, "<cell>", (len(text), None, text.splitlines(True), "<cell>"))
    for statement in ast.parse(text).body:
        exec(compile(ast.Module([statement], []), "<cell>", "exec"), names)
    assert compiled_priority(names["edited"], tmp_path / "cell.so") == 7


def test_a_lambda_is_told_from_the_others_on_its_line(tmp_path):
    makers = [lambda n: lambda message: n + 1, lambda n: lambda message: n + 2]

    @program(priority=makers[1](10), combiner=min)
    def chosen(vertex: Vertex[int, int], messages):
        vertex.vote_to_halt()

    assert compiled_priority(chosen, tmp_path / "chosen.so") == 12


def test_a_value_with_a_field_named_id_is_refused():
    class Best(NamedTuple):
        id: int
        score: float

    with pytest.raises(CompileError, match="rename that field"):

        @program()
        def best(vertex: Vertex[Best, int], messages): ...


def test_a_subclass_of_a_record_has_only_the_fields_of_that_record(tmp_path):
    class Best(NamedTuple):
        score: float

    class Limited(Best):
        limit: float = 9.0

    @program()
    def best(vertex: Vertex[Limited, int], messages):
        vertex.value = Limited(0.5)
        vertex.vote_to_halt()

    best.compile(tmp_path / "best.so")
    assert best.run_uncompiled([(1, 1)]) == {1: (0.5,)}


def test_a_combiner_that_merges_in_its_own_way_is_refused(tmp_path):
    class Capped(Sum):
        def merge(self, earlier, later):
            return min(earlier + later, 10)

    @program(combiner=Capped(int))
    def capped(vertex: Vertex[int, int], messages):
        vertex.vote_to_halt()

    with pytest.raises(CompileError, match="its own merge"):
        capped.compile(tmp_path / "capped.so")


def test_no_file_of_the_working_folder_is_run(temporary):
    for name in "argparse", "numpy", "numba", "lockstep":
        Path(f"{name}.py").write_text("open('ran', 'w').close()")
    assert lockstep.run(EXAMPLES / "wcc.py", [(1, 2)], workers=1).to_dict() == {1: 1, 2: 1}
    assert not Path("ran").exists()
