# Authentication and TLS

**The problem.** Anyone who reached a port could submit a job, and so run code, and each connection took a thread.

## Choices

- **One raw public key, derived from the store's secret.** Certificates would bring in clocks and host names, and all who can
  read the store are equally trusted anyway.
- **Connections to a coordinator are always encrypted.** They carry little, so only links have an option.
- **Two sessions for a link,** unless it is clear and within one machine. The worker must authenticate a caller before its executor hears of it, and a session of rustls cannot
  move between processes. Extracting its keys would have meant a record layer of our own.
- **A user's binary makes its own links,** for the same reason. While it is being fetched, the executor calls its neighbours only to be waited for.
- **One thread conducts all handshakes** of a port, and a connection gets its own only once it is proved and has spoken.
- **The fault tests' network holds the secret.** It lets links trickle a byte at a time, which inside a TLS record would deliver nothing. So it ends
  TLS on both sides and deals the same faults to the bytes within. Other tests use a relay that understands nothing.

## Measured

- **The library's random generator** gathers CPU jitter before its first byte: a test that drew two secrets took 32 to 34 ms of CPU. A coordinator, a worker, a
  client and an executor would pay that in turn. With the kernel's randomness, a test of six handshakes takes 12 ms in all.
- **The main job** is in [the table](#what-encryption-cost-the-main-job), and a later profile in [profile.md](profile.md). On a busy Xeon, the first version took 46.7 s of user time against 41.1 s in the clear
  on `web24`, and 58.0 against 51.8 on `kron24`, for 5.7 and 9.7 GiB sent in supersteps.
- **Copying costs more than the cipher.** In a profile of `kron24`, AES-GCM was 2.8% of all samples and `memmove`, for whatever caller, 6.4%. Of five copies
  of each byte outside the kernel, one was ours to remove, by giving records straight to the socket. Its gain was not measured apart. Decrypting in place needs a rustls that offers it.

## What failed

A call now takes more round trips, so the first version dialled on 16 threads instead of 8, and kept the rule that a slow or refused call gets a thread of its own and starts again.
With 1,000 workers on 32 cores the machine ran out of threads in four runs of six: they needed 2 to 5 attempts, and one was stopped after 35 s. Each repeated call was
also a repeated handshake. Now four threads take peers from a queue, wait out a slow call, and double only when all are stuck. One run in the clear and one encrypted
then took one attempt each, and 5.4 and 7.1 s against 5.3 to 6.9 s before authentication. The workers' peaks add up to 33 and 34 GiB against 27, which is mostly [shared pages of the binary](profile.md).

At first the session with the *worker* settled whether a link was encrypted, and all workers have one key. With one worker on `--tls always` and one on `never`, a
relay without the secret was sent a running job's frames in the clear, in two ways. It steered the second's call to that worker's own port, where both ends said "never" (2 tries
of 2). Or it fed the second's answer back to its own port, where it passed for a call (4 of 14). Now only the executors' session, which names both ends, turns encryption off,
and each step has a tag. The same relays then got nothing in 12 and 18 tries.

## What encryption cost the main job

[The main job](runs-on-one-machine.md#the-main-job) at commit `85f1bbf`, on 16 one-core workers of one machine (AMD EPYC), in seconds from submission to durable output.
Each figure is the median of three alternating rounds, with the range, and every answer was verified. To repeat them: `bench/tables main`.

| Graph | Links in the clear | Encrypted | With three losses, clear | Encrypted |
|---|--:|--:|--:|--:|
| `web24` | 6.28 (5.62–7.01) | 6.87 (6.26–7.06) | 13.4 (12.9–13.5) | 14.1 (13.6–14.3) |
| `kron24` | 8.31 (8.10–8.42) | 9.19 (8.22–9.70) | 15.6 (14.7–16.3) | 16.0 (15.5–16.8) |

By medians, encryption adds 9 to 11%, or 3 to 5% with losses; single rounds gave from −2 to 26%. It takes about 2 MiB a worker.
What authentication alone costs is [lost in the noise](profile.md). With 1,000 workers on 32 cores, making the links took 1.1 to 2.0 s before it,
and in one run each 1.6 s in the clear and 2.5 s encrypted (`fc3e8af`; `bench/main-job --workers 1000`).
