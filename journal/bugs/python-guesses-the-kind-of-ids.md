# Python took addresses for ids, and judged ids by the wrong column

**Harm:** wrong answer. **Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** UUIDs in Polars became their addresses in memory. A frame of `year`, `month`, `origin` and `dest` failed, as did `[]`
beside labels that are strings. A name with a comma could not be chosen, and a Spark frame lost its properties.

**Cause.** Python had its own, shorter lists of names, took the storage of any type for binary ids, and joined names with bare commas.

**Fix.** The engine says which columns hold the ids, through the hidden command `ask`. Polars' objects are read as a list's are, and unknown
binary types are refused. An empty table says nothing of ids. Names are quoted, and Spark writes the properties too.

**Test.** `test_containers.py` gives a random graph in every container, order of columns and kind of id. `test_schemas.py` has the single
cases.

**Cost.** One short process for each new list of names. An uncompiled run now needs the command too.
