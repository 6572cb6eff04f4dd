# Running a Python program executed files that lay in the working folder

**Harm:** security. **Status:** fixed. **Found by:** the review of `2fdcd74` that listed the bugs.

**How it showed.** An `argparse.py` or `numpy.py` in the working folder ran with the user's rights, wherever the program was.

**Cause.** The command started `python -m lockstep.compile`, which puts the working folder first on the path.

**Fix.** It passes `-P`. The compiler is also imported before the program's own folder joins the path.

**Test.** `test_no_file_of_the_working_folder_is_run`.

**Cost.** None.
