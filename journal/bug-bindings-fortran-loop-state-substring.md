# A substring in Fortran loop state includes the memory after its variable

- Cases: bindings-fortran-loop-state-substring
- Finder: a model tester of the part `bindings`
- Trigger: `reprise_register_loop_state(step, settings%label(9:16))`, then `--resume` with more steps.
- Expected: The run continues.
- Got: "cannot resume ... variable 2 of register_loop_state has the initial value ...". With a plain `character(8) :: s` and
  `s(2:5)`, the extra byte is whatever follows the variable. By reading, a jump also writes these bytes.
- Cause, as the tester read it: array_calls.inc passes loop state through `type(*)` dummies of a module procedure, which get the
  declared length for a substring (as the comment in typed_calls.inc.in says), from the first character of the substring on.
- Fix: None. This is a regression of the fix of clients-fortran-allocatable-component, which stays because the old bug corrupted
  arrays silently. The case is expected to fail.
