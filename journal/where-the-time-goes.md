# Where the time goes on 800 workers

## The questions

One host cannot answer these, since its links cost nothing and its machines are all equally fast.

1. In each phase, are the machines busy, or waiting for a few? Why are the last ones last?
2. Is the ending's stall of 55 s gone, and what do three losses cost now that parts are written at once?
