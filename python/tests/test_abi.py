"""The compiler's side of the C interface agrees with the engine's."""

import re
from pathlib import Path

from lockstep.compile import host

ENGINE = (Path(__file__).resolve().parents[2] / "crates/native/src/abi.rs").read_text()


def test_the_compiler_has_the_version_and_the_fields_of_the_engine() -> None:
    assert f"pub const VERSION: u64 = {host.VERSION};" in ENGINE
    for struct, fields in [("Call", host.Call), ("Callbacks", host.Callback)]:
        body = ENGINE.split(f"pub struct {struct} {{")[1].split("\n}")[0]
        assert re.findall(r"pub (\w+):", body) == [field.name.lower() for field in fields]
