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
- Fix: None that keeps all valid programs. The case is expected to fail. 35 forms were tried again with gfortran 12, whose
  generated descriptors rule out each kind of dummy:

| Dummy | What cannot be told apart, or is lost |
| --- | --- |
| `bind(c)` | It shifts the caller's array for `cells%level`, which the callee can neither see nor undo |
| `bind(c)` and `contiguous`, as now | `cells%level`, with a wrong address, has the descriptor of a right strided section |
| `type(*)` | All arrays are right. An `int8` scalar equals an empty text, and `z%im` crashes the compiler |
| `class(*)` | Sections and texts are right, and components can be refused. A caller's `type(*)` dummy no longer compiles |
| A generic name | It needs one procedure for each combination of the ranks of 8 arguments, and takes no assumed rank |
| An explicit rank and `contiguous` | An `associate` name for a row silently gives consecutive elements |
| `bind(c)` and `contiguous`, defined in Fortran | The callee packs every form, but takes the first component for `cells%level` and `z%re` for `z%im` |

[fortran-launch-arguments.md](fortran-launch-arguments.md) has the later fix.
