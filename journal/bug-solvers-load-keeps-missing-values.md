# `load_fields` kept values that xarray masks

- Case: solvers-load-keeps-missing-values
- Finder: the model that fixed it, in a search for two wrong answers of `load_fields` that a model tester of the part `solvers` had
  reported. Those reports were lost, so this may be another bug.
- Symptom: A scalar variable was loaded as -9999. A NaN with a payload, a complex NaN, -0.0 for a `missing_value` of 0, and 255 in an
  `_Unsigned` array of `int8` did not become the field's `_FillValue`.
- Cause: An empty list of dimensions counted as none, and missing values were a list of bit patterns of the stored type.
- Fix: The attribute's presence identifies xarray, a task tests for NaN, and the list has both zeros and the unsigned values. The wait log says
  whether these rules apply, so a run of 0.4.0 replays its loads with the same launches.
- Cost: A second pass over an array that encodes missing values both as NaN and as a number.
- Searched without a find: 280 random combinations of shapes, chunks, orders, separators, compressors, components and grids. Loads between
  rewrites, renames and retargeted links by `main`, a child and tasks, with and without a recovery and under `local`.
