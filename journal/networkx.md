# A backend for NetworkX

**The problem.** `lockstep.pagerank(graph)` took a NetworkX graph, but only with integers or strings as nodes, and with Lockstep's defaults, which ignore weights.

**Converting.** NetworkX lets a backend convert a graph once and caches the result, which goes stale when a weight is changed in place. The backend therefore keeps only the numbered edges and their own dictionaries there, and each call reads the weights again.
Views and subclasses are listed anew, since nothing need clear their cache. A count of the edges also catches a method that raised halfway.
A converted graph could be a prepared one, which would make repeated searches cheap. That was neither built nor timed.

**Registering.** There is no `networkx.backend_info` entry point, because NetworkX loads those at its own import, and every user of NetworkX would pay for importing this package.

**What had to be matched.** NetworkX's tolerance is for each node. Its personalised ranks start equal and not at the preferences, which moves the update at which they stop. An undirected self-loop counts once.
A cutoff of 1.5 hops reaches two. With those, the answers on graphs of all four kinds agree to a relative 1e-9.

**NetworkX's tests.** Of the 233 in the eight modules for these functions, 232 pass, with NetworkX itself computing what the backend lacks or declines. The other expects strong components in Tarjan's order.
`harmonic` is an estimate, and `cdlp` is another algorithm than NetworkX's label propagation, so neither is offered.
