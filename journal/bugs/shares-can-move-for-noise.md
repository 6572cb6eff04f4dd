# Shares can move, and a worker can leave, for a busy host's noise

**Open in part.** It costs time, and no answer.

On 16 separate machines, three of four jobs without faults made a move of 8 to 12 s for a spell that had cost 3 to 5.
A move now needs [a loss as large as its cost](../a-move-must-pay.md), beyond the noise before it. `machines_that_are_slow_for_a_few_supersteps_each_cause_no_move` plays that case.
In the supersteps, [the wait for a core](a-wait-for-a-core-passes-for-slowness.md) no longer counts where most members wait.

**What remains.** The time to read an edge includes the wait for a core, so with 20 threads to a core a sound worker once measured 2.9 times as slow, and got a smaller share.
A member reads on more threads than it has cores, so all wait there even on an idle host, and the rule of the supersteps does not carry over.
Time that a virtual machine's host withholds counts as slowness too, since the guest's scheduler does not see it as a wait.
