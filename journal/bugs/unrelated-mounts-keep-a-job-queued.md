# Unrelated mounts that came and went kept a job queued

**Harm:** hang. **Status:** fixed. **Found by:** a tester of the later fixes to inputs.

**How it showed.** An input of 10,000 files had an empty disk within it, and another file system was mounted and unmounted every 0.2 s. The job stayed queued, although no disk was ever missing.

**Cause.** [The wait for an input's disk](input-on-a-missing-disk-is-left-out.md) doubted a listing if any mount had changed meanwhile and a listed disk had shown no files. Each retry was doubted anew.

**Fix.** A doubted listing is made again while those disks are held open, and is believed if each is still the same mount afterwards.

**Test.** `an_input_with_an_empty_disk_is_listed_although_other_mounts_keep_changing`.

**Cost.** Such an input is listed twice, and its empty disks are busy for `umount` meanwhile. A kernel before 5.8 does not number its mounts, so there the job still waits for a listing without a change.
