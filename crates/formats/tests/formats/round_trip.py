"""Writes random tables, each split among files of random formats and orders of columns, and lists them in tables.json."""

import csv
import io
import json
import random
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

Cell = int | str | bytes | float
WORDS = ["node", "id", "babel", "value", "PAR1", "# 1", "#rust", "%", "NULL", "07", "7", "1.5", "é", "<html>", "[[a]]"]
MARKED = ['"Heroes"', 'say "hi", twice', "a,b", "a\tb", "a b", "http://a.org/;s=1", "x|y|z", "(a", "b)"]
IDS: dict[str, list[Cell]] = {
    "Number": [0, 1, 2, 17, 10**5, -4, 2**53 + 1, 2**63 - 1, -(2**63)],
    "String": [*WORDS, *MARKED],
    "Binary": [b"\0", b"\x10\x20", b"\x1e\x05", b"\xde\xad", b"\xff" * 16, b"id"],
}
FORMATS = ["parquet", "csv", "tsv", "csv.gz", "tsv.zst", "spark.csv", "parquet-without-ending"]
choices = random.Random(1)


def spell(cell: Cell) -> str:
    return cell.hex() if isinstance(cell, bytes) else str(cell)


def write(stem: str, kind: str, names: list[str], rows: list[list[Cell]]) -> None:
    if kind.startswith("parquet"):
        table = pa.table({name: [row[at] for row in rows] for at, name in enumerate(names)})
        pq.write_table(table, stem + ".parquet" * (kind == "parquet"), row_group_size=3)
        return
    lines, text = [names] + [[spell(cell) for cell in row] for row in rows], io.StringIO()
    if kind == "spark.csv":
        for line in lines:
            print(*('"' + it.replace('"', '\\"') + '"' if {",", '"'} & set(it) else it for it in line), sep=",", file=text)
    else:
        csv.writer(text, delimiter="\t" if "tsv" in kind else ",").writerows(lines)
    with pa.output_stream(f"{stem}.{kind}") as file:
        file.write(text.getvalue().encode())


tables = []
for number in range(120):
    ids = choices.choice(list(IDS))
    rows = [[*choices.sample(IDS[ids], 2), choices.randrange(99) + 0.5, choices.randrange(-(2**62), 2**62)] for _ in range(9)]
    cuts = [0, *sorted(choices.choices(range(len(rows) + 1), k=choices.randrange(4))), len(rows)]
    quantities = set()
    Path(str(number)).mkdir()
    for part in range(len(cuts) - 1):
        own, order = rows[cuts[part] : cuts[part + 1]], choices.sample(range(4), 4)
        names = ["src", "dst", "cost" if choices.random() < 0.1 else "length", "amount"]
        quantities |= {names[2]} if own else set()
        write(f"{number}/{part}", choices.choice(FORMATS), [names[at] for at in order], [[row[at] for at in order] for row in own])
    tables.append([ids, len(quantities) == 1, [[spell(cell) for cell in row] for row in rows]])
Path("tables.json").write_text(json.dumps(tables))
