"""Optimises a program's code and links it as a shared library.

The same source gives the same bytes in any process and folder, as a job is recognised by its code's hash.
"""

import os

from llvmlite import binding
from numba.core.compiler_lock import global_compiler_lock

from ..definition import Definition
from ..source import CompileError
from .entry_points import EntryPoints
from .facts import Facts
from .link import link


def write_library(program: Definition, library: str | os.PathLike[str]) -> None:
    with global_compiler_lock:
        code = object_code(assembly_of(program))
    link(code, library)


def assembly_of(program: Definition) -> str:
    """Compiles the program until its `Facts` are settled. Before then, a refusal may be for lack of them."""
    known = Facts()
    while True:
        met = known.copy()
        try:
            assembly = EntryPoints(program, known, met).finish()
        except CompileError:
            if met == known:
                raise
        else:
            if met == known:
                return assembly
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
