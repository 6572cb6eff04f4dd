"""The Python of both ways: one batch of PageRank's calls, as bytes in and bytes out."""

import marshal
import runpy
import sys
from typing import Any

from lockstep.calls import Runner

program = runpy.run_path("examples/pagerank.py")["pagerank"]


def answerer() -> Any:
    runner = Runner(program, program.take({}), has_string_ids=False)
    return lambda request: marshal.dumps(runner.compute(3, 10**6, [], marshal.loads(request)), 2)


if __name__ == "__main__":
    answer, requests, replies = answerer(), sys.stdin.buffer, sys.stdout.buffer
    while length := requests.read(8):
        reply = answer(requests.read(int.from_bytes(length, "little")))
        replies.write(len(reply).to_bytes(8, "little") + reply)
        replies.flush()
