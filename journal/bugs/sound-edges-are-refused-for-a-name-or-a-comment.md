# Sound edges are refused for a word in their file's name, or for comments that are numbers

**Harm:** broken promise. **Status:** fixed. **Found by:** a tester of the connectors.

**How it showed.** `roads.csv` and `roads_to_new_nodes.csv`, given one by one or in a list, are refused since the second "seems to list vertices", although its header is `src,dst`.
A short list under the comments `# 4` and `# 3`, which count its vertices and edges, is refused as an LGL graph. So is one with the sections `# 0` and `# 1`.
No option reads either. Release `eff07101` read both, and the changelog has no step for them.

**Cause.** `find_several` now makes all of a folder's checks for mixtures, and not only that for copies. `is_lgl` needs only one comment whose number is a source in another section,
if no source repeats within a section.

**Fix.** A file that is given by name counts as vertices only if that name has at most two words. LGL needs rows in two sections.
Sections whose numbers are each other's first ids are still refused, since that is a valid LGL graph too.

**Test.** `test_a_file_that_is_given_by_name_may_have_nodes_in_that_name` and `test_comments_may_give_the_numbers_of_vertices_and_edges`.

**Cost.** None.
