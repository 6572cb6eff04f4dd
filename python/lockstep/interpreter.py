"""The process in which a worker's thread has a program interpreted.

crates/native/src/interpreted/process.rs starts it, and says how requests and replies travel.
"""

import io
import json
import logging
import marshal
import mmap
import os
import signal
import sys
import time
import traceback
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from . import shipping
from .calls import Aggregate, Call, Runner
from .datatypes import MARSHAL_VERSION, FixedArray, Kept, Plain, first_plain
from .description import arguments_of, describe
from .errors import UsageError
from .layout import ID_WORDS, ids_of_graph
from .source import Place
from .surroundings import DEPENDS_ON_WORKERS

INTERFACE = "4"
REPLY_BYTES = 1 << 20
"""A batch ends once its actions have this many bytes, and the engine sends the rest of its calls again."""
MOST_UNWRITTEN_ACTIONS = 1 << 14
"""Actions that hold only numbers are written so many at a time, which is quicker than those of each call."""
LIST_HEAD_BYTES = len(marshal.dumps([], MARSHAL_VERSION))
INSPECTION_SHARE = 1 / 32
"""Looking for changed constants takes at most this share of the time."""
MOST_ERROR_CHARACTERS = 4000
MOST_FRAMES = 12


class Interpreter:
    """Its methods are the verbs of the requests."""

    shipment: shipping.Shipment
    runner: Runner

    def __init__(self, cursor: memoryview) -> None:
        """The engine sets the second word of the `cursor` to end a batch."""
        self.cursor, self.ids = cursor, ExitStack()
        self.fingerprints: list[tuple[str, bytes]] | None = None
        self.next_inspection = 0.0
        self.ended_superstep: int | None = None
        """This is set during a master step."""

    def load(self, code: bytes) -> str:
        self.shipment = shipping.receive(code)
        return json.dumps(describe(self.shipment))

    def configure(self, options: tuple[Any, ...]) -> tuple[Plain, list[Plain]]:
        """Gives what a value starts as, and the aggregators' identities."""
        (name_of_ids, given), program = options, self.shipment.program
        self.inspect()
        self.ids.close()
        self.ids.enter_context(ids_of_graph(ID_WORDS[name_of_ids]))
        self.runner = runner = Runner(program, arguments_of(self.shipment, given))
        runner.cursor, self.fingerprints = self.cursor, None
        runner.check()
        return first_plain(program.value_type), [fold.datatype.pack(fold.identity) for fold in runner.folds]

    def compute(
        self, superstep: int, vertex_count: int, aggregated: Aggregate, calls: list[Call]
    ) -> tuple[Aggregate, int, bytearray]:
        """Gives the aggregate of the first so many calls, their number, and the data of their actions."""
        runner, cursor, written, count = self.runner, self.cursor, bytearray(), len(calls)
        types = [*runner.program.value_type.walk(), *runner.program.message_type.walk()]
        most_unwritten = (
            0 if any(isinstance(it, Kept | FixedArray) for it in types) else MOST_UNWRITTEN_ACTIONS
        )

        def write(actions: list[Plain]) -> None:
            written.extend(memoryview(marshal.dumps(actions, MARSHAL_VERSION))[LIST_HEAD_BYTES:])
            actions.clear()

        def until_ended() -> Iterator[Call]:
            nonlocal count
            actions = runner.actions
            for call in calls:
                yield call
                if len(actions) > most_unwritten or cursor[1]:
                    write(actions)
                    if len(written) >= REPLY_BYTES or cursor[1]:
                        count = cursor[0] + 1
                        return

        actions, aggregate = self._watched(
            runner.compute, (superstep, vertex_count, aggregated, until_ended())
        )
        write(actions)
        return aggregate, count, written

    def master(self, *arguments: Any) -> Any:
        self.ended_superstep = arguments[0]
        try:
            return self._watched(self.runner.master, arguments)
        finally:
            self.ended_superstep = None

    def merge(self, *arguments: Any) -> Any:
        return self._watched(self.runner.merge, arguments)

    def expand(self, *arguments: Any) -> Any:
        return self._watched(self.runner.expand, arguments)

    def carry(self, *arguments: Any) -> Any:
        return self.runner.carry(*arguments)

    def inspect(self) -> None:
        if self.fingerprints is None:
            return
        start = time.process_time()
        for (name, earlier), (_, now) in zip(
            self.fingerprints, self.runner.surroundings.fingerprints(), strict=True
        ):
            if now != earlier:
                raise UsageError(
                    f"it has changed {name}, which is from outside the call; {DEPENDS_ON_WORKERS}. "
                    "If the object only keeps a cache, make it in a function under `functools.cache`"
                )
        self.next_inspection = start + (time.process_time() - start) / INSPECTION_SHARE

    def _watched(self, call: Any, arguments: tuple[Any, ...]) -> Any:
        if self.fingerprints is None:
            self.fingerprints = self.runner.surroundings.fingerprints()
        outcome = call(*arguments)
        if time.process_time() >= self.next_inspection:
            self.inspect()
        return outcome


