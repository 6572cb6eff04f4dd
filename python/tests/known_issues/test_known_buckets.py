"""Open bugs with buckets that are late, refuse, or have limits. Each has a page in journal/bugs."""

import re
import subprocess
import threading
import time
from contextlib import suppress
from email.utils import formatdate
from pathlib import Path

from buckets import HANG_UP, Bucket, Reply, Request, error
from buckets import bucket as bucket
from cases import IDLE, log, promise_state, start_cluster, submit, watch, write_table
from open_bugs import BrokenPromise, fails_on_request
from sites import Site, attempt, do, status
from sites import site as site
from support import wait_until

STORE = "s3://bucket/store"
ONE_DELETED = "--b\r\nContent-ID: 0\r\n\r\nHTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n--b--\r\n"


@fails_on_request("late-piece-spoils-an-output-under-sse-kms")
def test_a_late_piece_does_not_spoil_an_output_whose_tags_are_no_digests(bucket: Bucket, site: Site) -> None:
    first_pieces: dict[str, Request] = {}

    def delay_first_pieces(request: Request) -> None:
        time.sleep(0.1)
        is_piece = (
            "partNumber" in request.query and request.key.startswith("out/part-") and not request.source
        )
        if is_piece and first_pieces.setdefault(request.query["uploadId"], request) is request:
            time.sleep(1.2)

    def is_spoilt(seen: dict[str, str]) -> bool:
        return "written again" in (seen["reason"] or "")

    for part in range(8):
        edges = "".join(f"{100 + n * 37 % 2000},{100 + n * n % 1999}\n" for n in range(part, 8000, 8))
        bucket.objects[f"in/part-{part}.csv"] = bucket.stored(f"src,dst\n{edges}".encode())
    bucket.has_random_tags, bucket.meddle = True, delay_first_pieces
    start_cluster(site, "ab")
    submit("pagerank --input s3://bucket/in --output s3://bucket/out --output-format tsv")
    seen = watch(is_spoilt)
    assert first_pieces and (seen["state"] == "done" or is_spoilt(seen)), seen
    promise_state("done", seen)


@fails_on_request("first-part-outgrows-what-s3-can-copy")
def test_an_output_whose_first_part_has_over_5_gib_is_published(bucket: Bucket, site: Site) -> None:
    def refuse_large_copies(request: Request) -> Reply | None:
        source = bucket.objects.get(request.source)
        if source and source.size > 5 << 30 and "x-amz-copy-source-range" not in request.headers:
            return error(400, "InvalidRequest")
        return None

    pages = [f"https://example.org/{n:04}/{'a-long-title-' * 12}" for n in range(4000)]
    write_table("links.parquet", src=pages * 2, dst=pages[1:] + pages[:1] + pages[63:] + pages[:63])
    write_table("seeds.parquet", id=pages)
    bucket.meddle = refuse_large_copies
    start_cluster(site, "a")
    search = "bfs --input links.parquet --ids string --seeds seeds.parquet --each-source"
    submit(f"{search} --output s3://bucket/out --output-format tsv")
    seen = watch(lambda it: "InvalidRequest" in (it["reason"] or ""), 600)
    assert seen["state"] == "done" or "InvalidRequest" in (seen["reason"] or ""), seen
    promise_state("done", seen)


@fails_on_request("region-in-the-body-of-a-rejection-is-not-followed")
def test_the_region_in_the_body_of_a_rejection_is_followed(bucket: Bucket, site: Site) -> None:
    def reject_other_regions(request: Request) -> Reply | None:
        headers = {} if request.key else {"x-amz-bucket-region": "eu-central-1"}
        if "/eu-central-1/s3/" not in request.headers["Authorization"]:
            rejection = error(400, "AuthorizationHeaderMalformed", "<Region>eu-central-1</Region>")
            return rejection._replace(headers=headers)
        return Reply(200, b"", headers) if request.method == "HEAD" and not request.key else None

    bucket.objects["in/part-0.csv"] = bucket.stored(b"src,dst\n1,2\n2,3\n")
    bucket.meddle = reject_other_regions
    reply = attempt("lockstep run pagerank --input s3://bucket/in --output out --workers 2 --threads 1")
    if reply.returncode and re.search("AuthorizationHeaderMalformed|400", reply.stderr):
        raise BrokenPromise(reply.stderr)
    assert reply.returncode == 0, reply.stderr


