# A wheel that needs no compiler

Installing took a release build, and compiling a Python program called `cc` to link numba's object file as a shared library.

## The linker

| Option | Measured | Verdict |
|---|---|---|
| LLD from the `ziglang` package, against the C libraries that Python has loaded | 0.03 s a link. The package installs in 5 s and takes about 400 MB | Chosen |
| `zig cc -target x86_64-linux-gnu.2.28` from the same package | 4.1 s for the first link, which builds stubs into a cache, and 0.05 s later | The first call would be three times as slow, and would need a writable home |
| The `libwild` crate inside the command | 138 crates in its tree; not built | Every user's Rust program would compile a linker |
| A linker of our own, for one object file | Not built | It needs relocations for each processor, and a frame table for unwinding |

The library names the symbol versions of the client's glibc, as it did with `cc`. A worker with an older glibc may refuse it, and says so.

## The wheel

`maturin --zig` links the command against glibc 2.28 on any host, with no container. That took 2 min 44 s on a busy machine of 32 cores, and the wheel has 15 MB.
