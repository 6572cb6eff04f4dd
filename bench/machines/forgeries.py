"""For each promise, a small lie to put into a sound record, which that promise's check must catch."""

import copy

import promises


def forge(record, lie):
    forged = copy.deepcopy(record)
    lie(forged)
    return promises.Record(forged.events)


def after_a_checkpoint(record):
    """The second status that shows one."""
    return [status for status in record.of("status") if status["checkpoint_superstep"]][1]


def lose_a_message(record):
    record.last("wait")["report"]["messages_received"] -= 1


def mark_late(record):
    for listing in record.of("listing"):
        listing["at"] += 60 * (promises.SUCCESS in listing["files"])


def add_a_late_part(record):
    listing = record.last("listing")
    record.events.append({**listing, "at": listing["at"] + 1, "files": {**listing["files"], "part-x.parquet": [1, ""]}})


def reopen(record):
    status = record.last("status")
    record.events.append({**status, "at": status["at"] + 1, "state": "running"})


def evict_a_bystander(record):
    status = after_a_checkpoint(record)
    status["workers"] = [*status["workers"], "bystander"]


def lose_the_marker(record):
    record.events.append({**record.last("fault"), "kind": "power", "lost": ["canaries/0", "output/_SUCCESS"]})


LIES = {
    "it finishes": lambda record: record.last("wait").update(code=None),
    "the answer is right": lambda record: record.last("verify").update(code=1),
    "no message is lost or doubled": lose_a_message,
    "done means written": mark_late,
    "the output only grows, until _SUCCESS": add_a_late_part,
    "it resumes from its last checkpoint": lambda record: after_a_checkpoint(record).update(superstep=0),
    "history is not rewritten": reopen,
    "too few workers do not advance": lambda record: after_a_checkpoint(record).update(state="running", workers=[]),
    "a wait has a reason": lambda record: after_a_checkpoint(record).update(state="paused", reason=None),
    "a retried submit is one job": lambda record: record.last("submit").update(stdout="another"),
    "only a fault's victims leave the job": evict_a_bystander,
    "a power cut loses no confirmed file": lose_the_marker,
    "every fault hit": lambda record: record.last("fault").update(at=0),
}


def unnoticed(record):
    """The promises whose check believes the lie."""
    return [promise for promise in promises.PROMISES if promise not in promises.check(forge(record, LIES[promise]))]
