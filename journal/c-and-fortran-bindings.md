# C and Fortran bindings

## Problem

Ocean models are Fortran. Every node sees every launch, so a binding that costs several times the inline C++ launch
would set the step time at scale. The target is twice the C++ cost. Fortran also has no default arguments to carry a
call site, no destructors to release futures, and no way to clear the padding of a derived type.

## Interface decisions

- **One process-wide runtime**, as in MPI, so libraries pass no context. Creating it at the first call was rejected: a
  C++ main program with its own `Runtime` would silently get a second task stream.
- **Arguments are typed values, not a block of bytes.** Structures are refused, so no padding enters the stream digest,
  and `1.0` passed to a `real(8)` argument is an error. Views are checked for type and privilege in the same way.
- **Futures are slots with generations.** Raw pointers would turn a plain Fortran assignment into a use after free.
- **Call sites come from the return address and the DWARF line table.** Macros would force the preprocessor on every
  Fortran file. The first test run gave one line for six different launches: GCC had merged identical calls. The package
  now exports `-fno-crossjumping -fno-tree-tail-merge` for Fortran. A call other than a launch that is the last statement
  of a procedure was attributed to its caller until [a later fix](bugs-fortran-arguments.md#a-call-in-the-last-statement-of-a-fortran-procedure-gets-its-callers-call-site).
- **Strides are handled in C++.** The plan was to rely on `CONTIGUOUS`, but a probe showed that gfortran 12 passes
  `cells%depth` unpacked despite it, which would have read the wrong values.
- **The runtime finishes in a thread-local destructor**, because `exit` runs those before it destroys the static objects
  that pending tasks may use.

## Launch cost

`launch-cost` issues a ring stencil with four accesses and one argument through each interface in turn, nine times, and
checks that the results are equal. The figures are median nanoseconds of thread CPU time per replayed launch, with the
ratio to C++ in the same run. The machine (32 AMD EPYC cores) had a load average of 100 to 290 throughout, so ratios
vary by about 0.3 between runs, and only the first two steps are clearly larger than that.

| Step | Remote C++ | C | Fortran | Local C++ | C | Fortran |
| --- | --- | --- | --- | --- | --- | --- |
| One general path on `detail::issue_launch` | 14.5 | 40.6 (2.8) | 52.1 (3.6) | 88.5 | 202 (2.3) | 263 (3.0) |
| A path for scalar arguments; inline checks in tasks | 13.2 | 31.3 (2.4) | 38.8 (3.0) | 58.6 | 102 (1.7) | 133 (2.3) |
| A leaf function for predicted remote launches | 14.9 | 26.6 (1.8) | 32.4 (2.2) | 58.5 | 114 (1.9) | 140 (2.4) |
| No tail call from it; views checked in Fortran | 14.5 | 25.6 (1.8) | 28.9 (2.0) | 61.6 | 114 (1.8) | 144 (2.3) |
| The same code later, load average 220, median of 3 runs | 14.6 | 32.0 (2.1) | 38.2 (2.2) | 58.1 | 117 (2.0) | 147 (2.6) |

The first guess was that inlining the C++ matching code would be enough. It was not: with the access count, the form
and the argument types unknown at compile time, the one large function spent its time spilling registers. The leaf
function avoids that, at the price of repeating the comparison. A tail call from it looked free, but GCC then loaded and
stored all eight stack arguments. Checking views in Fortran, to save a call, gained nothing measurable.

Fortran misses the target, clearly so for local launches. Relative to the runtime's own share, a profile shows the
rest in the second launch function, in building four pointer descriptors, and in the argument's descriptor; the local
figure includes those task-side calls. A remote launch with a future argument or a result takes the second path.

### After the C++ launch became cheaper

The changes of [issue-cost.md](issue-cost.md) help C and Fortran by about as many nanoseconds as C++, so the ratios
grew. Medians of 5 alternating runs on an idle machine:

| | Remote C++ | C | Fortran | Local C++ | C | Fortran |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 11.0 | 23.0 (2.1) | 26.9 (2.4) | 44.7 | 86 (1.9) | 108 (2.4) |
| After | 8.2 | 19.5 (2.4) | 21.1 (2.6) | 39.0 | 88 (2.3) | 94 (2.4) |

Moving the comparison out of the Fortran entry point, into a function with an unrolled loop, took a remote Fortran
launch from 17.5 to 14.9 ns and a C one from 12.4 to 12.9 (best of 5 runs on a busy machine). Unrolling alone, and
comparing before hashing, gained nothing. Loading handles as 32-bit halves, as gfortran stores them, was meant to avoid
store-forwarding stalls; it was no faster out of line, and 70% slower inline.
