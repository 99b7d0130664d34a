# The mask of a NetCDF variable is dropped

Cases: clients-netcdf-variable-mask, specs-netcdf-variable-mask. Found by model testers of the parts `clients` and
`specs`.

**Symptom.** `write` stored fill values as data.

**Cause.** The mask was looked for before `np.asarray` converted the object.

**Fix.** Every object goes through `np.asanyarray` first, also inside any sequence and in records.

**Tests.** `test_a_mask_is_kept_whatever_object_holds_it`.

**Cost.** None.
