"""The pages of real clusters, in headless Chromium. No test reloads a page to see it change."""

import re
from urllib.parse import urlsplit

import pytest
from browser import chromium
from local_cluster import free_port, kill, pause
from playwright.sync_api import expect
from support import lockstep, status

pytestmark = pytest.mark.needs("chromium")
expect.set_options(timeout=60_000)

SMALL_GRAPH = "generated:web?scale=12"
ENDLESS = ("--iterations", 10**9)
HOSTILE = "<img src=x onerror=alert(1)><b id=injected>"
ROLLBACK_LINE, CHECKPOINT_MARK = 'polyline[stroke="#D55E00"]', 'polygon[fill="#009E73"]'


@pytest.fixture(scope="module")
def browser():
    with chromium() as browser:
        yield browser


@pytest.fixture
def port():
    return free_port()


@pytest.fixture
def console():
    """The errors in the page's console, which include what its security policy blocks."""
    return []


@pytest.fixture
def visit(browser, console):
    """Opens a page. It may never throw or ask another server, nor log an error that is not taken."""
    faults = []

    def visit(port, path, **options):
        page = browser.new_context(**options).new_page()
        page.on("console", lambda message: message.type == "error" and console.append(message.text))
        page.on("pageerror", faults.append)
        server = f"127.0.0.1:{port}"
        page.on("request", lambda request: urlsplit(request.url).netloc == server or faults.append(request))
        page.goto(f"http://{server}{path}")
        return page

    yield visit
    for context in browser.contexts:
        context.close()
    assert not faults
    assert not console


def take(console, pattern):
    console[:] = [error for error in console if not re.search(pattern, error)]


def test_a_page_follows_a_job_through_a_lost_worker_and_outlives_its_coordinator(
    cluster, port, visit, console
):
    coordinator = cluster.coordinator(port)
    workers = cluster.workers("ash", "birch", "cedar", "elm")
    cluster.submit(
        "rank", "pagerank", "generated:web?scale=18", "--iterations", 1000, "--checkpoint-every", 100
    )
    cluster.await_checkpoint("rank", 120)
    pause(workers[2])

    page = visit(port, "/jobs/rank")
    expect(page.locator("#barrier.alert")).to_have_text(re.compile(r"has waited .* for cedar\.$"))
    expect(page.locator("header .badge")).to_have_text("running")
    expect(page.locator("#request dd")).to_contain_text(["generated:web?scale=18", "rank", "iterations=1000"])
    expect(page.locator(".heat .awaited")).to_contain_text("cedar")
    expect(page.locator(f"#times {CHECKPOINT_MARK}")).not_to_have_count(0)
    expect(page.locator(f"#times {ROLLBACK_LINE}")).to_have_count(0)
    saved = status(cluster.store, "rank")["checkpoint_superstep"]

    kill(workers[2])
    expect(page.locator("header .badge")).to_have_text("done")

    def shows_the_history(page):
        expect(page.locator("#first-error")).to_contain_text("cedar")
        expect(page.locator("#events")).to_contain_text(f"rolled back to superstep {saved}")
        expect(page.locator(f"#times {ROLLBACK_LINE}")).to_have_count(1)
        expect(page.locator("#counts h2")).to_contain_text(["Active vertices", "Messages", "Aggregator"])
        expect(page.locator(".heat span")).to_have_count(3)
        expect(page.locator("#memory")).to_contain_text("MiB of 1 GiB")
        page.locator("#times [data-tip]").last.hover()
        expect(page.locator("#tip")).to_contain_text("1,000, attempt 2")

    shows_the_history(page)
    assert not console

    kill(coordinator)
    expect(page.locator("#connection")).to_contain_text("cannot be reached")
    cluster.coordinator(port)
    expect(page.locator("#connection")).to_be_empty()
    shows_the_history(visit(port, "/jobs/rank"))
    take(console, "ERR_CONNECTION|ERR_EMPTY_RESPONSE|status of 503")


