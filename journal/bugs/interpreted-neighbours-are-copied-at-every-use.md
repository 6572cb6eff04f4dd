# An interpreted program copies `neighbours` at every use

**Harm:** time, which is quadratic at a hub. **Status:** open. **Found by:** a tester of the limits.

**How it showed.** A random walk on a star picked from `vertex.neighbours` for each token. It took 2 processor seconds with 5,000 leaves and 60 with 50,000. From about 110,000 on, the hub's call passed the default `--vertex-timeout`. `vertex.edges[nth].target` takes a second.

**Likely cause.** The property builds a new tuple of all targets at each use, where `edges` keeps its own for the call.

**Test.** `test_an_interpreted_hub_picks_from_its_neighbours_in_constant_time` is expected to fail. It runs only with `--runxfail`.
