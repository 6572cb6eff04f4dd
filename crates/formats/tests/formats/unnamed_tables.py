"""Writes random lists of edges in the ways that pandas, Polars, DuckDB and NumPy offer, with and without names.

Each line of `tables.tsv` is a file's name, its kind of ids, whether it has a header, the positions of its source and
target, and whether it must be read without options. `NAME.edges` has the edges that were written.
"""

import itertools
import random
from pathlib import Path

import duckdb
import numpy as np
import pandas as pd
import polars as pl

dice = random.Random(27)


def writers(edges, is_named, sep):
    """Gives each way to write the edges as text, with whether it writes a header, and whether an index."""
    names = ["src", "dst"] if is_named else None
    frame = pd.DataFrame(edges, columns=names)
    for header, index in itertools.product([True, False], repeat=2):
        yield lambda to, h=header, i=index: frame.to_csv(to, sep=sep, header=h, index=i), header, index
    polars, duck = pl.DataFrame(edges, schema=names, orient="row"), duckdb.from_df(frame)
    for header in True, False:
        yield lambda to, h=header: polars.write_csv(to, separator=sep, include_header=h), header, False
        yield lambda to, h=header: duck.write_csv(to, sep=sep, header=h), header, False
    comment = sep.join(names or [])
    yield lambda to: np.savetxt(to, np.array(edges), "%s", sep, header=comment), is_named, False


with Path("tables.tsv").open("w") as listing:
    tables = itertools.product([",", ";", "\t"], ["number", "string"], [True, False], [3, 200])
    for number, (sep, kind, is_named, rows) in enumerate(tables):
        # Between tabs, `0 1` above ids of one digit is documented to be an edge.
        ids = range(10, 10 + 9 * rows) if sep == "\t" else range(rows)
        ids = ids if kind == "number" else [f"v{it}" for it in ids]
        edges = [(dice.choice(ids), dice.choice(ids)) for _ in range(rows)]
        for nth, (write, header, index) in enumerate(writers(edges, is_named, sep)):
            path = f"{number}-{nth}.{'tsv' if sep == chr(9) else 'csv'}"
            write(path)
            Path(f"{path}.edges").write_text("".join(f"{source}|{target}|1\n" for source, target in edges))
            columns = "position:2,position:3" if index else "position:1,position:2"
            print(path, kind, header, columns, is_named and header, sep="\t", file=listing)
