"""Recognising the objects of libraries that the package does not depend on."""

import sys
from typing import Any


def is_a(data: Any, module: str, *names: str) -> bool:
    """Imports nothing, as the module need not be installed."""
    return any(isinstance(data, getattr(sys.modules.get(module), name, ())) for name in names)
