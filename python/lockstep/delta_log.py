"""Signs that a Delta table's log on a disk has been cut, as by a crash or an unfinished copy.

A commit that ends between two lines is valid, so the library reads it, and gives the rows of another table.
"""

import json
from pathlib import Path
from typing import Any

from .errors import UsageError

FILE_COUNTS = (
    *("num_added_files", "num_removed_files"),
    *("num_target_files_added", "num_target_files_removed"),
    *("numFilesAdded", "numFilesRemoved"),
)
"""deltalake begins a commit with these metrics, and then has a line for each file that they count."""


def check(log: Path, table: Any) -> None:
    for commit in log.glob("*.json"):
        if commit.stem.isdigit() and int(commit.stem) <= table.version() and (flaw := _flaw(commit)):
            raise UsageError(f"the Delta table is damaged, since {commit} {flaw}; restore that file")
    # Spark writes this summary of each version.
    if (summary := log / f"{table.version():020}.crc").is_file():
        stated = _as_object(summary.read_bytes()).get("numFiles")
        if stated is not None and stated != (found := table.get_add_actions().num_rows):
            raise UsageError(
                f"the Delta table is damaged, since its log names {found} files and {summary} counts "
                f"{stated}; restore the log"
            )


def _flaw(commit: Path) -> str | None:
    with commit.open("rb") as lines:
        if not (first := lines.readline()):
            return "is empty"
        metrics = _as_object(first).get("commitInfo", {}).get("operationMetrics") or {}
        stated = sum(count for name in FILE_COUNTS if isinstance(count := metrics.get(name), int))
        return (
            "names fewer files than it counts" if stated and sum(map(_names_a_file, lines)) < stated else None
        )


def _names_a_file(line: bytes) -> bool:
    return any(map(_as_object(line).get, ("add", "remove", "cdc")))


def _as_object(text: bytes) -> dict[str, Any]:
    """Gives the fields that are not null. The library judges whatever is no object of JSON."""
    try:
        return {name: value for name, value in json.loads(text).items() if value is not None}
    except (ValueError, AttributeError):
        return {}
