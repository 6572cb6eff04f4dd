"""The graphs of `bench/tables`, each made once in a folder of its own.

The plain ones come from the yardstick's generator if there is one, and otherwise from Lockstep's. DuckDB
derives the others from them.
"""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import duckdb
from common import call

# The yardstick's name for each kind, Lockstep's, and the ids.
PLAIN = {
    "web": ("web", "web", "natural"),
    "web-scrambled": ("web", "web", "scrambled"),
    "kron": ("kron", "power-law", "natural"),
    "road": ("road", "road", "natural"),
    "road-scrambled": ("road", "road", "scrambled"),
}
# So many copies of cnr-2000 have as many edges as the graphs of scale 24.
CRAWL_COPIES = 83
AS_TEXT = "(format csv, delimiter '\t', header false)"


class Graphs:
    def __init__(self, options):
        self.options = options
        # So many edges at scale 24 are this share of themselves at another.
        self.share = 2.0 ** (options.scale - 24)

    def url(self, name):
        options = self.options
        if name == "chain":
            return f"generated:chain?length={int(10e6 * self.share)}&ids=scrambled&seed={options.seed}"
        self.facts(name)
        return self.folder(name)

    def folder(self, name):
        return self.options.graphs / f"{name}-{self.options.scale}-{self.options.seed}"

    def facts(self, name):
        """What the generator said, such as a road's source. It is written last, and so marks a whole graph."""
        folder = self.folder(name)
        marker = folder.with_suffix(".json")
        if not marker.exists():
            shutil.rmtree(folder, ignore_errors=True)
            marker.write_text(self.generate(name, folder) if name in PLAIN else self.derive(name, folder))
        return json.loads(marker.read_text())

    def generate(self, name, folder):
        options, (theirs, ours, ids) = self.options, PLAIN[name]
        shape = ["--scale", options.scale, "--seed", options.seed, "--ids", ids]
        if options.yardstick:
            return call(options.yardstick, "gen", theirs, folder, *shape) or "{}"
        return call(options.binary, "generate", ours, "--output", folder, *shape)

    def derive(self, name, folder):
        folder.mkdir()
        first_new_id = 1 << self.options.scale
        many_in = f"select {first_new_id} + 2 + range, {first_new_id} from range({int(30e6 * self.share)})"
        many_out = f"select {first_new_id} + 1, 4 * {first_new_id} + range from range({int(10e6 * self.share)})"
        match name.split("-"):
            case [base, "parquet"]:
                self.convert(base, "src, dst", folder, ".parquet", "")
            case [base, "random"]:
                self.convert(base, "hash(src), hash(dst)", folder, ".tsv", AS_TEXT)
            case [base, "hubs"]:
                for file in self.url(base).glob("*.tsv"):
                    (folder / file.name).hardlink_to(file)
                duckdb.execute(f"copy ({many_in}) to '{folder}/in.tsv' {AS_TEXT}")
                duckdb.execute(f"copy ({many_out}) to '{folder}/out.tsv' {AS_TEXT}")
            case ["crawl"]:
                copies = ["--copies", max(2, int(CRAWL_COPIES * self.share))]
                call(self.options.binary, "generate", "--base", self.options.crawl, *copies, "--output", folder)
            case ["star"]:
                # From few senders, so that the graph is small beside its centre's inbox.
                repeated = f"select 1 + range % 1000000, 0 from range({int(30e6 * self.share)})"
                duckdb.execute(f"copy ({repeated}) to '{folder}/in.tsv' {AS_TEXT}")
        return "{}"

    def convert(self, base, columns, folder, suffix, how):
        def one(file):
            edges = f"read_csv('{file}', delim='\t', header=false, columns={{src: ubigint, dst: ubigint}})"
            target = folder / file.with_suffix(suffix).name
            duckdb.connect(config={"threads": 1}).execute(f"copy (select {columns} from {edges}) to '{target}' {how}")

        with ThreadPoolExecutor() as pool:
            list(pool.map(one, self.url(base).glob("*.tsv")))
