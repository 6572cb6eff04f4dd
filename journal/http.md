# Serving HTTP

## The problem

`--http` was one file over `tiny_http`: a thread for each request, no limit on connections or headers, and one question to the
coordinator's machine for each request. Now every coordinator serves, a page polls it, and an orchestrator restarts a process
whose `/healthz` fails. So a caller must neither load the event loop nor be able to fail a probe.

`hyper` and `tokio` were already built for the store, so the server is theirs, on one thread. The one new crate is `prometheus`,
without its default features. No other server was tried.

## Floods

A Python script held N connections, asked again on each as soon as it was answered, and dialled again when it was hung up on.
Meanwhile a job ran on 4 workers, and another caller asked `/healthz` for 3.5 s. Dev build, on a machine that was far
overloaded by other work, so the times are rough.

| Design | 3,000 idle connections | 3,000 pollers of `/metrics` |
|---|---|---|
| 1. 256 connections; close the idlest, or else the one that has waited longest. All requests share one pace | 31 of 31 probes | 1 of 21: requests were closed before their turn |
| 2. Never close one that waits, and let only 192 wait. Probes and refusals skip the pace | 7 of 7 | 1 probe, answered only when the flood ended |
| 3. The same, but when full every reply closes its connection | 7 of 7, in 0.23 s at worst | 5 of 5, in 0.39 s at worst |

The first design looked right against idle connections. The second failed because pollers that are refused at once
are never idle, so they kept all 256 places. Each of the two failures is now a test.

In the third, the event loop took at most 0.03 of a core under 29,000 requests a second, against 0.01 with no flood. The HTTP thread took up to 0.7,
the process had at most 269 descriptors and 23 MiB, and the job stayed in its first attempt. With 64 workers the loop took 0.03
without a flood, and 0.05 under 100 pollers of the history. It was not measured with 1,000.

What is left: pollers that may read, being local or having the token, crowd out other readers. Of 5 scrapes during the last flood, all got a 503.

## Shared answers, not a cache

A cache with a short life would bound the questions too, but a caller who has just submitted or cancelled could then read the
state before that. Instead a reader joins a question that has not been put yet, and questions are put at a fixed pace.
`/api/cluster` leaves out each job's workers. One takes about 190 bytes, so 30 jobs of 1,000 workers would be about 6 MB a poll.

## Basic, not a login form

A cookie is sent to every port of its host, so any other service on the machine would get it. A token in a script's storage cannot guard
the page itself. Basic has neither fault and needs no code in the page. A browser sends it on behalf of other sites too, hence the check of `Origin`.

## Metrics

Messages and network bytes go back with a rollback. As counters, Prometheus would take that for a restart and add the whole
total again, so they are gauges. `lockstep_jobs{state="failed"}` falls when old jobs are removed, so the alert for a failed job
goes by a timestamp.
