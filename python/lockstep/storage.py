"""Folders and buckets, by the same URLs and environment variables as the command's."""

import os
import warnings
import weakref
from contextlib import suppress
from pathlib import Path

from pyarrow import fs

from .errors import UsageError

Location = str | os.PathLike[str]


class Scratch:
    """A folder that is removed when asked, when nothing refers to it any more, or when Python exits."""

    def __init__(self, url: str) -> None:
        self.url = url
        self._finalizer = weakref.finalize(self, _remove_folder, url, os.getpid())

    def remove(self) -> None:
        self._finalizer()


def absolute_url(location: Location) -> str:
    url = os.fspath(location)
    if not url:
        raise UsageError("a path or URL is empty")
    return url.rstrip("/") if "://" in url else os.path.abspath(os.path.expanduser(url))


def output_url(location: Location) -> str:
    """Gives the real name of an output folder, which stays right if a link to it is pointed elsewhere."""
    url = absolute_url(location)
    if "://" in url.removeprefix("file://"):
        return url
    path = os.path.expanduser(os.fspath(location).removeprefix("file://"))
    # A link such as /proc/PID/root leads into another set of mounts, which its text does not name.
    for folder in [Path(path), *Path(path).parents]:
        if folder.exists():
            real = Path(os.path.realpath(folder))
            return os.path.realpath(path) if real.exists() and real.samefile(folder) else url
    return url


def locate(url: str) -> tuple[fs.FileSystem, str]:
    """Gives the file system of an absolute URL, and the path within it."""
    scheme, _, path = url.partition("://") if "://" in url else ("file", "", url)
    variable = os.environ.get
    match scheme:
        case "file":
            return fs.LocalFileSystem(), path
        case "s3":
            region = variable("AWS_REGION") or variable("AWS_DEFAULT_REGION") or "us-east-1"
            endpoint = variable("AWS_ENDPOINT_URL") or variable("AWS_ENDPOINT")
            return fs.S3FileSystem(region=region, endpoint_override=endpoint), path
        case "gs":
            return fs.GcsFileSystem(), path
        case "az":
            account, key = variable("AZURE_STORAGE_ACCOUNT_NAME", ""), variable("AZURE_STORAGE_ACCOUNT_KEY")
            return fs.AzureFileSystem(account, account_key=key), path
    raise UsageError(f"{url} is no folder, and does not begin with s3://, gs:// or az://")


def _remove_folder(url: str, owner_pid: int) -> None:
    # A forked process has a copy of the object, but the folder is still its parent's.
    if os.getpid() != owner_pid:
        return
    try:
        with suppress(FileNotFoundError):
            files, path = locate(url)
            files.delete_dir(path)
    except OSError as error:
        warnings.warn(f"the temporary folder {url} is left behind: {error}", stacklevel=1)
