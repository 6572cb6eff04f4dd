"""A result keeps to its own folder, whatever happens to the links around it."""

import os
from pathlib import Path

import polars

import lockstep

EDGES = polars.DataFrame({"src": [1], "dst": [2]})


def test_a_result_is_read_from_where_its_link_led_when_the_job_ran(temporary):
    os.symlink("monday", "latest")
    monday = lockstep.wcc(EDGES, output="latest", workers=1)
    os.remove("latest")
    os.symlink("tuesday", "latest")
    lockstep.wcc(polars.DataFrame({"src": [7], "dst": [8]}), output="latest", workers=1)
    assert sorted(monday.to_arrow()["id"].to_pylist()) == [1, 2]


def test_removing_a_temporary_result_follows_no_link(temporary):
    Path("mine").mkdir()
    Path("mine/notes").touch()
    with lockstep.wcc(EDGES, workers=1) as result:
        Path(result.url).with_name("link").symlink_to(Path("mine").absolute())
    assert not os.path.exists(result.url)
    assert os.listdir("mine") == ["notes"]
