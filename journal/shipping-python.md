# Shipping the submitter's whole program

## The problem

The pickle of a function was taken for the program. But a program is also the modules that it imports as it runs, the hooks of its classes, the settings of its process and the versions of its packages.
Each of those gave a job that was done with another answer than the script's own.

## The choice

Own modules travel by value, and become real modules on the workers. A module is made empty and then filled, so cycles of imports work. A variable that cannot be pickled fails only the call that reads it.

Shipping source files and importing them on the workers was tried first. Three things that had worked went wrong in silence: a `config.FACTOR = 3` in the script, the identity of an imported constant,
and a constant that is drawn at import. It would not serve what a script or a notebook defines itself, either.

| Part | How it reaches a worker |
|---|---|
| A module that a function imports | It is imported at submission. Workers refuse any other that is not installed |
| Hooks of classes and metaclasses | They are set after all has been loaded, so they do not run twice |
| Settings | One table has the context of `decimal`, NumPy's handling of errors, two limits of Python and the levels of loggers |
| Packages | A worker compares the versions of those that the program reaches. Finding them costs the submitter about 0.3 s |
| The seed of `hash` | It cannot, since it is set before Python starts |

## Wrong guesses

- The prototype refused any program that called `hash` and had a container. That included `hash((vertex.id, seed))` beside a list of seeds, which is the same in every process. Now only the call that hashes text fails.
- It kept no library for a program with a class of its own, which would have compiled such programs on every run. Hashing the attributes that the functions read is enough.
- It wrote a set as a persistent id that held its sorted items. An item that leads back to its set would then have been loaded into half a set.
- The workers' guard of imports asked `sysconfig` for the standard library's folder. On Python 3.15 that imports a module, and so called the guard again.
