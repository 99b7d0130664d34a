# Fortran arguments lost their layout

gfortran passes sections, components and texts with descriptors that differ between versions.

## `reprise_write_field(field, subset, amplitudes%im)` no longer compiles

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

## A substring in Fortran loop state includes the memory after its variable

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

## `reprise_launch` refuses strided sections of a plain array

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

## Fortran passes a component of an array wrongly

Cases: clients-fortran-allocatable-component, clients-fortran-polymorphic-component. Found by a model tester of the part
`clients`.

**Symptom.** After `reprise_write_field(f, s, cells%level)`, `cells` itself was shifted by the component's offset. A
component of a polymorphic array was read with the stride of the declared type. Vector subscripts crashed the compiler.

**Cause.** gfortran 12 builds the C descriptor of a `bind(c)` call wrongly: it adds the offset to the caller's own
descriptor.

**Fix.** The public procedures are ordinary module procedures, which get a right descriptor and pass it on. Those with
one array are generic over the intrinsic types, from two templates. An absent or unallocated argument of a launch has no
values; before, every later argument was dropped.

**Attempts.** 35 forms of actual argument were tried against five kinds of dummy. An ordinary `type(*)` dummy is right
for all arrays, but a character expression arrives as one `int8`, and a substring with the length of its parent; hence
the typed procedures. `class(*)` loses the offset of every component. `bind(c)` with `contiguous` shifts nothing and
packs sections and vector subscripts, but loses the offset too.

**Still a stop.** `reprise_launch` has eight arguments of any type, so it cannot be generic, and texts need `bind(c)`.
It now uses `contiguous`, with which a whole component is the only form that arrives with a stride, and refuses that
form with the remedy `[cells%level]`. Reading gfortran's hidden lengths in C++ was rejected: they cannot tell an `int8`
from an empty text, and depend on the compiler's version.

**Tests.** `FortranArrays`.

**Side effects of `contiguous`.** gfortran 12 does not pack a strided section whose size is 1 at compile time, such as
`values(2, 3:3)`. It looks like a component of an array of one structure, so it is refused too. The compiler crashes if
the argument is an assumed-rank dummy that is not `contiguous` itself.

**Cost.** `reprise_launch` also refuses `cells(1:n)%level`, a first component and a pointer to a component, which were
right before. A derived type or a `type(*)` dummy as the array of the five generic procedures is a compile error. So is
`z%im` of a whole allocatable array, where gfortran 12 crashes; `z(1:n)%im` works. As loop state, and as an input of
`reprise_get_cached`, a substring still has its parent's length, and there a character expression still has one byte.

## A call in the last statement of a Fortran procedure gets its caller's call site

- Case: fortran-tail-call-names-caller, which fails on 3920f81 too
- Finder: the model that wrote the bindings
- Cause: A call site comes from the return address, and `-O2` turns such a call into a jump.
- Fix: The package's Fortran options include `-fno-optimize-sibling-calls`.
- Cost: A procedure that ends in a call to itself uses stack for each level, as it does without optimization.

## A text of the kind 4 keeps a stale cached object, and an absent text stops the run

Formerly `launches-fortran-text-lengths`.

- Cases: launches-fortran-wide-text-keeps-stale-cache, launches-fortran-absent-text-refused, bindings-fortran-cached-text-lengths
- Finder: a model tester of the part `launches`. Both are regressions of the fix of bindings-fortran-loop-state-substring
- Cause: The descriptor of a `type(*)` argument has the kind 1 for every text, so a length in characters counted as bytes. gfortran 12
  also appends a length for an absent or deallocated text, which then counted as that of a later argument.
- Fix: `assign_lengths` considers every subset of the arguments as the texts, takes the assignment that needs the fewest rare forms,
  and refuses a tie. A text has the kind 4 if its size allows that and all its values are code points.
- Later fix: `reprise_get_cached` adds the codes that a short text would have with the kind 4 to its key, which can only cause another build
  (launches-fortran-short-wide-text-keeps-stale-cache). It reads them with `process_vm_readv`, since a text of the kind 1 may end its page.
- Remainder: The compiler passes too little for these forms. A substring of one character of the kind 4 counts as one byte, and so does
  each character of a deferred-length component or concatenation of that kind with fewer than 4. A deallocated text after an `int32`
  scalar and an expression of the kind 4 are usually refused, since they arrive alike. gfortran 16 appends no lengths, so it behaves as in 0.4.0.
