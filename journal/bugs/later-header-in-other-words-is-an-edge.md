# The header of a file that was joined on became an edge between string ids

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Found during the fixes. Two files were joined with `cat`. The first had the header `src,dst`, or none, and the second `source,target`. With `--ids string`, the job had an edge from `source` to `target`.

**Cause.** A line further down was compared only with the file's own header.

**Fix.** A line that names a source, a target and nothing but well-known columns is refused. It could be an edge in a graph of words, so `--no-header` or columns by position admit it. A header whose names are not well known cannot be told from an edge.

The first fix failed, as a tester of the fix found, for `source,target,year` below `src,dst,year`, and for names after punctuation, as in `_from,_to` and `# from<TAB>to`. The names of the file's own header now count too, and punctuation around a name is passed over.

**Test.** `the_header_of_a_file_that_was_joined_on_is_no_edge_whatever_its_words`.

**Cost.** A graph of words that has the edge `from,to` needs `--columns 1,2`. Each row of string ids takes a few more comparisons, which was not timed.
