# A refused checkpoint is reported as memory

**Harm:** a wrong figure in the report. **Status:** open. **Found by:** a tester of the loader.

**How it showed.** A checkpoint of `triangles --strict` outgrew `--scratch-limit`, and the job rightly went on without it. The report had a peak of about twice `--memory`, which no process had taken.

**Likely cause.** When the disk refuses a file, `BlobWriter::append` asks memory for all that the file has so far. `Blob::grow` counts those bytes although they do not fit, and a report in that moment adds them to the peak.

**Test.** `test_a_refused_checkpoint_is_not_reported_as_memory` is expected to fail. It runs only with `--runxfail`.
