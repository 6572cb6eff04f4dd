# An output's first part can outgrow what S3 copies

**Harm:** a job fails after all its work. **Status:** open. **Found by:** a tester who played the providers' documented behaviour.

**How it showed.** `bfs --each-source` on 4,000 long URLs gave a part of 5.5 GiB. The job uploaded it, paused with `InvalidRequest` for 15 minutes, and failed.

**Likely cause.** The first part is published by one copy, and S3 copies at most 5 GiB in one request. Parts are cut by their vertices, on the assumption that each writes one short row.

**Test.** `test_an_output_whose_first_part_has_over_5_gib_is_published` is expected to fail. It runs only with `--runxfail`.
