"""Optimises a program's code and links it as a shared library.

The same source gives the same bytes in any process and folder, as a job is recognised by its code's hash.
"""

import json
import os
from pathlib import Path

from llvmlite import binding
from numba.core.compiler_lock import global_compiler_lock

from ..definition import Definition
from ..source import CompileError, Place
from .entry_points import EntryPoints
from .facts import Facts
from .link import NOT_FOR_STRINGS, link


def write_library(program: Definition, library: str | os.PathLike[str]) -> None:
    """One that is only for numbers is followed by another for string ids, or by why there is none."""
    with global_compiler_lock:
        try:
            (for_strings, suits_numbers), reason = code_of(program, has_opaque_ids=True), ""
        except CompileError as error:
            for_strings, suits_numbers, place = b"", False, Place(error.file, error.line)
            reason = f"{place}: it takes an id for a number, and these ids are strings ({error.reason})"
        if suits_numbers:
            return link(for_strings, library)
        for_numbers, _ = code_of(program, has_opaque_ids=False)
    if for_strings:
        link(for_strings, library)
        for_strings = Path(library).read_bytes()
    link(for_numbers, library)
    with open(library, "ab") as file:
        file.write(NOT_FOR_STRINGS + json.dumps(reason).encode() + b"\n" + for_strings)


def code_of(program: Definition, *, has_opaque_ids: bool) -> tuple[bytes, bool]:
    """Compiles the program until its `Facts` are settled. Before then, a refusal may be for lack of them.

    It also gives whether the code suits ids that are numbers.
    """
    known = Facts()
    while True:
        met = known.copy()
        try:
            entry_points = EntryPoints(program, known, met, has_opaque_ids=has_opaque_ids)
            assembly = entry_points.finish()
        except CompileError:
            if met == known:
                raise
        else:
            if met == known:
                return object_code(assembly), not entry_points.compiler.context.arrays_of_ids
        known = met


def object_code(assembly: str) -> bytes:
    module = binding.parse_assembly(assembly)
    # numba's names count what this process has compiled before, so they must leave no trace.
    for nth, symbol in enumerate([*module.functions, *module.global_variables]):
        if not symbol.is_declaration and not symbol.name.startswith(("lockstep_", "llvm.")):
            symbol.name, symbol.linkage = f"private.{nth}", "private"
    machine = binding.Target.from_triple(module.triple).create_target_machine(
        opt=3, reloc="pic", codemodel="small"
    )
    passes = binding.create_pass_builder(machine, binding.create_pipeline_tuning_options(speed_level=3))
    passes.getModulePassManager().run(module, passes)
    return bytes(machine.emit_object(module))