def test_a_failed_job_shows_its_first_error_and_hostile_text_stays_text(cluster, port, visit):
    cluster.coordinator(port)
    cluster.workers(HOSTILE)
    edges = cluster.folder / f"{HOSTILE}.tsv"
    edges.write_text("1\t2\n2\tthree\n")
    cluster.submit("broken", "pagerank", edges)
    cluster.submit("sound", "pagerank", SMALL_GRAPH)

    token = {"Authorization": f"Bearer {lockstep('token', '--store', cluster.store).strip()}"}
    page = visit(port, "/", viewport={"width": 380, "height": 700}, extra_http_headers=token)

    def is_unharmed():
        expect(page.locator("main img, #injected")).to_have_count(0)
        assert page.evaluate("document.documentElement.scrollWidth") <= 380

    expect(page.locator("#past .badge")).to_have_text(["done", "failed"])
    expect(page.locator("#workers")).to_contain_text(HOSTILE)
    is_unharmed()

    page.get_by_role("link", name="broken").click()
    expect(page.locator("#first-error")).to_contain_text(f"{HOSTILE}.tsv, line 2")
    is_unharmed()

    page.go_back()
    page.get_by_role("link", name="sound").click()
    page.get_by_role("button", name="Edges").click()
    expect(page.locator(".heat strong")).to_have_text(f"{status(cluster.store, 'sound')['edges']:,}")
    page.locator(".heat div").hover()
    expect(page.locator("#tip")).to_contain_text(HOSTILE)
    is_unharmed()


def test_the_queue_and_a_pause_give_their_reasons(cluster, port, visit):
    cluster.coordinator(port)
    workers = cluster.workers("ash", "birch")
    overview = visit(port, "/")
    cluster.submit("first", "pagerank", SMALL_GRAPH, *ENDLESS, "--min-workers", 2)
    cluster.submit("second", "wcc", SMALL_GRAPH)
    expect(overview.locator("#running .badge")).to_have_text("running")
    expect(overview.locator("#queue a")).to_have_text("second")
    expect(overview.locator("#queue .reason")).to_contain_text("waiting for 2 workers")
    expect(overview.locator("#queue .reason")).to_have_text(status(cluster.store, "second")["reason"])

    page = visit(port, "/jobs/first")
    kill(workers[1])
    expect(page.locator("header .badge")).to_have_text("paused")
    expect(page.locator("#reason")).to_contain_text(status(cluster.store, "first")["reason"])


@pytest.mark.parametrize("host", ["127.0.0.1", "0.0.0.0"])
def test_cancelling_needs_the_token_and_off_loopback_so_does_looking(cluster, port, visit, console, host):
    cluster.coordinator(port, host)
    cluster.workers("ash")
    cluster.submit("endless", "pagerank", SMALL_GRAPH, *ENDLESS)

    def visit_with(token):
        page = visit(port, "/jobs/endless", http_credentials={"username": "me", "password": token})
        page.on("dialog", lambda dialog: dialog.accept())
        return page

    stranger = visit_with("a guess")
    if host == "127.0.0.1":
        stranger.get_by_role("button", name="Cancel job").click()
        expect(stranger.locator("#cancel-error")).to_contain_text("token")
    else:
        expect(stranger.locator("body")).to_contain_text("token")
        expect(stranger.locator("body")).not_to_contain_text("pagerank")
    assert status(cluster.store, "endless")["state"] != "cancelled"

    token = lockstep("token", "--store", cluster.store).strip()
    page = visit_with(token)
    page.get_by_role("button", name="Cancel job").click()
    expect(page.locator("header .badge")).to_have_text("cancelled")
    assert token not in page.content()
    take(console, "status of 401")


def test_a_page_whose_coordinator_comes_back_as_a_standby_links_to_the_leader(cluster, port, visit, console):
    first = cluster.coordinator(port)
    cluster.workers("ash")
    page = visit(port, "/")
    expect(page.locator("#workers")).to_contain_text("ash")

    leader_port = free_port()
    kill(first)
    cluster.coordinator(leader_port)
    status(cluster.store)
    cluster.coordinator(port)
    expect(page.locator("#connection")).to_contain_text("standby")
    expect(page.locator("#connection a")).to_have_attribute("href", f"http://127.0.0.1:{leader_port}/")
    take(console, "ERR_CONNECTION|ERR_EMPTY_RESPONSE|status of 503")


def test_the_pages_show_the_time_left_until_the_job_ends(cluster, port, visit):
    cluster.coordinator(port)
    cluster.workers("ash")
    cluster.submit("rank", "pagerank", SMALL_GRAPH, *ENDLESS)
    time_left = re.compile(r"^superstep [\d,]+ of 1,000,000,000, about [1-9][\d,.]* \w.* left$")
    expect(visit(port, "/").locator(".progress")).to_have_text(time_left)
    page = visit(port, "/jobs/rank")
    expect(page.locator(".progress")).to_have_text(time_left)

    lockstep("cancel", "rank", "--store", cluster.store)
    expect(page.locator("header .badge")).to_have_text("cancelled")
    expect(page.get_by_text(re.compile("about .* left"))).to_have_count(0)
