# `reprise_launch` refuses strided sections of a plain array

- Cases: bindings-fortran-sections-refused
- Finder: a model tester of the part `bindings`
- Trigger: The argument is `associate (forcing => table(2, :))`, `table(2, 1:1)` or `row(2:2)` of a strided pointer. No structure
  is involved.
- Expected: The task gets the values.
- Got: Status 1: "an argument is a part of each element of an array". Also refused now, and right on 3920f81: `z%re`, `z%im`, a
  pointer to `cells%level`, and `cells%level` or `cells(2:4)%level` of an explicit-shape array (the last two are documented). An
  assumed-rank dummy `values(..)` as an argument is now an internal compiler error.
- Cause, as the tester read it: gfortran 12 does not pack these forms for a CONTIGUOUS dummy, but passes a correct descriptor.
  `check_packed` in bindings/fortran/launch.cpp refuses every first stride other than `elem_len`, also for an extent of 1.
- Fix: None. This is a regression of the fix of clients-fortran-allocatable-component, which stays because the old bug corrupted
  arrays silently. The case is expected to fail.
