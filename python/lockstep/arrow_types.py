"""Changes to Arrow's types, for a format or a library that lacks some of them."""

from collections.abc import Callable

import pyarrow as pa

Change = Callable[[pa.DataType], pa.DataType]


def changed(schema: pa.Schema, change: Change) -> pa.Schema:
    """Applies `change` to the type of each column, or of its items if it holds lists or categories."""
    return pa.schema(field.with_type(_changed(field.type, change)) for field in schema)


def _changed(kind: pa.DataType, change: Change) -> pa.DataType:
    if isinstance(kind, pa.BaseExtensionType) or not hasattr(kind, "value_type"):
        return change(kind)
    if (item := _changed(kind.value_type, change)) == kind.value_type:
        return kind
    return item if pa.types.is_dictionary(kind) else pa.large_list(item)
