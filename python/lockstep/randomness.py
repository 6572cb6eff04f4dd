"""The random numbers of an uncompiled run, which are those of `Random` in crates/program."""

from collections.abc import Iterator
from itertools import count

GOLDEN_GAMMA = 0x9E3779B97F4A7C15
EMPTY_RANGE = "randrange takes a number from 1 to 2**64 - 1"


def split_mix(state: int) -> int:
    bits = (state + GOLDEN_GAMMA) % 2**64
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EB % 2**64
    return bits ^ bits >> 31


def random_words(seed: int, vertex: int, superstep: int) -> Iterator[int]:
    yield from map(split_mix, count(split_mix(split_mix(split_mix(seed) ^ vertex) ^ superstep), GOLDEN_GAMMA))
