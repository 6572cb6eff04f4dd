# A tolerance is reached, or the job says that it was not

## The problem

`pagerank --damping 0.999 --tolerance 1e-9` stopped after 1,000 updates, its default cap, and reported success. On a cycle of two
vertices with two more that link to it, the first rank was then nearly a fifth from its limit. Nothing in the report could show that, because
vertices halted one superstep after the last update, and so the last aggregate was empty.

## Options

| Option | Verdict |
|---|---|
| Fail at the old cap of 1,000 | It refuses jobs that would converge: the case above needs about 21,000 updates |
| No cap | With a damping of 1, or one very near it, a periodic graph never converges, and the job holds its workers for ever |
| **Cap at what the damping can need** | An update's changes sum to at most 2 and shrink by the damping, so `log(T/4) / log(d) + 2` updates suffice with a factor of two to spare for rounding. The cap is kept from 1,000 to 100,000, and a job that gets there fails |

The master step now ends the job, which saves one superstep and leaves the last update's change in the final aggregate. The report
has that aggregate, and `converged`. The first member sends both with its parts, so they survive whatever the output survives,
except the loss of the log's last entries: a job that is recognised by its marker's receipt has no aggregators in its report.

`--max-supersteps` is the same protection for any program. It counts the supersteps of the one history that gives the answer, so
a rollback does not use any up.