@fails_on_request("late-beacon-undoes-a-leaders-farewell")
def test_a_late_beacon_does_not_undo_its_leaders_farewell(bucket: Bucket, site: Site) -> None:
    leader = site.lead(STORE, "--failure-timeout 20s")
    [beacon] = [key for key in list(bucket.objects) if "/coordinators/" in key]
    site.start(f"coordinator --store {STORE} --failure-timeout 20s")
    wait_until(lambda: "standing by" in log())
    time.sleep(3)
    is_held, is_leaving, may_land, has_landed = (threading.Event() for _ in range(4))

    def delay_one_write(request: Request) -> Reply | None:
        if (request.method, request.key) == ("PUT", beacon) and not is_held.is_set():
            is_held.set()
            may_land.wait(30)
            reply = bucket.answer(request)
            has_landed.set()
            return reply
        # The standby could by chance look between the two writes.
        if (request.method, request.key) == ("GET", beacon) and is_leaving.is_set():
            has_landed.wait(30)
        return None

    bucket.meddle = delay_one_write
    assert is_held.wait(10)
    time.sleep(2)
    is_leaving.set()
    leader.terminate()
    # A leader that waits for its write gets the reply in time for its farewell.
    with suppress(subprocess.TimeoutExpired):
        leader.wait(1.5)
    may_land.set()
    leader.wait()
    left = time.monotonic()
    wait_until(lambda: attempt(f"lockstep status --store {STORE}").returncode == 0)
    if (seconds := time.monotonic() - left) > 10:
        raise BrokenPromise(f"the cluster had no leader for {seconds:.0f} s")


@fails_on_request("slow-writes-beside-an-output-are-given-up-for-ever")
def test_slow_writes_beside_an_output_only_delay_its_job(bucket: Bucket, site: Site) -> None:
    """Another job's checkpoints have the leader write its log often, and those writes are quick."""

    def answer_late(request: Request) -> Reply:
        reply = bucket.answer(request)
        time.sleep(2 * (request.method == "PUT" and request.key.startswith("outputs/")))
        return reply

    bucket.meddle = answer_late
    site.lead(STORE, "--failure-timeout 10s")
    for name in "ab":
        site.work(name, STORE)
    Path("edges.tsv").write_text("1\t2\n2\t3\n")
    Path("idle.py").write_text(IDLE)
    common = f"--input edges.tsv --workers 1 --store {STORE}"
    do(f"lockstep submit idle.py --compile never --checkpoint-every 1 --output other --job-id other {common}")
    wait_until(lambda: (status("other", STORE)["checkpoint_superstep"] or 0) > 100)
    do(f"lockstep submit wcc --output s3://bucket/outputs/components --job-id job {common}")
    promise_state("done", watch(seconds=130, store=STORE))


@fails_on_request("throttled-submitter-fails-a-job-on-string-ids")
def test_a_job_on_string_ids_outlasts_a_bucket_that_throttles_its_submitter(
    bucket: Bucket, site: Site
) -> None:
    write_table("links.parquet", src=["a.org", "b.org"], dst=["b.org", "c.org"])
    bucket.objects["links/part-0.parquet"] = bucket.stored(Path("links.parquet").read_bytes())
    start_cluster(site, "a")
    mended = time.monotonic() + 20
    bucket.meddle = lambda _: error(503, "SlowDown") if time.monotonic() < mended else None
    submit("wcc --input s3://bucket/links")
    seen = watch()
    assert seen["state"] == "done" or "--ids string" in seen["reason"], seen
    promise_state("done", seen)


def list_as_azure(bucket: Bucket) -> Reply:
    """Azure's paths begin with the account, so each key still has the container's name."""
    rows = "".join(
        f"<Blob><Name>{key.removeprefix('bucket/')}</Name><Properties>"
        f"<Last-Modified>{formatdate(it.written, usegmt=True)}</Last-Modified>"
        f"<Etag>{it.tag}</Etag><Content-Length>{it.size}</Content-Length>"
        "<Content-Type>text/plain</Content-Type></Properties></Blob>"
        for key, it in sorted(bucket.objects.items())
    )
    return Reply(200, f"<EnumerationResults><Blobs>{rows}</Blobs></EnumerationResults>")


@fails_on_request("one-lost-reply-fails-a-large-table-and-generate")
def test_generate_outlasts_the_loss_of_azures_reply_to_a_list_of_blocks(bucket: Bucket, site: Site) -> None:
    uncommitted: dict[str, int] = {}
    committed: list[str] = []

    def play_azure(request: Request) -> Reply | None:
        """A list may name only blocks that no list has committed yet."""
        match request.query.get("comp"):
            case "list":
                return list_as_azure(bucket)
            case "batch":
                bucket.objects.pop("bucket/web/.generated-by-lockstep", None)
                return Reply(202, ONE_DELETED, {"Content-Type": "multipart/mixed; boundary=b"})
            case "block":
                uncommitted[request.key] = uncommitted.get(request.key, 0) + len(request.body)
                return Reply(201)
            case "blocklist" if request.key not in uncommitted:
                return error(400, "InvalidBlockList")
            case "blocklist":
                blob = bucket.objects[request.key] = bucket.stored(request.body, request.metadata)
                blob.size = uncommitted.pop(request.key)
                committed.append(request.key)
                return HANG_UP if len(committed) == 1 else Reply(201, b"", {"ETag": blob.tag})
        return None

    bucket.meddle = play_azure
    reply = attempt("lockstep generate web --scale 17 --files 1 --format tsv --output az://bucket/web")
    assert committed, reply.stderr
    if "InvalidBlockList" in reply.stderr and reply.returncode:
        raise BrokenPromise(reply.stderr)
    assert reply.returncode == 0, reply.stderr
