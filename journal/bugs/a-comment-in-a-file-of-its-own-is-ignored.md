# A commented header in a file of its own is ignored

**Harm:** a wrong answer. **Status:** fixed. **Found by:** a tester of the fixes to inputs.

**How it showed.** One file held only `# weight,source,target`, and the part beside it had the row `5,11,12`. The job read the edge from 5 to 11, and gave no warning. Under `# target,source` every edge was reversed.
With a row below the comment, the folder is refused. Release `eff07101` has the same bug.

**Cause.** [A header without rows is checked against the files that lack one](header-in-a-file-of-its-own-is-ignored.md), but not if it is a comment. `read` in `crates/formats/src/text/top` drops the names when the file ends among its comments.

**Fix.** Where the table's first file with rows has no names, the comments of a file without rows are checked as if they stood above those rows.

**Test.** `test_parts_are_not_read_against_the_commented_header_beside_them` and `parts_are_not_read_against_the_header_beside_them`.

**Cost.** A file that holds only a comment like a header, such as `# user id`, is refused beside files without a header that do not fit it.
