"""Signs that a Delta table's log on a disk has been cut, as by a crash or an unfinished copy.

A commit that ends between two lines is valid, so the library reads it, and gives the rows of another table.
"""

import json
from collections import Counter
from pathlib import Path
from typing import Any

from .errors import UsageError

ADDED_BY_MERGE = "num_target_files_added"
ADDED = "num_added_files", ADDED_BY_MERGE, "numFilesAdded", "numRestoredFile"
REMOVED = "num_removed_files", "num_target_files_removed", "numFilesRemoved", "numRemovedFile"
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
        added, removed = (
            sum(count for name in names if isinstance(count := metrics.get(name), int))
            for names in (ADDED, REMOVED)
        )
        if not added + removed:
            return None
        found = Counter(action for line in lines for action in _as_object(line))
    # Only some operations count the files of a change feed among those that they add. A merge also counts
    # the lines that change the schema.
    counted = ["add", "cdc", *(["metaData", "protocol"] if ADDED_BY_MERGE in metrics else [])]
    is_whole = sum(found[action] for action in counted) >= added and found["remove"] >= removed
    return None if is_whole else "names fewer files than it counts"


def _as_object(text: bytes) -> dict[str, Any]:
    """Gives the fields that are not null. The library judges whatever is no object of JSON."""
    try:
        return {name: value for name, value in json.loads(text).items() if value is not None}
    except (ValueError, AttributeError):
        return {}
