# With string ids, some headers became an edge

**Harm:** wrong answer. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** A repeated header was an edge if it followed a byte order mark, differed in case or stood in a
comment. So were `org.name,person.name` and `follower,followee,2019`.

**Cause.** Repeated headers were compared byte for byte. Any dotted name with `org` or `net` in it counted as a host,
and any number showed the line to be a row.

**Fix.** A byte order mark below the first line is an error, and repeated headers are compared without regard to case. A
host counts only as an id, and a reversed one only above others. A year is no evidence.

**Test.** `a_header_does_not_become_an_edge_between_strings`

**Cost.** Such first lines need `--no-header` if they are edges.
