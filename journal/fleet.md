# The fleet's runs of version 0.2.0

## The questions

One machine, and [the first runs on 16](sixteen-machines.md), leave these open.

1. Do coded checkpoints work among 800 workers with 86 million edges each, and what do three losses, or a quarter of the machines, cost there? One machine holds 800 workers only with a thousandth of that load.
   This needs the published 100 machines of 8 cores.
2. On 16 machines with a separate store, how does this version compare with `8565f6d` when the two take turns? The emulation has 16 workers, and links that cost no processor time.
3. Do the promises hold when real links are cut and machines lose their power? Six small machines answer that.
4. Does [the hashed Lean job](lean.md) run to its end? Its 1.1 TB of input and its saved graph need 84 disks for the store, beside the 64 workers.
