# A late piece spoils an output under SSE-KMS

**Harm:** the output is written again, and the job fails after five. **Status:** open. **Found by:** a tester who played the providers' documented behaviour.

**How it showed.** Under SSE-KMS, two uploads of the same bytes get different ETags. A piece that was a second late was sent again. The first request then landed and replaced it, so the completion got `InvalidPart`. Release 0.2.1 is not affected.

**Likely cause.** `put_piece` keeps the ETag of the first reply, and `complete` takes `InvalidPart` for the loss of the upload. It could take the ETags that the server lists.

**Test.** `test_a_late_piece_does_not_spoil_an_output_whose_tags_are_no_digests` is expected to fail. It runs only with `--runxfail`.
