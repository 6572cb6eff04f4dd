"""What a check yields, and what that says of one job or cluster."""

from collections.abc import Callable, Iterator

from records import Events

# The promise was put to the test. This is empty because it is no evidence against the promise.
CASE = ""


def cases(is_tested: object) -> list[str]:
    return [CASE] if is_tested else []


def find(check: Callable[[Events], Iterator[str]], subject: Events) -> str | None:
    """Returns the first evidence against the promise, or else `CASE` if it was tested at all."""
    found = None
    try:
        for found in check(subject):
            if found:
                break
    except (LookupError, TypeError, ValueError) as error:
        return f"the record lacks something that the check needs: {error!r}"
    return found
