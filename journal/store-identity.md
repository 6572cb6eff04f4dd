# A store is bound to its URL

**Problem.** A backup has the live store's secret, beacons and open jobs. A worker on the copy joined the live cluster, and a coordinator on it ran the live
jobs into their real outputs. Three fixes tried to tell a copy by how its beacons change. None could, since a mount that caches looks like a copy, and so
does a live store that is full.

**Decision.** The file `identity` holds a random id, the format and the store's real URLs. Every process refuses the store by any other URL. The operator
then says which case it is: `store alias` for the same store, and `store adopt` for a copy. etcd's restore and PostgreSQL's timelines do likewise.
Adoption draws a new id and secret, drops the beacons, and logs `Adopted`, which holds the open jobs. A held job is not among the ledger's open jobs, so no
leader steps it, and cancelling it touches neither its claim nor its staging, which the original may be using.

| Where the identity could lie | Why not |
|---|---|
| The log's first entry | Entries are never replaced, so an adoption could not change it, and a migrated log begins with an old entry |
| The newest such entry in the log | Workers and clients would have to read the whole log, and `alias` would race a leader |
| The leader's beacon, copied from the log | A stopped cluster's beacon lacks a new alias, and a copy without `coordinators/` has none |
| **A file of its own** | Chosen. It costs each process one or two small reads at its start. The log still records each adoption |

None of the others was built, so there are no figures.

A store that has a log and no identity is refused too. It is an earlier release's, or a copy of some folders only. `store migrate` tells the two apart.
`store alias` refuses a copy if this machine also sees the original: it writes a probe through one URL and looks for it through the other.

**What it cannot do.** Equal bytes at the same URL cannot be told apart, as after a restore in place. The worker's lineage, the
log's scrub, the clients' check of the beat and the output's receipt stay for that.

## Where a URL has led

The identity lies on the store's own disk, so it cannot say that [this disk is away](bugs/unlisted-disk-of-a-store-is-not-missed.md). Only something outside the store can.

| Rule | Judgement |
|---|---|
| Found a store only on a command | Every first start in the manual would need a further step. An old copy under the mount point would still be served |
| Remember the store's id for each URL | Deleting a store and starting afresh would need a further step, and an old copy has the same id |
| **Remember the mounts and the real path, and take another store only while they are in place** | Chosen. Deleting or restoring a store needs no step, and an old copy is refused |

The first two were not built. The note also has the inode of `identity`, so that a container and its host, or a file server and its clients, know their common store by any mounts.
The rule is `node/src/known_stores.rs`. It does not replace the check of `/etc/fstab`, which also covers inputs, outputs and a machine's first start.
