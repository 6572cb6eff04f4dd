"""A worker runs the submitter's program, or says what differs."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from lockstep import UsageError, Vertex, building, program, shipping

pytestmark = pytest.mark.interpreted
RUN = """
import sys, lockstep
@lockstep.program
def work(vertex: lockstep.Vertex[str, int], messages):
    vertex.value = repr(value(vertex.id))
    vertex.vote_to_halt()
if __name__ == "__main__":
    found = lockstep.connect(sys.argv[1]).run(work, [(1, 2)]).to_dict()
    assert found == {it: repr(value(it)) for it in (1, 2)}, found
"""
SCORE = "def score(n):\n    return 3 * n\n"
RULES = """
RULES = []
class Listing(type):
    def __init__(kind, name, bases, members, **more):
        RULES.append(members["__qualname__"])
class Rule(metaclass=Listing):
    def __init_subclass__(kind, weight):
        RULES.append((kind, weight))
class Small(Rule, weight=1): pass
class Even(Rule, weight=2): pass
class Large(Rule, weight=3): pass
def value(n):
    return Large.__name__, RULES, Rule.__subclasses__()
"""
ENUMS = """
import enum
class Mode(enum.Enum):
    CAR = "car", 50
    AUTO = "car", 50
    def __init__(self, word, speed):
        self.speed = speed
class Right(enum.Flag):
    READ, WRITE, BOTH = 1, 2, 3
MODES = {Mode.CAR}
def value(n):
    return Mode["AUTO"].speed, [*Mode.__members__], Mode.CAR in MODES, Right.BOTH, Right.READ | Right.WRITE
"""
SETTINGS = """
import decimal, numpy, sys
decimal.getcontext().prec = 3
numpy.seterr(over="raise")
sys.setrecursionlimit(4321)
def value(n):
    return decimal.Decimal(n) / 3, numpy.geterr(), sys.getrecursionlimit(), "abc"[:2]
"""
CELL = """
import dataclasses, typing
{head}
    row: int
    def is_wall(self):
        return self in WALLS or self == ORIGIN
WALLS, ORIGIN = {{Cell(1), Cell(3)}}, Cell(0)
def value(n):
    return int(Cell(n).is_wall())
"""
CELLS = {
    "a dataclass": "@dataclasses.dataclass(frozen=True)\nclass Cell:",
    "a dataclass with slots": "@dataclasses.dataclass(frozen=True, slots=True)\nclass Cell:",
    "a named tuple": "class Cell(typing.NamedTuple):",
}
ROAD = """
import dataclasses, enum
class Road(str, enum.Enum):
    def __new__(cls, code, label):
        member = str.__new__(cls, label)
        member._value_ = code
        return member
    STREET = 1, "street"
@dataclasses.dataclass(frozen=True)
class Size:
    lanes: int = 1
class Width(Size, enum.Enum):
    WIDE = 4
    NARROW = 2
TOLLS = {Width.WIDE: 4, Width.NARROW: 0}
class Pair(tuple, enum.Enum):
    LOW = 1, 2
def value(n):
    return n + (Road.STREET == "street") + 2 * Road.STREET.value + TOLLS[Width.WIDE] * 4 + 32 * Pair.LOW[1]
"""
ZONES = """
import dataclasses
class Keyed:
    def key(self):
        return ()
    def __hash__(self):
        return hash(self.key())
    def __eq__(self, other):
        return self.key() == other.key()
class Cell(Keyed):
    def __init__(self, row):
        self.row = row
    def key(self):
        return (self.row,)
    def is_wall(self):
        return self in WALLS
@dataclasses.dataclass(unsafe_hash=True)
class Zone:
    name: str = ""
    fares: dict = dataclasses.field(default_factory=dict, compare=False)
WALLS, NORTH, SOUTH = {Cell(1), Cell(2)}, Zone("north"), Zone("south")
NORTH.fares[SOUTH], SOUTH.fares[NORTH] = 2, 4
def value(n):
    return Cell(n).is_wall() + NORTH.fares.get(SOUTH, 0) + SOUTH.fares.get(NORTH, 0)
