"""What a program means: a serial loop over real objects, which shares no code with the package.

Whatever is sent, aggregated or answered is copied by `copy.deepcopy`. Nothing is converted.
"""

import copy
from collections import namedtuple
from contextlib import suppress
from functools import reduce

Edge = namedtuple("Edge", "target weight")


class Oracle:
    def __init__(self, edges, start, *, combine=None, folds=None, constants=()):
        """`start` makes a first value. `folds` has a function and an empty total for each aggregator."""
        self.edges = {end: [] for edge in edges for end in edge[:2]}
        for source, target, weight in edges:
            self.edges[source].append(Edge(target, weight))
        self.values = {vertex: start() for vertex in sorted(self.edges)}
        self.combine, self.folds, self.constants = combine, folds or {}, constants
        self.awake, self.superstep = set(self.values), 0
        self.sent, self.given, self.requests, self.totals, self.responses = {}, {}, {}, {}, {}

    def copy(self, datum):
        return copy.deepcopy(datum, {id(it): it for it in self.constants})

    def run(self, function, **parameters):
        while self.awake or self.sent:
            received, self.sent, self.given, self.requests = self.sent, {}, {}, {}
            for vertex in sorted(self.awake | received.keys()):
                self.awake.add(vertex)
                function(call := Call(self, vertex), self.arranged(received.get(vertex, [])), **parameters)
                self.values[vertex] = call.value
            self.totals = {fold: reduce(self.folds[fold][0], items) for fold, items in self.given.items()}
            self.responses = {asker: self.copy(self.values[asked]) for asker, asked in self.requests.items()}
            self.superstep += 1
        return self.values

    def arranged(self, messages):
        if self.combine and messages:
            return [reduce(self.combine, messages)]
        with suppress(TypeError, ValueError):
            return sorted(messages)
        return messages


class Call:
    def __init__(self, oracle, vertex):
        self.oracle, self.id, self.superstep = oracle, vertex, oracle.superstep
        self.value, self.response = oracle.values[vertex], oracle.responses.get(vertex)
        self.edges = sorted(oracle.edges[vertex], key=place_of)
        self.neighbours = [edge.target for edge in self.edges]
        self.out_degree, self.vertex_count = len(self.edges), len(oracle.values)

    def send(self, to, message):
        self.oracle.sent.setdefault(to, []).append(self.oracle.copy(message))

    def send_to_neighbours(self, message):
        for target in self.neighbours:
            self.send(target, message)

    def request(self, of):
        self.oracle.requests[self.id] = of

    def aggregate(self, fold, item):
        self.oracle.given.setdefault(fold, []).append(self.oracle.copy(item))

    def aggregated(self, fold):
        return self.oracle.copy(self.oracle.totals.get(fold, self.oracle.folds[fold][1]))

    def vote_to_halt(self):
        self.oracle.awake.discard(self.id)


def place_of(edge):
    """The manual says that edges are in the order of their targets as unsigned numbers."""
    return edge.target % 2**64 if isinstance(edge.target, int) else edge.target, edge.weight
