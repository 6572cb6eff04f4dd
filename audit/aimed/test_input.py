"""An input is read as the manual says, or refused with a reason."""

import bz2
import gzip
import lzma
import shutil
from pathlib import Path
from random import Random

import pyarrow
import pytest
from rig import SEED, Rig, fail, rows, succeed, system
from samples import as_text, distances, draw_edges, in_every_format, write, write_parquet

PATHS = "sssp --source 1 --input"
EDGES = draw_edges(500, 3000)


def test_p88_names_decide_or_the_table_is_refused(rig: Rig) -> None:
    reordered = [(weight, target, source) for source, target, weight in EDGES]

    def tables(names: str) -> list[str]:
        text = write(f"{rig.job_count}.csv", as_text([names.split(), *reordered], ","))
        return [text, write_parquet(f"{rig.job_count}.parquet", names, reordered)]

    for names in ["weight dst src", "Cost ToNodeId FromNodeId", "length destination origin"]:
        assert all(rig.answer(f"{PATHS} {it}") == distances(EDGES) for it in tables(names))
    for names in ["km dst src", "weight source src", "weight cited citing", "weight to target"]:
        assert all("--columns" in rig.refusal(f"{PATHS} {it}") for it in tables(names))


def test_p89_p185_text_is_read_in_every_style_and_refused_if_damaged(rig: Rig) -> None:
    plain, expected = as_text(EDGES).encode(), distances(EDGES)
    packed = {"a.tsv.gz": gzip.compress(plain), "a.tsv.zst": pyarrow.compress(plain, "zstd", asbytes=True)}
    styles = [as_text(EDGES, it, end) for it in ",; " for end in ["\n", "\r\n"]]
    styles += ["# A note\n% Another\n" + as_text(EDGES), as_text(EDGES, ",", "\n,,\n"), as_text(EDGES, ", ")]
    styles += [as_text(([f'"{cell}"' for cell in edge] for edge in EDGES), ","), as_text(EDGES).rstrip()]
    files = [write(f"{n}.txt", it) for n, it in enumerate(styles)] + [write(*it) for it in packed.items()]
    for file in [*files, write("pipes.txt", as_text(EDGES, "|")) + " --delimiter |"]:
        assert rig.answer(f"{PATHS} {file}") == expected, file
    for name, content in packed.items():
        for length in [len(content) // 2, len(content) - 1]:
            assert name in rig.refusal(f"{PATHS} {write(f'{length}{name}', content[:length])}")
    for row in [(7,), (7, 8, 1, 1)]:
        name = write(f"cells{len(row)}.tsv", as_text([*EDGES, row, *EDGES]))
        assert name in rig.refusal(f"{PATHS} {name}")


def test_p91_declared_sizes_bind_and_lone_vertices_stay(rig: Rig) -> None:
    for file in in_every_format("a", EDGES, 510)[2:]:
        assert rig.answer(f"{PATHS} {file}") == distances(EDGES, range(1, 511))
        lines = Path(file).read_text().splitlines(keepends=True)
        for name, changed in {"fewer": lines[:-1], "more": lines + lines[-1:]}.items():
            assert name in rig.refusal(f"{PATHS} {write(name + file, ''.join(changed))}")
    for file in in_every_format("b", EDGES, 499)[2:] + in_every_format("c", [*EDGES, (0, 1, 1)], 500)[2:]:
        assert file in rig.refusal(f"{PATHS} {file}")


def test_p92_what_is_no_list_of_edges_is_refused_by_name(rig: Rig) -> None:
    plain = as_text(EDGES).encode()
    files = {
        "bzip2": bz2.compress(plain),
        "xz": lzma.compress(plain),
        "utf-16": plain.decode().encode("utf-16"),
    }
    files |= {
        "json": b'{"src": 1, "dst": 2}\n',
        "avro": b"Obj\x01\x04\x14avro.codec",
        "xml": b"<?xml ?>\n<graphml>",
    }
    write("plain/edges.tsv", plain)
    files |= {kind: Path(shutil.make_archive("a", kind, "plain")).read_bytes() for kind in ["zip", "tar"]}
    for number, (kind, content) in enumerate(files.items()):
        assert kind in rig.refusal(f"wcc --input {write(f'file{number}', content)}").lower()
    companions = {"delta": "_delta_log/00000000000000000000.json", "hudi": ".hoodie/hoodie.properties"}
    companions |= {"iceberg": "metadata/v1.metadata.json", "_temporary": "_temporary/0/part-1.tsv"}
    companions |= {it: it for it in ["more.tsv.part", "edges.tsv.gz", "nodes.csv"]}
    for number, (kind, name) in enumerate(companions.items()):
        write(f"folder{number}/edges.tsv", plain)
        write(f"folder{number}/{name}", gzip.compress(plain) if name.endswith(".gz") else plain)
        assert kind in rig.refusal(f"wcc --input folder{number}").lower()


@pytest.mark.parametrize("superstep", [0, 2])
def test_p93_options_of_the_input_outlast_a_loss(rig: Rig, superstep: int) -> None:
    edges, lone = draw_edges(30_000, 90_000), [(70_001,), (70_002,), (5,)]
    table = [(target, 1999, weight, source) for source, target, weight in edges]
    expected = distances(edges + [(b, a, weight) for a, b, weight in edges], [70_001, 70_002])
    for graph, vertices in [
        (write("e.csv", as_text(["bykA", *table], ",")), write("v.csv", as_text(lone))),
        (write_parquet("e.parquet", "b y k A", table), write_parquet("v.parquet", "id", lone)),
    ]:
        job = f"{PATHS} {graph} --columns A,b,k --undirected --vertices {vertices}"
        assert rows(rig.finish_through_a_loss(job, superstep)["job"]) == expected


def test_p94_every_command_says_what_it_has_read(rig: Rig) -> None:
    text, table = write("e.csv", "dst,src\n2,1\n"), write_parquet("e.parquet", "dst src", [(2, 1)])
    for file in [text, table]:
        job, small = rig.submit(f"wcc --input {file}"), f"--input {file} --workers 1"
        commands = [f"wait {job} --store store", f"status {job} --store store"]
        commands += [f"run wcc {small} --output r{job}", f"prepare {small} --output p{job}"]
        for said in map(succeed, [*commands, f"verify wcc --input {file} --output {job}"]):
            assert 'the source is column 2 "src"' in said and "the first edge is 1 -> 2" in said


def test_p96_preparing_outlives_a_worker(rig: Rig) -> None:
    edges = draw_edges(60_000, 300_000)
    rig.add("client", f"prepare --input {write('e.tsv', as_text(edges))} --output graph --job-id graph")
    rig.until("graph", lambda it: it["loaded_fraction"])
    rig.kill("w1")
    assert rig.nodes.pop("client").wait() == 0 and rig.until("graph")["attempt"] > 1
    written = [it.stat().st_mtime_ns for it in Path("graph").rglob("*") if it.is_file()]
    assert Path("graph/_SUCCESS").stat().st_ctime_ns >= max(written)
    assert rig.answer(f"{PATHS} graph") == distances(edges)


@pytest.mark.parametrize("kind", ["web", "power-law", "road"])
def test_p98_a_generated_graph_is_the_same_however_it_is_made(rig: Rig, kind: str) -> None:
    url, recipe = (
        f"generated:{kind}?scale=10&seed={SEED}",
        f"generate {kind} --scale 10 --seed {SEED} --copies 3",
    )
    succeed(f"{recipe} --files 5 --shuffle --uneven --format parquet --output whole")
    for share in range(3):
        succeed(f"{recipe} --files 7 --share {share}/3 --format csv --output shares")
    sums = [rig.answer(f"checksum --input {it}") for it in [f"{url}&copies=3", "whole --workers 3", "shares"]]
    assert sums[0] == sums[1] == sums[2]
    base = rig.answer(f"pagerank --repeatable --input {url}")
    expected = {copy << 10 | vertex: rank / 3 for copy in range(3) for vertex, rank in base.items()}
    assert rig.answer("pagerank --input whole") == pytest.approx(expected, rel=1e-9, abs=0)


def test_p90_p118_a_damaged_input_harms_no_process(rig: Rig) -> None:
    random, expected = Random(SEED), distances(EDGES)
    checked = write_parquet("checked.parquet", "src dst weight", EDGES, write_page_checksum=True)
    for file in [checked, *in_every_format("a", EDGES, 500)]:
        for number in range(10):
            content = bytearray(Path(file).read_bytes())
            content[random.randrange(len(content)) if number % 2 else random.randrange(-600, 60)] ^= (
                1 << number % 8
            )
            outcome = rig.outcome(f"{PATHS} {write(f'{number}{file}', bytes(content))}")
            if isinstance(outcome, str):
                assert "signal" not in outcome and "broke down" not in outcome
            elif file == checked:
                assert outcome == expected


def test_p160_a_queued_job_reads_what_was_submitted(rig: Rig) -> None:
    blocker = rig.submit("checksum --iterations 100000000 --input generated:chain?length=9")
    for folder in ["changed", "added", "away"]:
        write(f"{folder}/a.tsv", as_text(EDGES))
    changed, added, away = (rig.submit(f"{PATHS} {it}") for it in ["changed", "added", "away"])
    write("changed/a.tsv", as_text(EDGES[::-1]))
    write("added/b.tsv", "1\t9999\t1\n")
    Path("away").rename("elsewhere")
    succeed(f"cancel {blocker} --store store")
    assert "has changed" in fail(f"wait {changed} --store store")
    assert rows(rig.finish(added)["job"]) == distances(EDGES)
    assert rig.until(away, lambda it: "a.tsv" in (it["reason"] or ""))["state"] != "failed"
    Path("elsewhere").rename("away")
    assert rows(rig.finish(away)["job"]) == distances(EDGES)


def test_p161_a_path_on_a_missing_disk_is_refused() -> None:
    for name in ["disk/e.tsv", "e.tsv"]:
        write(name, as_text(EDGES))
    write("fstab", f"/dev/none {Path('disk').resolve()} ext4 defaults 0 0\n")
    system("mount --bind fstab /etc/fstab")
    try:
        for paths in [
            "disk/e.tsv --output a",
            "e.tsv --output disk/b",
            "e.tsv --output c --store disk/store",
        ]:
            assert "fstab" in fail(f"run wcc --workers 1 --input {paths}")
            succeed(f"run wcc --workers 1 --input {paths} --ignore-fstab")
    finally:
        system("umount /etc/fstab")
