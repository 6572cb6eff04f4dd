"""Links an object file as a shared library, with the LLD of the `ziglang` package and no C compiler."""

import ctypes
import os
import subprocess
import tempfile
from importlib import resources
from pathlib import Path

from ..errors import UsageError

OPTIONS = "-shared --strip-all --eh-frame-hdr --as-needed -z defs"
"""A panic unwinds through the library by its frame table. An undefined symbol fails here, not on a worker."""

RUNTIME = "libm.so.6", "libc.so.6", "libgcc_s.so.1"
"""The `lockstep` command needs the same libraries, so every worker has them."""


class _LinkMap(ctypes.Structure):
    """The start of `struct link_map` in <link.h>, to which a handle from `dlopen` points."""

    _fields_ = ("address", ctypes.c_void_p), ("path", ctypes.c_char_p)


NOT_FOR_STRINGS = b"\0lockstep: not for string ids\0"
"""This follows a library that is only for numbers. `building` says what comes after it."""


def link(code: bytes, library: str | os.PathLike[str]) -> None:
    runtime = [os.fsdecode(_LinkMap.from_address(ctypes.CDLL(name)._handle).path) for name in RUNTIME]
    with tempfile.TemporaryDirectory() as folder:
        (file := Path(folder, "program.o")).write_bytes(code)
        linker = [str(resources.files("ziglang") / "zig"), "ld.lld", *OPTIONS.split()]
        linked = subprocess.run([*linker, "-o", library, file, *runtime], capture_output=True, text=True)
    if linked.returncode:
        raise UsageError(f"the program could not be linked: {linked.stderr.strip()}")
