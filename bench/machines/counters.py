"""The kernel's own counts of a machine's network traffic, which the driver reads around each job.

They include the store's traffic, the packets' headers and what was sent again, none of which the status counts.
"""

import contextlib
import http.server
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fleet

PORT = 7081
INTERFACE_COLUMNS = {"received_bytes": 0, "dropped_packets": 3, "sent_bytes": 8}
TCP_NAMES = {"sent_segments": "OutSegs", "retransmitted_segments": "RetransSegs", "retransmission_timeouts": "TCPTimeouts"}


def read_own():
    """The bytes are those of all interfaces but loopback. TCP's counts include loopback."""
    lines = (line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    interfaces = [figures.split() for name, _, figures in lines if name.strip() != "lo"]
    counts = {name: sum(int(figures[column]) for figures in interfaces) for name, column in INTERFACE_COLUMNS.items()}
    rows = [line.split() for file in ["snmp", "netstat"] for line in Path("/proc/net", file).read_text().splitlines()]
    rows = [row for row in rows if row[0] in ("Tcp:", "TcpExt:")]
    tcp = {name: figure for names, figures in zip(rows[::2], rows[1::2]) for name, figure in zip(names, figures)}
    return counts | {name: int(tcp.get(theirs, 0)) for name, theirs in TCP_NAMES.items()}


class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(read_own()).encode())

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def serving(bind):
    with http.server.ThreadingHTTPServer((bind, PORT), Handler) as server:
        fleet.in_background(server.serve_forever)
        try:
            yield
        finally:
            server.shutdown()


def read(hosts):
    """Gives each machine's counts, or None for one that does not answer."""

    def ask(host):
        code, body = fleet.request(host, PORT, "GET", "/", timeout_seconds=5)
        return json.loads(body) if code == 200 else None

    with ThreadPoolExecutor(len(hosts)) as pool:
        return list(pool.map(ask, hosts))


def growth(before, after):
    """Gives the totals between two readings, and each machine's figures in the order of --machines."""
    each = [first and last and {name: last[name] - first[name] for name in first} for first, last in zip(before, after)]
    seen = list(filter(None, each))
    totals = {name: sum(counts[name] for counts in seen) for name in [*INTERFACE_COLUMNS, *TCP_NAMES]}
    return {"machines_seen": len(seen), **totals, "each": each}
