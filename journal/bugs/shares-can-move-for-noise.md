# Shares can move, and a worker can leave, for a busy host's noise

**Open.** It costs time, and no answer. It has no test.

On a host with a load of 400 on 32 cores, sound workers of two threads were moved out for being slow. Machines on equal links still make one or two moves that gain nothing.
On 16 separate machines, three of four jobs without faults spent 8 to 12 s outside their supersteps, most likely in moves. [The page on shares](../shares.md) has the rule, and the scripted cases that it misses.
