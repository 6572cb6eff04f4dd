# Files in the store, and paths that users give

## The problem

A job's log entry named every file by its absolute URL, also the tables and results that Python keeps in the store. So the client translated
paths between mounts, and each coordinator's start guessed which files had come along with a move. Eight open bugs came from those two guesses,
and each fix had made a new one. A client cannot tell a URL that the store has left from one that only other machines have.

## The options

| Option | Verdict |
|---|---|
| Let the beacon say at which of the store's URLs the leader sees it | It mends three of the eight, and keeps both guesses |
| Name every file under the store by its path there, users' files too | A user's path would mean another place after a move, and a later job under the former path needs `left_at` again |
| Resolve `store:PATH` as a job enters each process, and rebase its listing | A listing has absolute paths and versions in many places, and all would need rewriting |
| Name only Lockstep's own files so, and let `Store::open` resolve the name | Chosen. A listing keeps the name, so no reader changed |

A process learns its store once, as it starts. A client may have several stores, so it resolves names itself and tells its inspector which store is meant.

Python's tables have no version but their size. Each is written once, in a private folder with a random name, and the earlier code made the same assumption
after a move. A hash of the content would also notice an edit that keeps the size, but Spark writes its frames past the client, which would have to read them back.
In a bucket each read of such a table costs one more request, for its present ETag.

## What a user's path does now

It means the same place for as long as its job lives. If that lay in a store that has moved, the job waits for it, and a link at the former path lets it finish.
A restore can give unchanged files other times, which the earlier code accepted by their sizes, whole seconds and first bytes. That was a third guess. Such a job is now held,
gives up its checkpoints, and runs on the present files once it is resumed. The same goes for a job that has lost its listing, and cannot tell its own files from added ones.
Holding every job without a listing was tried first, but a fault test demands that a plainly changed input still fails.

Jobs of earlier releases keep their absolute URLs, also for Python's tables. Converting them would have kept most of the code that follows a move, for the jobs that are open during one upgrade.

## A place and its proof

`--ignore-fstab` travelled as a field of each process's options, as an argument, as a global and as a variable for children. A process now applies it once, and a `Place` carries a job's choice with its URL and tokens.
The global stays. Without it, the choice would have to reach every call that opens the store or the scratch folder, which is what this change removes.

## Backups

`store backup` keeps the rule of the shell loop that it replaces: it copies what has changed until the log stands still for one round. Copying the log last, in one pass, does not work,
since the files that it names may have been saved after their folder was copied. Copying it first fails too, since those files may be deleted before their turn.

## The cluster's status

Without a job, `status` printed every worker and then a hundred ended jobs, so on 800 workers the open jobs were 900 lines down. It now has at most 15 rows, the open jobs first.
Scripts need everything, and the Slurm script is one, so `--all` lists it.
