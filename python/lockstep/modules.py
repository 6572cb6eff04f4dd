"""Tells the user's own modules, which travel with a program, from installed ones, which workers have too."""

import functools
import importlib.util
import os
import sys
from collections.abc import Collection, Sequence
from contextlib import suppress
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from types import ModuleType
from typing import Any

from .errors import UsageError

STANDARD_LIBRARY = os.path.dirname(os.__file__) + "/"
OF_THE_IMPORT = "__builtins__", "__cached__", "__loader__", "__path__", "__spec__"


def is_installed(module_name: str | None) -> bool:
    """Whether the module is part of Python, of Lockstep or of a package."""
    module = sys.modules.get(module_name or "")
    if module is None or module_name == "__main__":
        return False
    if file := getattr(module, "__file__", None):
        return is_installed_file(module.__name__, file)
    return bool(spec := getattr(module, "__spec__", None)) and is_installed_spec(spec)


def is_installed_spec(spec: Any) -> bool:
    if spec.has_location:
        return is_installed_file(spec.name, spec.origin)
    # A namespace package is only its folders.
    folders = [*(spec.submodule_search_locations or ())]
    return not folders or any(is_installed_file(spec.name, f"{it}/__init__.py") for it in folders)


def is_installed_file(module_name: str, file: str) -> bool:
    return (
        module_name.partition(".")[0] == __package__
        or not file.endswith(".py")
        or file.startswith(STANDARD_LIBRARY)
        or not {"site-packages", "dist-packages"}.isdisjoint(file.split("/"))
        or is_recorded(module_name, file)
    )


def is_recorded(module_name: str, file: str) -> bool:
    """Whether an installer has put the module into its folder, as `pip install --target` does."""
    depth = module_name.count(".") + 1 + file.endswith("/__init__.py")
    folder, *parts = file.rsplit("/", depth)
    return "/".join(parts).removesuffix("/__init__.py") in recorded_paths(folder)


@functools.cache
def recorded_paths(folder: str) -> set[str]:
    """Gives the files, and the folders that they are in."""
    files: set[str] = set()
    for record in Path(folder).glob("*.dist-info/RECORD"):
        with suppress(OSError):
            files.update(line.partition(",")[0] for line in record.read_text(errors="replace").splitlines())
    return files | {str(it) for file in files for it in Path(file).parents}


def is_importable(name: str) -> bool:
    with suppress(ImportError, ValueError):
        return importlib.util.find_spec(name) is not None
    return False


def import_own(name: str) -> list[ModuleType]:
    """Gives one of the user's own modules after its packages, or as many of those as can be imported."""
    top, *parts = name.split(".")
    modules = []
    # The call that imports it will fail too, if it is ever made.
    with suppress(Exception):
        if is_installed(top) if top in sys.modules else is_installed_spec(importlib.util.find_spec(top)):
            return []
        for length in range(len(parts) + 1):
            modules.append(importlib.import_module(".".join([top, *parts[:length]])))
    return modules


def variables_of(module: ModuleType) -> dict[str, Any]:
    return {name: it for name, it in vars(module).items() if name not in OF_THE_IMPORT}


def new_module(name: str, is_package: bool, parent: ModuleType | None) -> ModuleType:
    """It can be imported before it is filled, so that modules may import each other."""
    if parent and (known := sys.modules.get(name)) and known.__spec__ is None:
        # Its package has led to it.
        return known
    module = sys.modules[name] = ModuleType(name)
    if is_package:
        # Its compiled extensions cannot travel, so they are sought where this Python has the package.
        spec = PathFinder.find_spec(name, parent.__path__ if parent else None)
        module.__path__ = [*(spec and spec.submodule_search_locations or ())]
    return module


def fill_module(module: ModuleType, state: tuple[dict[str, Any], dict[str, str]]) -> None:
    """The state has its variables, and why any others could not be pickled."""
    variables, left_behind = state

    def missing(name: str) -> Any:
        if name in left_behind:
            raise UsageError(
                f"{module.__name__}.{name} has not come to the workers, because it cannot be pickled: "
                f"{left_behind[name]}; make that object within a function, under `functools.cache`"
            )
        if own := variables.get("__getattr__"):
            return own(name)
        raise AttributeError(f"module {module.__name__!r} has no attribute {name!r}")

    vars(module).update(variables, __getattr__=missing)


class OnlyInstalled:
    """On a worker, this keeps an old copy of one of the user's own modules from being imported."""

    def __init__(self, packages: Collection[str]) -> None:
        self._packages = packages
        """The submitter has these installed."""

    def find_spec(self, name: str, path: Sequence[str] | None, target: Any = None) -> ModuleSpec | None:
        if name.partition(".")[0] not in self._packages:
            spec = PathFinder.find_spec(name, path)
            if spec and spec.has_location and not is_installed_spec(spec):
                reason = f"{name} is not installed, and has not come with the program; name it in an `import`"
                raise ModuleNotFoundError(reason, name=name)
        return None