class Printer(io.TextIOBase):
    """Writes each line at once, and begins it with the call that has printed it."""

    def __init__(self, interpreter: Interpreter) -> None:
        self._interpreter, self._line = interpreter, ""

    def write(self, text: str) -> int:
        *lines, self._line = (self._line + text).split("\n")
        for line in lines:
            os.write(self.fileno(), f"{self._place()}{line}\n".encode(errors="replace"))
        return len(text)

    def end_line(self) -> None:
        if self._line:
            self.write("\n")

    def fileno(self) -> int:
        return 2

    def _place(self) -> str:
        if self._interpreter.ended_superstep is not None:
            # Every worker runs the master step, and the leader knows its lines by this beginning.
            return f"master step {self._interpreter.ended_superstep}: "
        if self._interpreter.cursor[0] < 0:
            return ""
        vertex = self._interpreter.runner.vertex
        return f"superstep {vertex.superstep}, vertex {vertex.id!r}: "


def told(error: BaseException) -> str:
    """Gives the exception and its place, and then its traceback without Lockstep's own frames."""
    package = str(Path(__file__).parent)
    frames = [it for it in traceback.extract_tb(error.__traceback__) if not it.filename.startswith(package)]
    if isinstance(error, UsageError) and not frames:
        return str(error)
    text = "".join(traceback.format_exception_only(error)).strip()[: MOST_ERROR_CHARACTERS // 2]
    if frames:
        text += (
            f" ({Place(frames[-1].filename, frames[-1].lineno or 1)})\nTraceback (most recent call last):\n"
        )
        text += "".join(traceback.format_list(frames[-MOST_FRAMES:]))
    return text[:MOST_ERROR_CHARACTERS].rstrip()


def answer(interpreter: Interpreter, request: bytes) -> tuple[bytes, bytes]:
    """Nothing of the request outlives this, so an idle interpreter holds no batch."""
    interpreter.cursor[0] = -1
    try:
        verb, *arguments = marshal.loads(request)
        del request
        return marshal.dumps(getattr(interpreter, verb)(*arguments), MARSHAL_VERSION), b"\0"
    except BaseException as error:
        return told(error).encode(errors="replace"), b"\1"


def serve(interface: str) -> None:
    if interface != INTERFACE:
        sys.exit("its lockstep-graph has another version than the `lockstep` command; install the same")
    # The worker decides what Ctrl-C means.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    interpreter = Interpreter(memoryview(mmap.mmap(1, 16)).cast("q"))
    with open(os.dup(0), "rb") as requests, open(os.dup(0), "wb") as replies, open(os.devnull) as nothing:
        os.dup2(nothing.fileno(), 0)
        os.dup2(2, 1)
        printer: Any = Printer(interpreter)
        sys.stdout = sys.stderr = printer
        logging.basicConfig(level=logging.INFO)
        while length := requests.read(8):
            reply = answer(interpreter, requests.read(int.from_bytes(length, "little")))
            printer.end_line()
            replies.writelines([sum(map(len, reply)).to_bytes(8, "little"), *reply])
            replies.flush()
