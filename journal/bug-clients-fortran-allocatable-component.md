# Fortran passes a component of an array wrongly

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
