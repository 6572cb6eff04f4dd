"""Folders and buckets, by the same URLs and environment variables as the command's."""

import functools
import logging
import os
import posixpath
import threading
import time
import warnings
import weakref
from contextlib import suppress
from datetime import datetime, timedelta
from pathlib import Path
from urllib.parse import urlsplit

from pyarrow import fs

from .errors import Error, UsageError

Location = str | os.PathLike[str]

RENEWAL_SECONDS = 3600.0
"""A cluster's retention spares a client's folder for at least a day after anything was written to it."""

UNKNOWN_TO_ARROW = {
    "s3": ["AWS_REQUEST_PAYER", "AWS_SSE_CUSTOMER_KEY_BASE64", "AWS_PROXY_CA_CERTIFICATE"],
    "gs": ["GOOGLE_SERVICE_ACCOUNT_KEY", "GOOGLE_PROXY_URL"],
    "az": [
        "AZURE_STORAGE_TOKEN",
        "AZURE_STORAGE_ENCRYPTION_KEY",
        "AZURE_USE_FABRIC_ENDPOINT",
        "AZURE_PROXY_URL",
    ],
}
"""The command's settings without which Arrow would turn to another server or identity, or be denied."""


class Scratch:
    """A folder that is removed when asked, when nothing refers to it any more, or when Python exits.

    One that `expires` lies in a cluster's store, and is renewed so that the retention leaves it until then.
    """

    def __init__(self, url: str, *, expires: bool = False) -> None:
        # Settings with which the folder could not be read are refused before any job fills it.
        locate(url)
        self.url = url
        self._is_removed = False
        self._finalizer = weakref.finalize(self, _remove_folder, url, os.getpid())
        if expires:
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
            files, path = locate(self.url)
            with suppress(FileNotFoundError):
                files.open_output_stream(f"{path}/in-use").close()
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
    # The command too reads a path in a bucket without `.`, `..` and spare slashes.
    scheme, _, rest = url.partition("://")
    bucket, _, path = rest.partition("/")
    return f"{scheme}://{bucket}{posixpath.normpath('/' + path.lstrip('/'))}".rstrip("/")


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


def locate(url: str, *, to_write: bool = False) -> tuple[fs.FileSystem, str]:
    """Gives the file system of an absolute URL, and the path within it."""
    scheme, _, path = url.partition("://") if "://" in url else ("file", "", url)
    for name in UNKNOWN_TO_ARROW.get(scheme, ()):
        _refuse_setting(name)
    match scheme:
        case "file":
            return fs.LocalFileSystem(), path
        case "s3":
            if to_write:
                _refuse_setting("AWS_SERVER_SIDE_ENCRYPTION")
            return _amazon(), path
        case "gs":
            return _google(), path
        case "az":
            return _azure(), path
    raise UsageError(f"{url} is no folder, and does not begin with s3://, gs:// or az://")


def _setting(*names: str) -> str | None:
    """The first of these environment variables that is set."""
    return next(filter(None, map(os.environ.get, names)), None)


def _is_on(name: str) -> bool:
    return (_setting(name) or "no").lower() not in ("0", "false", "off", "no", "n")


def _refuse_setting(name: str) -> None:
    if _is_on(name):
        raise UsageError(
            f"Python reads and writes buckets with Arrow, which cannot follow {name}; give the job files "
            "and `output=`, and read its output with a tool that can"
        )


def _amazon() -> fs.FileSystem:
    endpoint = _setting("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT")
    if endpoint:
        # Such an endpoint has the bucket in its name already, and Arrow would add it again.
        _refuse_setting("AWS_VIRTUAL_HOSTED_STYLE_REQUEST")
    # Arrow finds the usual keys by itself, and reads them again when they expire.
    token = None if _setting("AWS_SESSION_TOKEN") else _setting("AWS_TOKEN")
    return fs.S3FileSystem(
        access_key=token and _setting("AWS_ACCESS_KEY_ID"),
        secret_key=token and _setting("AWS_SECRET_ACCESS_KEY"),
        session_token=token,
        anonymous=_is_on("AWS_SKIP_SIGNATURE"),
        region=_setting("AWS_REGION", "AWS_DEFAULT_REGION") or "us-east-1",
        endpoint_override=endpoint,
        proxy_options=_setting("AWS_PROXY_URL"),
    )


