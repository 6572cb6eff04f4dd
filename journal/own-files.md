# Deleting only the cluster's own files

**Problem.** When a job ended, `jobs/ID` was deleted whole, and again at every sweep. A submission was refused only if the text of
its input or output began with that folder. A link, a glob such as `store/jobs/*/in`, or another job's id got past that check, and the
user's input or committed output was deleted.

Reading every other deletion found more of the kind. Any file under `coordinators/` was deleted once it had not changed for a while.
An old checkpoint's folder and the doctor's folder went whole. Any file in `clients/` went if its folder's name was 16 hexadecimal digits,
and the listing followed links to find it. A file in `history/ID` that was named after a Unix time passed for a history.
Scratch files have no names, and `generate`, `verify --cache` and `--report` delete nothing, so those needed no change.

**Options.**

- Refusing more paths cannot be complete. Files can be put in a folder by another program, or after the check.
- A folder with the job's random key in its name would be exact. It changes the store's layout, which the audit and many
  fault tests address by path, and a client uploads code before the job has a key.
- Deleting by name needs no new layout and no more requests, since a bucket is listed before a deletion anyway.

**Choice.** One table, `crates/store/src/owned.rs`, has the names that the cluster writes in each kind of folder, and only those are
deleted. On a disk the walk follows no link, and enters only directories that the cluster would make. The old refusal is gone.

The first draft of the table took any two numbers for a saved graph file, which would have matched a user's `graph/2024-11`. The first
number must now be one of the job's attempts.

A job whose input was `jobs/ID/graph/1-0` still overwrote and then deleted it. A job writes nothing before it is in the log, so the client
now lists the folder of a job that the user has named, and refuses it if such a file is there and the coordinator knows no such job.

**Limits.** A user's file that got exactly one of those names after the submission was deleted, so [a job's names now end in its random key](bugs/users-file-in-a-jobs-folder-is-deleted.md). A new kind of file that is missing from the table stays for ever;
the simulator and the storage tests fail on what a job leaves behind. Staging is still deleted whole, because the commit's safety rests on
its being gone, so an output inside a staging folder is refused.
