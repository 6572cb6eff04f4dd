# An input that was named through a link was refused although all of its disks were mounted

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of [the fix for missing disks within an input](input-on-a-missing-disk-is-left-out.md), which had caused it.

**How it showed.** `/etc/fstab` listed a point within the input that was a link, and that lay on another mount. `run` read the input by its real path, but refused it as "nothing is mounted there" if it was named through a link.

**Cause.** The links in a listed point are followed only on the disks above the input's path as it is spelt. The point thus kept its link, and nothing was mounted under that name.

**Fix.** Before a point holds anything up, all of its links are followed, and it counts as mounted if they lead to a mount. An unrelated disk that hangs is still not asked, since the input reaches into that point.
This also covers a link that lies within the input.

**Test.** `an_input_behind_a_link_is_read_if_its_disk_is_mounted_and_is_listed_through_another_link`.

**Cost.** A few looks for a point that would otherwise be reported as missing.
