"""Listens on one worker's wire, and counts the packets that are plainly not encrypted."""

import socket

from client import in_background
from machines import LISTEN_PORT

ALL_PROTOCOLS, ETHERNET_BYTES, TCP = 3, 14, 6
# Frames and assignments have these, and ciphertext has not in a lifetime.
CLEAR_MARKS = [bytes(12), b"/outputs/"]


class Wiretap:
    def __init__(self, cluster, worker):
        self.kinds = {cluster.network.host(name): "links" for name in cluster.workers if name != worker}
        self.kinds |= {cluster.network.host(name): "control" for name in cluster.coordinators}
        self.host = cluster.network.host(worker)
        self.counts = {kind: {"packets": 0, "clear": 0} for kind in ["links", "control"]}
        self.tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self.tap.bind((f"to-{worker}", ALL_PROTOCOLS))
        in_background(self.listen)

    def listen(self):
        while True:
            frame = self.tap.recv(1 << 17)
            packet = frame[ETHERNET_BYTES:]
            if frame[12:14] != b"\x08\x00" or packet[9] != TCP:
                continue
            hosts = [socket.inet_ntoa(packet[at : at + 4]) for at in (12, 16)]
            segment = packet[(packet[0] & 15) * 4 :]
            ports, payload = (
                [int.from_bytes(segment[at : at + 2]) for at in (0, 2)],
                segment[segment[12] >> 2 & 60 :],
            )
            kinds = [self.kinds[host] for host in hosts if host in self.kinds]
            if len(kinds) == 1 and self.host in hosts and LISTEN_PORT in ports and payload:
                self.counts[kinds[0]]["packets"] += 1
                self.counts[kinds[0]]["clear"] += any(mark in payload for mark in CLEAR_MARKS)
