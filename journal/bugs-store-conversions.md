# Stores and arrays changed their values in a conversion

A type, a byte order, a mask or an attribute was reinterpreted instead of converted or refused.

## A field of big-endian numbers is saved as bytes

Case: clients-big-endian-store. Found by a model tester of the part `clients`.

**Symptom.** A `>f4` field became a `uint8` array.

**Cause.** Only native dtypes had a scalar type.

**Fix.** `NamedField` has a byte order, and the store gets the type `>f4`. Such arrays load into fields of the same
type. The launch keeps the arguments of 0.4.0 and passes the real ones in a closure, so a run of 0.4.0 still resumes.

**Attempts.** Native fields would silently change what a task's `tofile` writes, and a refusal would break programs that
only save and load.

**Tests.** `test_big_endian_numbers_keep_their_type`.

**Cost.** None.

## `write` changes dates

Case: clients-date-conversion. Found by a model tester of the part `clients`.

**Symptom.** 2300 became 1715 in nanoseconds, and 12:30 became 12:00 in hours.

**Cause.** The check compared in the finer unit, where both sides overflow alike, and skipped objects and texts.

**Fix.** A conversion must survive the way back. Objects, texts and the members of a list are parsed one by one in their
own unit, since NumPy's common type for a list may itself overflow. The same mistake rounded a large integer in a list
of floats. Records in lists, named tuples and data frames are matched by name, a list of numbers is no longer spread
over the members, and `wait` returns a date in nanoseconds as a date.

**Tests.** `tests/python/write_test.py`.

**Cost.** A list of dates is converted in Python, element by element.

## The mask of a NetCDF variable is dropped

Cases: clients-netcdf-variable-mask, specs-netcdf-variable-mask. Found by model testers of the parts `clients` and
`specs`.

**Symptom.** `write` stored fill values as data.

**Cause.** The mask was looked for before `np.asarray` converted the object.

**Fix.** Every object goes through `np.asanyarray` first, also inside any sequence and in records.

**Tests.** `test_a_mask_is_kept_whatever_object_holds_it`.

**Cost.** None.

## A predicate of a small type counts as 1

Case: clients-predicate-small-dtype. Found by a model tester of the part `clients`.

**Symptom.** With an `int16` of 300 and the threshold 10, tasks were skipped.

**Cause.** Only the types that can be reduced were decoded.

**Fix.** Every scalar type is decoded. A future of bytes takes no positive threshold, and Python refuses other dtypes
than those, except a single integer.

**Tests.** `test_a_predicate_of_any_dtype_is_compared_by_magnitude_or_refused`.

**Cost.** A big-endian float or a duration is refused as a predicate.

## Attributes of a store are truncated

Cases: connectors-attribute-truncated, connectors-attribute-uint64. Found by a model tester of the part `connectors`.

**Symptom.** An array of one value lost its fraction, and an integer from 2^63 on was rounded or became negative.

**Cause.** pybind11 converts any object with `__int__` to the variant's integer, and JSON's unsigned numbers were cast.

**Fix.** Python converts each attribute exactly or refuses it. A larger integer in a store is returned as text.

**Tests.** `test_attributes_are_exact_or_refused`.

**Cost.** None.

## `load_fields` ignores attributes of the field

Cases: connectors-packing-offset-ignored, connectors-nan-fill-value-not-converted. Found by a model tester of the part
`connectors`.

**Symptom.** 280 K read as 553 K, and a store's NaN did not become the field's `_FillValue`.

**Cause.** A packing attribute that the store lacks was not compared, and NaN was not listed as a missing value.

**Fix.** The field's packing is compared with the defaults, and NaN is replaced. The replacement adds launches, so the
description of the store, which is in the wait log, says whether to make them: a run of 0.4.0 replays without.

**Tests.** `tests/python/store_test.py`.

**Cost.** One more pass over such a field.

## A store with nested chunk keys loads as zeros

Case: reports-nested-store-zeros. Found by a model tester of the part `reports`.

**Symptom.** Every chunk was taken for an omitted one.

**Cause.** The keys were assumed to follow `dimension_separator`, which old stores lack.

**Fix.** Node 0 lists the directory of each foreign array. If a chunk is missing and a file looks like a key of another
layout, the array is refused, and the manual gives the remedy. Loading was rejected: nested keys are also those of N5,
in reverse order.

**Tests.** `test_chunks_under_another_key_layout_are_not_taken_for_omitted_ones`.

**Cost.** One listing of each array of a foreign store.

