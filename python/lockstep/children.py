"""Child processes that take the end of their standard input as a signal.

Only this process holds their pipes. A process that is forked from it, as those of a pool are, would otherwise
keep them open for as long as it lives.
"""

import os
import subprocess
import threading
import weakref
from typing import Any

_started = weakref.WeakSet["subprocess.Popen[Any]"]()
# No fork happens while pipes exist that `_started` does not know yet.
_starting = threading.RLock()


def start(words: list[str], **options: Any) -> "subprocess.Popen[Any]":
    """The child has a session of its own, and pipes for its standard input and error."""
    pipe = subprocess.PIPE
    with _starting:
        process = subprocess.Popen(words, stdin=pipe, stderr=pipe, start_new_session=True, **options)
        _started.add(process)
    return process


def _let_go_of_pipes() -> None:
    """The descriptors stay open on the null device, since their file objects will still close them."""
    _starting.release()
    with open(os.devnull, "r+b") as null:
        for process in _started:
            for pipe in process.stdin, process.stdout, process.stderr:
                if pipe and not pipe.closed:
                    os.dup2(null.fileno(), pipe.fileno(), inheritable=False)


os.register_at_fork(
    before=_starting.acquire, after_in_parent=_starting.release, after_in_child=_let_go_of_pipes
)
