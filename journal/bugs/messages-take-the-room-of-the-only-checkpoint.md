# Messages take the room of the only checkpoint

**Harm:** starting over. **Status:** open. **Found by:** a check of the promises.

**How it showed.** When messages fill the scratch disks, the protected checkpoint is deleted although the store has none.

**Cause.** The leader has a worker shed whatever is in the way, since the executor does not wait for an upload.

**Fix.** None yet. The last safe checkpoint should go only after its upload.

**Test.** `messages_take_the_room_of_the_last_safe_checkpoint_only_after_its_upload` is expected to fail.