## `reprise export` refused a new store whose path ends with a slash

Case: sites-export-refuses-trailing-slash. Found by a model tester of the part `sites`. It fails on 0.4.0 too.

**Symptom.** "cannot rename: Invalid argument", and an empty directory stayed.

**Cause.** The staging directory was created inside the target.

**Fix.** `write_store` removes trailing slashes, as `save_fields` does.

**Cost.** None.

## `load_fields` accepted another `add_offset`

- Case: solvers-load-accepts-other-packing
- Finder: the model that fixed it, in a search for two wrong answers of `load_fields` that a model tester of the part `solvers` had
  reported. Those reports were lost, so this may be another bug.
- Symptom: An array with the offset `[273.15]` was loaded for a field with 0, and one with 1700000060 for a field with 1700000000.
- Cause: A list or text counted as 0, and numbers were compared in single precision.
- Fix: Such an attribute is parsed. Numbers that are equal in single precision must also differ by at most half of `scale_factor`, unless one is
  the shortest decimal of the other.
- Cost: None.

## `load_fields` kept values that xarray masks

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

## `load_fields` reinterpreted bytes as another type

- Cases: solvers-load-reinterprets-type, and adapters-load-reinterprets-other-type from a model tester of the part `adapters`
- Finder: the model that fixed it, in a search for two wrong answers of `load_fields` that a model tester of the part `solvers` had
  reported. Those reports were lost, so this may be another bug.
- Symptom: A saved `uint8` of 200 was loaded as an `int8` of -56, `datetime64[s]` as `datetime64[ns]`, and the members (u, v) as (v, u).
  An unsigned array with `_Unsigned` = "false" was loaded as unsigned.
- Cause: Dates, text and records are saved as bytes, and 0.3.0 saved small types so too. Any such array was therefore accepted for any such field.
- Fix: The array has an attribute with its scalar types, and one with a record's member names. They travel in the launch's closure, as the byte order
  does, so a run of 0.4.0 resumes.
- A model tester of the part `streams` found that the first fix missed a permutation in a nested record, or beside a renamed member. The attribute
  now has the offset of every name, and a name that moves is refused. Case: streams-load-accepts-permuted-members.
- Cost: The attributes. A program that reinterpreted a store on purpose must load it into plain bytes.
- Remainder: Older stores, `reprise export` and C++ structures have no such type, and their bytes are still accepted.

## An array argument of a Python task arrived in row-major order

- Case: solvers-python-argument-loses-array-order
- Finder: a model tester of the part `solvers`. Only the name of its report was kept, and the case was written from that.
- Symptom: For a column-major array, a sum, `ravel("K")` and `tobytes("A")` differed from those of a plain call, with status 0.
- Cause: The argument bytes hold the shape and the row-major values.
- Fix: The launch's closure holds the order of each array's axes, and the task gets a copy in that order. The argument bytes are
  unchanged, so a run of 0.4.0 resumes. Loop state shares the code, and no longer makes a broadcast axis the fastest one.
- Cost: One more copy of the arrays of such a launch for each task.
- Rejected: Reproducing the gaps of a slice. A task may rely on the contiguous copy that it has always received.

## An array as a store attribute prevented the resume of a run of 0.4.0

Case: upgrades-array-attribute-refuses-resume. Found by a model tester of the part `upgrades`.

**Symptom.** The resume was refused, even with `--accept-changed-program`, because "an argument differs".

**Cause.** A regression of `convert_attribute`: 0.4.0 truncated a zero-dimensional array to an integer, and the attribute is in the digest.

**Fix.** Checkpoints record the position up to which 0.4.0 or an earlier version ran. Before it, Python's `save_fields` converts as they did.

**Remaining.** If the checkpoint of 0.4.0 lies within a call of `save_fields`, that one store still gets the truncated value.

**Cost.** The key `upgrade_position` in the metadata.

## An exported array has the name of another field

Case: upgrades-export-swaps-field-names. Found by a model tester of the part `upgrades`. 0.4.0 has it too.

**Symptom.** With the fields `tracer`, `tracer` and `tracer_2`, the array `tracer_2` held the second `tracer`.

**Cause.** A derived name was compared only with the names of earlier arrays.

**Fix.** A name with a suffix or a replaced character is never that of another field.

**A mistake of the first fix** (exits-export-equal-names-is-cubic; a model tester of the part `exits`). It searched all fields for each suffix, which took
cubic time for 5,000 fields of one name. It now uses a set.
