# Three new checks gave a false reason, failed a job or took too long

**Harm:** a wrong remedy, a failed job and lost time. **Status:** fixed. **Found by:** a tester of the fixes to leaks.

**How it showed.** A Python whose NumPy was broken was said to lack the package, and one that could not start was called too old. One bare 400 from a gateway whose port takes both TLS and plain HTTP failed the job. A glob beside 200,000 other files took 27 s of processor time instead of 2, and beside 1.2 million it failed.

**Cause.** Exit code 1 stood for "no", although any exception gives it. A port that spoke TLS was taken to speak nothing else. The check of links matched every listed file against the glob.

**Fix.** The questions to Python answer with a code of their own. A port must also reject a second plain request. A file is matched only if it lies behind another user's link.

**Test.** `audit/aimed/test_verdicts.py`.

**Cost.** None.
