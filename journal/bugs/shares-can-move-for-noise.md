# Shares can move, and a worker can leave, for a busy host's noise

**Open in part.** It costs time, and no answer.

On a host with a load of 400 on 32 cores, sound workers of two threads were moved out for being slow. On 16 separate machines, three of four jobs without faults made a move of 8 to 12 s for a spell that had cost 3 to 5.

A move now needs [a loss as large as its cost](../a-move-must-pay.md), beyond the noise before it. `machines_that_are_slow_for_a_few_supersteps_each_cause_no_move` plays the second case.
A small job's move is priced at a second, so a host that starves one worker for a few seconds can still cause one. If it does so from the first superstep on, a third of that loss can be enough. Neither has a test.
The time to read an edge includes the wait for a core, so with 20 threads to a core a sound worker once measured 2.9 times as slow, and got a smaller share.

Noise can also keep a slow machine in. With 20 threads to a core, sound members' times swung by factors of 4 to 11, which hid that a machine with the least share still held every superstep up.
`a_machine_whose_link_is_slow_is_named_and_left_behind` failed in 2 of 20 runs there: once the machine stayed, and once it left only with a third move.
