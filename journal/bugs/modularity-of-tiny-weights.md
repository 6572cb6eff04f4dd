# `louvain` reported a wrong modularity for tiny weights

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the engine.

**How it showed.** With weights of 1e-170, the report gave two joined triangles a modularity of 0.857 in place of 0.357. `verify` refused the right
communities.

**Cause.** The squares of the degrees underflowed, and so did the products of volumes in the reference.

**Fix.** If the weights sum to less than 1e-100, degrees are squared as shares of that sum. A sum that is no normal float fails the job. The reference
divides before it multiplies.

**Test.** `the_modularity_does_not_depend_on_the_unit_of_the_weights` and `right_communities_are_accepted_in_any_unit_of_the_weights`.

**Cost.** Such a graph takes one more superstep.
