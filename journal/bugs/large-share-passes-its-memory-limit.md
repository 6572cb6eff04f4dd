# A worker with a billion edges on scratch passes `--memory`

**Harm:** lost work. **Status:** open. **Found by:** [the Lean runs](../lean.md).

**How it showed.** The limit was 3,343 MiB. Of 64 workers with ids in URL order, half passed it, and the largest peaked at 3,567 MiB. With hashed ids all 16 workers kept to it
while they loaded, and passed it in the first two supersteps. One reached 3,683 MiB on a machine of 3,983, where the kernel killed it.

**Cause.** It is not known. Frames that wait to be folded, and the holes that they leave in the heap, are the first suspects.

**Test.** There is none yet. One worker with that share keeps its limit, and so do four with small shares.