def _google() -> fs.FileSystem:
    for name in "GOOGLE_SERVICE_ACCOUNT", "GOOGLE_SERVICE_ACCOUNT_PATH", "SERVICE_ACCOUNT":
        if _setting(name) not in (None, _setting("GOOGLE_APPLICATION_CREDENTIALS")):
            raise UsageError(
                f"Python reads and writes buckets with Arrow, which cannot follow {name}; "
                "set GOOGLE_APPLICATION_CREDENTIALS to the same file"
            )
    base, is_anonymous = urlsplit(_setting("GOOGLE_BASE_URL") or ""), _is_on("GOOGLE_SKIP_SIGNATURE")
    token = None if is_anonymous else _setting("GOOGLE_BEARER_TOKEN")
    return fs.GcsFileSystem(
        anonymous=is_anonymous,
        access_token=token,
        credential_token_expiration=datetime.now() + timedelta(days=1) if token else None,
        scheme=base.scheme or None,
        endpoint_override=base.netloc + base.path.rstrip("/") or None,
        retry_time_limit=timedelta(seconds=30),
    )


def _usual_azure_settings() -> dict[str, str | None]:
    """The fields of a connection string, in lower case, from the variables of Azure's own tools."""
    named, usual = _setting("AZURE_STORAGE_ACCOUNT_NAME"), _setting("AZURE_STORAGE_ACCOUNT")
    text = _setting("AZURE_STORAGE_CONNECTION_STRING")
    if named or not text:
        is_other_account = named and usual and named != usual
        return {} if is_other_account else {"accountname": usual, "accountkey": _setting("AZURE_STORAGE_KEY")}
    pairs = (field.partition("=") for field in text.split(";"))
    fields = {name.strip().lower(): value.strip() for name, _, value in pairs}
    if "blobendpoint" not in fields and {"accountname", "endpointsuffix"} <= fields.keys():
        scheme = fields.get("defaultendpointsprotocol", "https")
        fields["blobendpoint"] = f"{scheme}://{fields['accountname']}.blob.{fields['endpointsuffix']}"
    return {"accountname": urlsplit(fields.get("blobendpoint", "")).netloc.partition(".")[0], **fields}


def _azure() -> fs.FileSystem:
    usual = _usual_azure_settings()
    account = _setting("AZURE_STORAGE_ACCOUNT_NAME") or usual.get("accountname") or ""
    key = _setting("AZURE_STORAGE_ACCOUNT_KEY", "AZURE_STORAGE_ACCESS_KEY", "AZURE_STORAGE_MASTER_KEY")
    key = key or usual.get("accountkey")
    principal = {
        name: _setting(f"AZURE_STORAGE_{name.upper()}", f"AZURE_{name.upper()}")
        for name in ("client_id", "client_secret", "tenant_id")
    }
    signature = _setting("AZURE_STORAGE_SAS_TOKEN", "AZURE_STORAGE_SAS_KEY")
    signature = signature or usual.get("sharedaccesssignature")
    options: dict[str, str | None] = {}
    if key:
        options = {"account_key": key}
    elif all(principal.values()):
        options = principal
    elif signature:
        options = {"sas_token": "?" + signature.removeprefix("?")}
    endpoint = _setting("AZURE_STORAGE_ENDPOINT", "AZURE_ENDPOINT") or usual.get("blobendpoint")
    if _is_on("AZURE_STORAGE_USE_EMULATOR") or usual.get("usedevelopmentstorage") == "true":
        account = account or "devstoreaccount1"
        endpoint = (
            f"{(_setting('AZURITE_BLOB_STORAGE_URL') or 'http://127.0.0.1:10000').rstrip('/')}/{account}"
        )
        if not options:
            raise UsageError("for Python to use Azure's emulator, set AZURE_STORAGE_ACCOUNT_KEY to its key")
    if endpoint:
        # Arrow puts the account before an authority that begins with a dot, and after any other.
        place = urlsplit(endpoint)
        is_in_host = place.netloc.startswith(f"{account}.") and not place.path.strip("/")
        if not is_in_host and place.path.strip("/") != account:
            raise UsageError(f"Python cannot use the endpoint {endpoint}, which does not name its account")
        blob = place.netloc.removeprefix(account) if is_in_host else place.netloc
        for service, authority in ("blob", blob), ("dfs", blob.replace(".blob.", ".dfs.")):
            options |= {f"{service}_storage_authority": authority, f"{service}_storage_scheme": place.scheme}
    return fs.AzureFileSystem(account, **options)


def _remove_folder(url: str, owner_pid: int) -> None:
    # A forked process has a copy of the object, but the folder is still its parent's.
    if os.getpid() != owner_pid:
        return
    try:
        with suppress(FileNotFoundError):
            files, path = locate(url)
            files.delete_dir(path)
    except (OSError, Error) as error:
        warnings.warn(f"the temporary folder {url} is left behind: {error}", stacklevel=1)
