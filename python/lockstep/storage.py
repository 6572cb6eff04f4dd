"""Files in folders and buckets. The command reaches a bucket, so its settings are the only ones."""

import functools
import json
import logging
import os
import shutil
import subprocess
import threading
import time
import warnings
import weakref
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, NamedTuple

import pyarrow as pa

from . import children
from .command import executable
from .errors import Error, UsageError

Location = str | os.PathLike[str]

RENEWAL_SECONDS = 3600.0
"""A cluster's retention spares a client's folder for at least a day after anything was written to it."""


class Version(NamedTuple):
    """What tells a file from another that has taken its place."""

    bytes: int
    tag: str
    """An ETag, or when the file was written."""


class Scratch:
    """A folder that is removed when asked, when nothing refers to it any more, or when Python exits.

    One in a cluster's store has a `name` there, and is renewed so that the retention leaves it until then.
    """

    def __init__(self, url: str, name: str | None = None) -> None:
        self.url = url
        self.name = name or url
        """What a job calls the folder. Each process finds a name in the store through its own `--store`."""
        self._is_removed = False
        self._finalizer = weakref.finalize(self, _remove_folder, url, os.getpid())
        if name:
            _renewed_folders(os.getpid())[url] = self

    def keep(self) -> None:
        """Nothing removes the folder until `release`, as a job that outlives this process may need it."""
        self._finalizer.detach()

    def release(self) -> None:
        self._finalizer.detach()
        self._finalizer = weakref.finalize(self, _remove_folder, self.url, os.getpid())

    def remove(self) -> None:
        self._is_removed = self._is_removed or self._finalizer.alive
        self._finalizer()

    def renew(self) -> None:
        if self._is_removed:
            return
        try:
            if (path := local_path(self.url)) is None or os.path.isdir(path):
                with creating(f"{self.url}/in-use"):
                    pass
        except (OSError, Error) as error:
            logging.getLogger("lockstep").warning(f"warning: cannot renew the folder {self.url}: {error}")
        if self._is_removed:
            _remove_folder(self.url, os.getpid())


@functools.cache
def _renewed_folders(_pid: int) -> "weakref.WeakValueDictionary[str, Scratch]":
    """Starts the thread that renews them. A forked process lacks its parent's, and gets one of its own."""
    folders = weakref.WeakValueDictionary[str, Scratch]()

    def renew_all() -> None:
        for reference in folders.valuerefs():
            if folder := reference():
                folder.renew()

    def renew_for_ever() -> None:
        while True:
            time.sleep(RENEWAL_SECONDS)
            renew_all()

    threading.Thread(target=renew_for_ever, name="lockstep-renewal", daemon=True).start()
    return folders


def absolute_url(location: Location) -> str:
    url = os.fspath(location)
    if not url:
        raise UsageError("a path or URL is empty")
    if "://" not in url:
        return os.path.abspath(os.path.expanduser(url))
    if url.startswith("file://"):
        return url.rstrip("/")
    try:
        return answer_to(["ask", "url", "--", url]).decode().removesuffix("\n")
    except OSError as error:
        raise UsageError(str(error)) from None


def output_url(location: Location) -> str:
    """Gives the real name of an output folder, which stays right if a link to it is pointed elsewhere."""
    url = absolute_url(location)
    if local_path(url) is None:
        return url
    path = os.path.expanduser(os.fspath(location).removeprefix("file://"))
    # A link such as /proc/PID/root leads into another set of mounts, which its text does not name.
    for folder in [Path(path), *Path(path).parents]:
        if folder.exists():
            real = Path(os.path.realpath(folder))
            return os.path.realpath(path) if real.exists() and real.samefile(folder) else url
    return url


def local_path(url: str) -> str | None:
    """Returns the path of an absolute URL, or None if that is in a bucket."""
    path = url.removeprefix("file://")
    return None if "://" in path else path


