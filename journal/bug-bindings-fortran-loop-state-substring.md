# A substring in Fortran loop state includes the memory after its variable

- Cases: bindings-fortran-loop-state-substring
- Finder: a model tester of the part `bindings`
- Trigger: `reprise_register_loop_state(step, settings%label(9:16))`, then `--resume` with more steps.
- Expected: The run continues.
- Got: "cannot resume ... variable 2 of register_loop_state has the initial value ...". With a plain `character(8) :: s` and
  `s(2:5)`, the extra byte is whatever follows the variable. By reading, a jump also writes these bytes.
- Cause, as the tester read it: array_calls.inc passes loop state through `type(*)` dummies of a module procedure, which get the
  declared length for a substring (as the comment in typed_calls.inc.in says), from the first character of the substring on.
- Fix: gfortran 12 appends the true length of each character argument to the call, even for a `type(*)` dummy. The procedure
  now ends with optional character arguments that nobody passes, and reads those lengths as theirs. `reprise_get_cached` had
  the same fault, and took a literal or an expression for one byte, so different texts could share a cached object.
- Tests: this case, and bindings-fortran-cached-text.
- Rejected: `class(*)` dummies and a `bind(c)` interface have right lengths, but wrong addresses for `cells%level`.
- Remainder: A compiler that appends no lengths keeps the old behaviour. An expression of length 0 counts as one `int8`.
