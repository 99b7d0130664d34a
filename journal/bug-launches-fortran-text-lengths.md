# A text of the kind 4 keeps a stale cached object, and an absent text stops the run

- Cases: launches-fortran-wide-text-keeps-stale-cache, launches-fortran-absent-text-refused, bindings-fortran-cached-text-lengths
- Finder: a model tester of the part `launches`. Both are regressions of the fix of bindings-fortran-loop-state-substring
- Cause: The descriptor of a `type(*)` argument has the kind 1 for every text, so a length in characters counted as bytes. gfortran 12
  also appends a length for an absent or deallocated text, which then counted as that of a later argument.
- Fix: `assign_lengths` considers every subset of the arguments as the texts, takes the assignment that needs the fewest rare forms,
  and refuses a tie. A text has the kind 4 if its size allows that and all its values are code points.
- Remainder: The compiler passes too little for these forms. A substring of one character of the kind 4 counts as one byte, and so does
  each character of a deferred-length component or concatenation of that kind with fewer than 4. A deallocated text after an `int32`
  scalar and an expression of the kind 4 are usually refused, since they arrive alike. gfortran 16 appends no lengths, so it behaves as in 0.4.0.
