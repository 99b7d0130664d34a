# `reprise_write_field(field, subset, amplitudes%im)` no longer compiles

- Cases: bindings-fortran-complex-part-does-not-compile
- Finder: a model tester of the part `bindings`
- Trigger: `%im` of a complex array as an argument of `reprise_write_field` or `reprise_register_loop_state`.
- Expected: The values are written.
- Got: "internal compiler error: Segmentation fault" of gfortran 12.
- Cause, as the tester read it: A bug of gfortran 12 for a complex part that is passed to an assumed-rank dummy of a module
  procedure (typed_calls.inc.in, array_calls.inc). The former bind(c) interface did not reach it. A line in the manual may be the
  only remedy.
- Fix: None. The case is expected to fail. gfortran 12 crashes on `%im` of an array for every assumed-rank dummy that is not
  `bind(c)`, whether it is `contiguous`, `target`, `optional` or `asynchronous`. One procedure for each rank compiles, but then
  an assumed-rank actual argument does not, and `state%amplitudes%im` silently gets the real and imaginary parts in turn.
- Second attempt: With an explicit rank and `contiguous`, gfortran 12 packs `state%amplitudes%im` and `cells%level` correctly. But an
  `associate` name for a row then silently gives consecutive elements, so a compile error would become a wrong answer.
- Third attempt: `class(*)` compiles with 12 and 13, but gives `%re` and `%im` the same descriptor, so the call could only be refused.