"""
FAR = """
import dataclasses, math
UNSET = float("nan")
@dataclasses.dataclass
class State:
    distance: float = math.inf
    width: float = UNSET
def value(n):
    return n + (State().distance is math.inf) + 2 * (State().width is UNSET)
"""
SCRIPTS = {
    **{f"{it} whose method names its instances": {"main.py": CELL.format(head=CELLS[it])} for it in CELLS},
    "enums that construct their members": {"main.py": ROAD},
    "keys that are hashed before they are whole": {"main.py": ZONES},
    "defaults that are tested by is": {"main.py": FAR},
    "an import within a function": {
        "main.py": "def value(n):\n    import scoring\n    return scoring.score(n)\n",
        "scoring.py": SCORE,
    },
    "a relative import": {
        "main.py": "from mine.rules import value\n",
        "mine/__init__.py": "",
        "mine/rules.py": "def value(n):\n    from . import scoring\n    return scoring.score(n)\n",
        "mine/scoring.py": SCORE,
    },
    "a folder without __init__": {
        "main.py": "def value(n):\n    import mine.deep.scoring\n    return mine.deep.scoring.score(n)\n",
        "mine/deep/scoring.py": SCORE,
    },
    "import_module": {
        "main.py": "import importlib\ndef value(n):\n"
        "    return importlib.import_module('scoring').score(n)\n",
        "scoring.py": SCORE,
    },
    "a cycle, and what cannot be pickled": {
        "main.py": "import scoring\nscoring.FACTOR = 5\ndef value(n):\n"
        "    return scoring.score(n), scoring.FACTOR\n",
        "scoring.py": f"import report, threading\nlock, FACTOR = threading.Lock(), 1\n{SCORE}",
        "report.py": "import scoring\n",
    },
    "a submodule in a generator": {
        "main.py": "import xml.dom.minidom\ndef value(n):\n"
        "    return [*(xml.dom.minidom.parseString(it).firstChild.tagName for it in ['<a/>'])]\n"
    },
    "hooks and subclasses": {"main.py": RULES},
    "singledispatch": {
        "main.py": "import functools\n@functools.singledispatch\ndef value(n):\n    return 'other'\n"
        "@value.register\ndef _(n: int):\n    return n, value('')\n"
    },
    "enums": {"main.py": ENUMS},
    "settings": {"main.py": SETTINGS},
    "a set that its item leads to": {
        "main.py": "class Node:\n    pass\nNODES = {node := Node()}\nnode.all = NODES\n"
        "def value(n):\n    return [it.all is NODES for it in NODES]\n"
    },
    "hashes of numbers, and of keys": {
        "main.py": "class Key(str):\n    def __hash__(self):\n        return hash(self.lower())\n"
        "KEYS = {Key('a'): 1}\ndef value(n):\n    return hash((n, 0.5)), KEYS[Key('a')]\n"
    },
}


def write(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text + RUN * (name == "main.py"))


def python(folder, *words, **environment):
    environment = {"PYTHONHASHSEED": "1"} | environment
    words = [sys.executable, *map(str, words)]
    return subprocess.run(words, cwd=folder, env=os.environ | environment, capture_output=True, text=True)


@pytest.mark.parametrize("name", SCRIPTS)
def test_the_workers_give_what_the_script_itself_does(name, store, tmp_path):
    write(tmp_path, SCRIPTS[name])
    done = python(tmp_path, "main.py", store)
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize(
    ("main", "said"),
    [
        (
            "import scoring\ndef value(n):\n    return scoring.lock\n",
            "scoring.lock has not come to the workers",
        ),
        ("SPAM = {hash('pills')}\ndef value(n):\n    return hash('pills') in SPAM\n", "that made `SPAM`"),
        (
            "BONUS = 1\ndef value(n):\n    return globals().get('BONUS', 0)\n",
            "only the globals that a function names",
        ),
    ],
)
def test_what_cannot_travel_is_named_when_it_is_used(main, said, store, tmp_path):
    write(tmp_path, {"main.py": main, "scoring.py": "import threading\nlock = threading.Lock()\n"})
    assert said in python(tmp_path, "main.py", store).stderr


def test_a_worker_imports_no_old_copy_of_an_own_module(tmp_path):
    files = {"old/scoring.py": "def score(n):\n    return 0\n", "edges.tsv": "1\t2\n"}
    write(tmp_path, SCRIPTS["an import within a function"] | files)
    environment = os.environ | {"PYTHONPATH": f"{os.environ['PYTHONPATH']}:{tmp_path}/old"}

    def run(output):
        words = f"lockstep run main.py --input edges.tsv --output {output} --output-format tsv --workers 1"
        return subprocess.run(words.split(), cwd=tmp_path, env=environment, capture_output=True, text=True)

    assert run("out").returncode == 0
    assert {line for it in tmp_path.glob("out/part-*") for line in it.read_text().splitlines()} == {
        "1\t3",
        "2\t6",
    }
    write(tmp_path, {"main.py": "def value(n):\n    return __import__('SCORING'.lower()).score(n)\n"})
    assert "scoring is not installed, and has not come with the program" in run("other").stderr


def test_a_logger_has_the_level_that_the_script_gave_it(store, tmp_path):
    main = (
        "import logging\nloud, quiet = map(logging.getLogger, 'ab')\nloud.setLevel(10)\nquiet.setLevel(40)\n"
    )
    write(tmp_path, {"main.py": main + "def value(n):\n    loud.debug('heard')\n    quiet.info('unheard')\n"})
    lines = sorted(python(tmp_path, "main.py", store).stdout.splitlines())
    assert lines == [f"superstep 0, vertex {it}: DEBUG:a:heard" for it in (1, 2)]


def test_a_worker_says_which_version_it_has_of_a_package():
    import networkx

    @program
    def using(v: Vertex[int, int], messages):
        v.value = len(networkx.Graph())

    needs = json.loads(shipping.ship(using, {}, "").split(b"\n")[2])
    assert needs["versions"]["networkx"] == networkx.__version__
    shipping.check_needs(needs)
    with pytest.raises(
        UsageError, match=f"it has networkx {networkx.__version__}, and the program comes from 0.1;"
    ):
        shipping.check_needs(needs | {"versions": {"networkx": "0.1"}})
    with pytest.raises(UsageError, match="comes from an older lockstep-graph"):
        shipping.check_needs({"python": needs["python"], "imports": []})


def test_an_unchanged_script_gives_the_same_bytes_in_any_process(tmp_path):
    helper = """
