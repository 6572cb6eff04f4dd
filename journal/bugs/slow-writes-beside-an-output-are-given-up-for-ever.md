# Slow writes beside an output are given up for ever

**Harm:** a job does not start while another runs. **Status:** open. **Found by:** a tester of outputs and the queue.

**How it showed.** A bucket took two seconds for each write under the output's prefix, while the leader wrote its log there 25 times a second. The job stayed `queued` with "no answer in 1 s". On an idle cluster it was done in about 40 s.

**Likely cause.** Such a write is dropped as soon as it is late. The patience follows the ninth decile of the client's last 64 small uploads, so it never grows while nine quick writes come between two tries.

**Test.** `test_slow_writes_beside_an_output_only_delay_its_job` is expected to fail. It runs only with `--runxfail`.
