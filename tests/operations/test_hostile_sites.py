"""What another site can do to a coordinator through a real browser: nothing."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from browser import chromium
from local_cluster import free_port
from support import lockstep, status

pytestmark = pytest.mark.needs("chromium")

CANCEL = "/api/jobs/endless/cancel"
POST_A_FORM = """action => {
    const form = Object.assign(document.createElement("form"), {method: "POST", action});
    document.body.appendChild(form).submit();
}"""


class Blank(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(b"<body>")


@pytest.fixture
def hostile_port():
    with ThreadingHTTPServer(("127.0.0.1", 0), Blank) as server:
        threading.Thread(target=server.serve_forever).start()
        yield server.server_port
        server.shutdown()


@pytest.fixture
def page():
    """In this browser every name leads to loopback, as a hostile site can make its own do."""
    with chromium("--host-resolver-rules=MAP * 127.0.0.1", "--no-proxy-server") as browser:
        yield browser.new_page()


def test_a_name_that_is_rebound_to_loopback_reads_nothing(cluster, page):
    cluster.coordinator(port := free_port())
    # A coordinator serves HTTP before it leads, and only a leader takes a worker in.
    cluster.workers("ash")
    assert page.goto(f"http://localhost:{port}/api/cluster").status == 200
    page.goto(f"http://hostile.test:{port}/healthz")
    assert page.evaluate("fetch('/api/cluster', {credentials: 'omit'}).then(reply => reply.status)") == 401


# A browser tells loopback where a request comes from by Sec-Fetch-Site, and other hosts only by Origin.
@pytest.mark.parametrize(("bound", "name"), [("127.0.0.1", "localhost"), ("0.0.0.0", "alpha.test")])
def test_another_site_cannot_cancel_with_the_token_that_a_browser_holds(
    cluster, page, hostile_port, bound, name
):
    cluster.coordinator(port := free_port(), bound)
    cluster.submit("endless", "pagerank", "generated:web?scale=8")
    token, url = lockstep("token", "--store", cluster.store).strip(), f"http://{name}:{port}"
    page.goto(f"{url}/healthz")
    # Logging in once makes the browser keep the token.
    log_in = """([path, token]) => {
        const request = new XMLHttpRequest();
        request.open("POST", path, false, "me", token);
        request.send();
        return request.status;
    }"""
    assert page.evaluate(log_in, ["/api/jobs/unknown/cancel", token]) == 404

    for host in "hostile.test", name:
        page.goto(f"http://{host}:{hostile_port}/")
        with page.expect_navigation() as navigation:
            page.evaluate(POST_A_FORM, url + CANCEL)
        assert navigation.value.status == 403
    assert status(cluster.store, "endless")["state"] == "queued"

    page.goto(f"{url}/healthz")
    assert page.evaluate("path => fetch(path, {method: 'POST'}).then(reply => reply.status)", CANCEL) == 200
