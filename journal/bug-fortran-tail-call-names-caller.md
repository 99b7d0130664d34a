# A call in the last statement of a Fortran procedure gets its caller's call site

- Case: fortran-tail-call-names-caller, which fails on 3920f81 too
- Finder: the model that wrote the bindings
- Cause: A call site comes from the return address, and `-O2` turns such a call into a jump.
- Fix: The package's Fortran options include `-fno-optimize-sibling-calls`.
- Cost: A procedure that ends in a call to itself uses stack for each level, as it does without optimization.
