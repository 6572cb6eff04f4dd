# One reply that ignores its range evicts a worker

**Found by** a benchmark on 32 machines, whose store was SeaweedFS.

**How it showed.** A worker read a saved partition after a move, and one of its requests for a range was answered with 200 instead of 206. It was evicted as refused, and the job rolled back. The same request succeeded later.

**Cause.** The bucket's client took such a reply for a server that cannot serve ranges of that object, as Google's cannot for some compressed ones. We did not find why SeaweedFS gave it. Its machines were overloaded at the time.

**Fix.** The request is sent once more, and only a second such reply is a refusal.

**Test.** `a_range_that_is_ignored_once_is_asked_for_again` in `crates/store/tests/store/replies.rs`.
