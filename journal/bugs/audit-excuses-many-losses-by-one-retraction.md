# One reported retraction excused any run of changes to an output in the audit

**Harm:** test. **Status:** fixed. **Found by:** a review of the checks that had been loosened.

**How it showed.** A forged record in which a part is replaced twice passed, although its job reported one retraction.

**Cause.** Listings that lost a file one after another counted as one retraction, whichever commit the files came from.

**Fix.** A retraction excuses only the loss of the parts of one commit, and nothing once another part has come.

**Test.** `the_audits_checker_rejects_a_doctored_record_for_every_promise`, with the forgery `replace_a_part_twice_but_say_once`. No theme of the audit brings a retraction about, so only forgeries try this check. The end-to-end tests of `storage::commit` watch real ones.

**Cost.** None.
