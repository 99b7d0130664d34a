# `state%z%re` with gfortran 12 and 13, and the lengths of texts from 13 on

**Problem.** The descriptors of 28 forms of argument were printed with gfortran 12.2, 13.4, 14.4, 15.3 and 16, for `type(*)`, `class(*)` and
typed dummies. For `type(*)`, 12 and 13 give `state%z%re` the descriptor of `state%z`, bit for bit, so a cache builder got `1 10 2 20 3 30` for
`1 2 3`. From 13 on, `type(*)` has no length of a text: a substring has the length of its parent, and a literal is one `int8`. The cases
bindings-fortran-cached-text, -cached-text-lengths and -loop-state-substring failed with 13 and 16. The suite had run them only with 12.

| Call | gfortran 12 | 13 | 14 to 16 |
| --- | --- | --- | --- |
| Fields, results, `reprise_wait`, `reprise_get_argument` | Already exact: the typed dummy gives the element size, and the descriptor the stride | The same | Exact |
| `reprise_launch` | Now refuses every complex array | Already refused the part | Exact |
| `reprise_get_cached` | Now refuses every complex array | Now `class(*)`: texts are exact, and parts are refused | Now `class(*)`: exact |
| Loop state | Saves the imaginary parts too | The same. A scalar text now prevents the jump | A scalar text now prevents the jump |

**Why these.**

- Bounds cannot tell a temporary complex array from a component with the lower bound 0, so gfortran 12 must refuse all. A complex value travels as
  two reals, so `transfer` changes nothing for the task. A stop where the task reads reals would refuse less, but needs a flag in each argument.
- Additional loop state is harmless: a jump gives the imaginary parts the values that they had in that iteration.
- **Wrong guess:** `class(*)` for loop state. It passed all text cases, but gfortran 14 to 16 pass a temporary for `cells%level` and never copy it
  back, with or without `intent(inout)`, `target`, `asynchronous` or `contiguous`. A resume then printed 12 for 20. Only the new case
  bindings-fortran-real-part-of-component showed that.
- Loop state is only an optimization, so ignoring the call is exact and refuses no program. An array of texts has the right element size in every version.

**Remainder.** With gfortran 12, see bugs-fortran-arguments.md#a-text-of-the-kind-4-keeps-a-stale-cached-object-and-an-absent-text-stops-the-run for short substrings of the kind 4.
