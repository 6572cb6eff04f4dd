# A log with a hole, and the log's version

**The problem.** A coordinator read the log up to the first empty position and took that for its end. At `cfb7f4f` we removed
entry 0, 1, 2 or 9 from a log of ten and started a coordinator. Each time it led and wrote its bid into the hole. With entry 1 gone it
then panicked in the ledger, because the next entry was about a job that had never been submitted. The entries were postcard, which has
no field names, and had no version. A new field in `JobSpec` would have made every older store look damaged.

## Finding a missing entry

| Option | What it finds | Cost |
|---|---|---|
| Read one position past the first empty one | A single hole, but not two in a row | One get |
| List the log | Any hole, but not a lost end | A request for each thousand entries in a bucket |
| Record the length in the leader's beacon | A lost end, unless the beacon is lost too | One more put after each append, off the critical path |
| Record the length in an object of its own | The same | The same, and a new kind of object in the store |

We use the first three. A scrub lists the log and reads the beacons, before a coordinator's first decision and regularly afterwards. It reads
again only those entries whose version has changed. A bid, and the first append after a long silence, make only the cheaper two
checks, so that a takeover does not wait for a listing of a long log. Other appends make none.

Only a leader's beacon gives a length. In a folder a standby can read an entry before it is synced, and after a power cut its beacon would
claim an entry that was never durable.

The checksum already covered an entry's position, but an entry from another store at the same position passed. Each entry now holds the
checksum of the one before it.

A leader that finds a hole behind it could go on, since it has the whole ledger in memory. It exits instead, because no successor could
take over from it, and the operator should learn that while a backup still has the entry.

The first version refused a sound store in three cases, each of which we then showed in a test. A damaged beacon could give too great a length,
so beacons now have a checksum. The beacon of a leader whose store had been emptied under it stopped every later coordinator, so one that finds
neither a secret nor a log deletes the beacons. A mount that caches "not found", as NFS clients do, made a standby take an entry for a hole, so
it now lists the log and asks again. We tested that last case on a model of such a cache, and not on NFS.

## Telling the user

The exiting coordinator could leave its reason in the store. But such a note goes out of date when the entry is restored, and it would
be written to a store that may belong to a newer release. So a client that has had no answer for 3 s reads the log itself. The price is that
each waiting client reads the whole log once during a failover that takes longer than that.

## The encoding

| | Log of a small job, 9 entries | History of 1,000 supersteps on 4 workers |
|---|---|---|
| postcard | 2,517 bytes | 36,803 bytes |
| CBOR with field names | 8,841 bytes | 114,006 bytes |

Postcard with a version number would need a new version, and a copy of the old types, for each new field. We chose CBOR, in which a field
with a default needs neither. JSON cannot hold the infinite values that a history's aggregators may have. A field that a release does not know
is refused in the log, since ignoring a job's option could give a wrong answer, and is skipped in a history.

`crates/control/tests/encoding.rs` compares the encoding with a recorded one. It finds every field and variant by changing the bytes of a
postcard value one at a time, so nobody has to keep a list of samples up to date.

Beacons had the same fault, since their version lay behind fields that could change, and they are now CBOR too. Claims were JSON already, and
an unreadable one is taken to stand. Prepared graphs already had a format number and a recorded example.
