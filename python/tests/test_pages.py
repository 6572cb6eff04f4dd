"""The Python blocks of a page, run in order as one script, as they are written but for their bucket."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]


def blocks_of(page):
    return re.findall(r"^```python\n(.*?)^```", (ROOT / page).read_text(), re.DOTALL | re.MULTILINE)


@pytest.mark.parametrize("page", ["docs/python.md", "docs/programs.md", *filter(blocks_of, ["README.md"])])
def test_the_examples_of_a_page_run(page, store, temporary):
    blocks = blocks_of(page)
    assert blocks
    script = "\n".join(blocks).replace("s3://bucket/cluster", store).replace("s3://bucket", str(Path.cwd()))
    Path("page.py").write_text(script)
    # The README's first example has made these.
    subprocess.run(["lockstep", "generate", "web", "--scale", "10", "--output", "edges"], check=True)
    subprocess.run([sys.executable, "page.py"], check=True)