import dataclasses, enum
WORDS = set("a an and at by for in of on the to with".split())
Kind = enum.Enum("Kind", sorted(WORDS))
@dataclasses.dataclass(frozen=True)
class Label:
    page: str = "page"
    def of(self, page="page"):
        return page in {"page", "site", "host", "word"}
SETS = {(it, 1) for it in WORDS}, frozenset(Kind), {*map(Label, WORDS)}, {*map(frozenset, WORDS)}
"""
    main = "import helper\ndef value(n):\n    return helper.Label().of(), helper.WORDS, helper.SETS\n"
    write(tmp_path, {"main.py": main, "helper.py": helper, "sub/empty": ""})
    pickles = set()
    for seed, path in enumerate(["main.py", tmp_path / "main.py", "sub/../main.py"], 1):
        words = "-m", "lockstep.compile", "--compile=never", path, "code"
        done = python(tmp_path, *words, PYTHONHASHSEED=str(seed), PYTHONDONTWRITEBYTECODE="")
        assert done.returncode == 0, done.stderr
        pickles.add((tmp_path / "code").read_bytes())
    assert len(pickles) == 1


def test_a_kept_library_serves_only_while_a_property_gives_the_same(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    file, compilations = tmp_path / "factor", []

    class Settings:
        @property
        def factor(self):
            return float(file.read_text())

    def write_library(_, library, *more, **named):
        compilations.append(library)
        Path(library).write_text(f"library {len(compilations)}")

    settings = Settings()

    @program
    def scale(v: Vertex[float, float], messages):
        v.value = sum(it * settings.factor for it in messages)

    def built(factor):
        file.write_text(str(factor))
        return building.build(scale, "always", {})

    monkeypatch.setattr(building, "write_library", write_library)
    assert [built(2), built(3), built(2)] == [b"library 1", b"library 2", b"library 1"]
