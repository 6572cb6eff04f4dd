"""The package as a whole."""

import subprocess
import sys


def test_importing_the_package_loads_no_compiler_and_no_frame_library():
    code = "import sys, lockstep; print(*sorted({'numba', 'pandas', 'polars'} & set(sys.modules)))"
    loaded = subprocess.run([sys.executable, "-c", code], check=True, capture_output=True, text=True)
    assert loaded.stdout.split() == []