def versions(url: str) -> dict[str, Version]:
    """Returns the files that lie directly in a folder, by name. A missing folder has none."""
    if (path := local_path(url)) is None:
        files = json.loads(_ask("list", url))
        return {it["path"]: Version(it["bytes"], it["version"]) for it in files if "/" not in it["path"]}
    found = {}
    with suppress(FileNotFoundError):
        for name in os.listdir(path):
            with suppress(FileNotFoundError):
                found[name] = _version(os.stat(f"{path}/{name}"))
    return found


def output_digest(url: str) -> str:
    """Returns what a job's report has under this name, if the folder holds that job's output."""
    return _ask("digest", url).decode().strip()


@contextmanager
def reading(url: str, version: Version) -> Iterator[pa.NativeFile]:
    """Opens that very version of a file, or raises `OSError`. One in a bucket is held in memory."""
    if (path := local_path(url)) is None:
        yield pa.BufferReader(_ask("get", "--", url, str(version.bytes), version.tag))
        return
    with pa.OSFile(path) as file:
        if _version(os.fstat(file.fileno())) != version:
            raise OSError(f"{url} has changed since it was listed")
        yield file


@contextmanager
def creating(url: str) -> Iterator[IO[bytes]]:
    """Opens a new file to write, and makes its folder. It raises `OSError` unless all is written.

    Whatever the umask, other users can write to neither, since a cluster would not trust its store then.
    """
    if (path := local_path(url)) is not None and not _is_written_for_another(path):
        for folder in reversed([it for it in Path(path).parents if not it.exists()]):
            folder.mkdir(0o775, exist_ok=True)
        with open(path, "wb", opener=functools.partial(os.open, mode=0o664)) as file:
            yield file
        return
    with _command("files", "put", url) as process:
        assert process.stdin is not None
        # The command's own error says why it has stopped reading.
        with suppress(BrokenPipeError):
            yield process.stdin
        _finish(process)


def _is_written_for_another(path: str) -> bool:
    """Whether root writes in another user's folder. In a store, the command gives the file to that user."""
    return os.geteuid() == 0 and next(it for it in Path(path).parents if it.exists()).stat().st_uid != 0


def _version(status: os.stat_result) -> Version:
    return Version(status.st_size, str(status.st_mtime_ns))


def _ask(*words: str) -> bytes:
    return answer_to(["files", *words])


def answer_to(words: list[str], given: bytes | None = None) -> bytes:
    """Runs a hidden command with `given` as its standard input. It raises `OSError` if that fails."""
    with _command(*words) as process:
        return _finish(process, given)


@contextmanager
def _command(*words: str) -> Iterator["subprocess.Popen[bytes]"]:
    """An exception kills the command before its input ends, so it stores no partial file."""
    process = children.start([executable(), *words], stdout=subprocess.PIPE)
    try:
        yield process
    finally:
        process.kill()
        with suppress(BrokenPipeError), process:
            pass


def _finish(process: "subprocess.Popen[bytes]", given: bytes | None = None) -> bytes:
    output, log = process.communicate(given)
    # In a process that ignores SIGCHLD every status is 0, so the complaint counts too.
    _, has_failed, complaint = ("\n" + log.decode(errors="replace")).partition("\nerror: ")
    if has_failed or process.returncode:
        raise OSError(complaint.strip() or f"the lockstep command ended with status {process.returncode}")
    return output


def _raise_unless_gone(error: BaseException) -> None:
    """A job is done before its coordinator has removed its claim and staging, so entries can vanish."""
    if not isinstance(error, FileNotFoundError):
        raise error


def _remove_folder(url: str, owner_pid: int) -> None:
    # A forked process has a copy of the object, but the folder is still its parent's.
    if os.getpid() != owner_pid:
        return
    try:
        if (path := local_path(url)) is None:
            _ask("remove", url)
        else:
            shutil.rmtree(path, onerror=lambda _call, _path, failure: _raise_unless_gone(failure[1]))
    except (OSError, Error) as error:
        warnings.warn(f"the temporary folder {url} is left behind: {error}", stacklevel=1)
