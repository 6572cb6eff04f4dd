"""A report gives the user's own words back."""

import lockstep


def test_a_report_names_skipped_seeds_as_they_are(cluster: lockstep.Connection) -> None:
    skipped = ["https://x.org/?key=1", "https://x.org/?key=2"]
    ranks = cluster.pagerank([("a", "b")], seeds=["a", *skipped], missing_seeds="skip")
    assert sorted(ranks.report["missing_seeds"]["examples"]) == skipped
