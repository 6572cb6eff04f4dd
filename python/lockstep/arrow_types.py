"""Changes to Arrow's types, for a format or a library that lacks some of them."""

from collections.abc import Callable

import pyarrow as pa

Change = Callable[[pa.DataType], pa.DataType]


def changed(schema: pa.Schema, change: Change) -> pa.Schema:
    """Applies `change` to the type of each column, or to the types within it if it is nested."""
    return pa.schema(field.with_type(_changed(field.type, change)) for field in schema)


def _changed(kind: pa.DataType, change: Change) -> pa.DataType:
    if pa.types.is_struct(kind):
        return pa.struct(changed(pa.schema(kind), change))
    if pa.types.is_map(kind):
        return pa.map_(*changed(pa.schema([kind.key_field, kind.item_field]), change), kind.keys_sorted)
    if isinstance(kind, pa.BaseExtensionType) or not hasattr(kind, "value_type"):
        return change(kind)
    if (item := _changed(kind.value_type, change)) == kind.value_type:
        return kind
    return item if pa.types.is_dictionary(kind) else pa.large_list(item)
