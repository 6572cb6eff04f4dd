# A command that was given a copy of the store acted on the live cluster

**Harm:** lost data. **Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Found during the fixes. An operator restored a backup to another path and cancelled the copy's job. The live job was cancelled, and its checkpoints were deleted.
`submit` and `status` went to the live cluster too.

**Cause.** A backup has the secret and the live leader's beacon, and a client believed any leader that its store named.

**Fix.** Before its first request to a leader, a client asks whether the beat that it has read is the leader's latest. It also goes ahead once it has seen the beacon change.
Otherwise it waits for a coordinator of its own store, and says why. A leader whose last write of the beacon failed cannot tell and says yes, so that `status` still works on a full store.

At first any change of the beacon was enough, and a tester of the fix showed that a waiting command went ahead when its backup was refreshed. A client now sends no change to
a leader if a beacon that the leader has replaced is still there three seconds later. The next tester showed that it forgot that once the backup had been deleted, so it now remembers such leaders by their ids.

**Test.** `a_command_that_is_given_a_copy_of_the_store_does_not_reach_the_live_cluster`.

**Cost.** A client makes one more round trip to each leader, and sometimes reads the beacons twice. The protocol has one more request.
