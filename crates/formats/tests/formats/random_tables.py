"""Writes random tables with pandas and DuckDB, and lists the edges that both read back from each.

Each line of `tables.tsv` is a file's name, its kind of ids, the columns of its source, target and weight, and
whether nothing is wrong with it. `NAME.edges` has a line `source|target|weight` for each row, and is missing if
the table has no graph, because an id is null.
"""

import csv
import random
from pathlib import Path

import duckdb
import pandas as pd

TABLES = 240
KNOWN_ENDS = [("src", "dst"), ("Source", "Destination"), ("from_url", "to_url"), ("FromNodeId", "ToNodeId")]
UNKNOWN_ENDS = [("follower", "followee"), ("citing", "cited")]
TEXTS = ["plain", "a, b", "a;b", 'say "hi"', "#tag", "% off", "7", "x\ty", None]
STRING_IDS = ["alice", "bob", "#rust", "%20", "a,b", 'the "x"', "two words", "é", "007", "NA", "http://x/?q=1;2"]

dice = random.Random(15)


def sometimes_null(values, chance):
    return [None if dice.random() < chance else value for value in values]


def random_table(has_strings):
    """Gives the table, and the names of its source, its target and perhaps its weight."""
    rows = range(dice.choice([1, 3, 60]))
    names = list(dice.choice(UNKNOWN_ENDS if dice.random() < 0.1 else KNOWN_ENDS))
    columns = {}
    for name in names:
        ids = [dice.choice(STRING_IDS) if has_strings else dice.getrandbits(dice.randint(1, 63)) for _ in rows]
        ids = sometimes_null(ids, 0.2 if dice.random() < 0.04 else 0)
        columns[name] = pd.array(ids, "string" if has_strings else "Int64")
    if dice.random() < 0.8:
        names.append(dice.choice(["weight", "Weight", "distance", "cost"] * 3 + ["km"]))
        weights = sometimes_null([dice.randint(0, 4000) / 8 for _ in rows], dice.choice([0, 0.3]))
        columns[names[2]] = pd.array(weights, "Float64")
    for name in dice.sample(["id", "year", "seen"], dice.randint(0, 2)):
        columns[name] = pd.array(sometimes_null([dice.randint(0, 2**31) for _ in rows], 0.2), "Int64")
    if dice.random() < 0.5:
        texts = [*TEXTS, "two\n3,4,lines"] if dice.random() < 0.1 else TEXTS
        columns["note"] = pd.array([dice.choice(texts) for _ in rows], "string")
    order = list(columns) if dice.random() < 0.4 else dice.sample(list(columns), len(columns))
    return pd.DataFrame(columns, index=[row * 3 + 5 for row in rows])[order], names


def write_and_read_back(table, path, delimiter):
    """Gives the table as pandas reads it, and as DuckDB does."""
    by_duckdb, index = dice.random() < 0.4, dice.random() < 0.4
    if delimiter is None:
        if by_duckdb:
            duckdb.from_df(table).write_parquet(path)
        else:
            table.to_parquet(path, index=index)
        return pd.read_parquet(path, dtype_backend="pyarrow"), duckdb.read_parquet(path)
    if by_duckdb:
        duckdb.from_df(table).write_csv(path, sep=delimiter, header=True)
    else:
        quoting = dice.choice([csv.QUOTE_MINIMAL, csv.QUOTE_MINIMAL, csv.QUOTE_NONNUMERIC, csv.QUOTE_ALL])
        table.to_csv(path, sep=delimiter, index=index, quoting=quoting, lineterminator=dice.choice(["\n", "\r\n"]))
    return (
        pd.read_csv(path, sep=delimiter, dtype=str, keep_default_na=False, na_values=[""]),
        duckdb.read_csv(path, sep=delimiter, header=True, all_varchar=True, quotechar='"', escapechar='"'),
    )


def edge_lines(rows):
    lines = []
    for source, target, *weight in rows:
        if pd.isna(source) or pd.isna(target):
            return None
        weight = float(weight[0]) if weight and not pd.isna(weight[0]) else 1
        lines.append(f"{source}|{target}|{weight:.10g}\n")
    return "".join(lines)


with Path("tables.tsv").open("w") as listing:
    for number in range(TABLES):
        has_strings = dice.random() < 0.35
        table, names = random_table(has_strings)
        formats = [("csv", ","), ("tsv", "\t"), ("parquet", None)] * 3 + [("csv", ";"), ("txt", " ")]
        extension, delimiter = dice.choice(formats)
        path = f"{number}.{extension}"
        by_pandas, by_duckdb = write_and_read_back(table, path, delimiter)
        edges = edge_lines(by_pandas[names].itertuples(index=False))
        assert edges == edge_lines(by_duckdb.select(*(f'"{name}"' for name in names)).fetchall()), path
        if edges is not None:
            Path(f"{path}.edges").write_text(edges, encoding="utf-8")
        has_line_break = delimiter and "note" in table and table["note"].str.contains("\n").any()
        is_sound = edges is not None and not has_line_break and delimiter != " "
        print(path, "string" if has_strings else "number", ",".join(names), is_sound, sep="\t", file=listing)
