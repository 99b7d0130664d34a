# Forcing ignored the valid range, and read an absent chunk as zero

**Found by** a model acting as a tester of 0.7.0. -999 outside `valid_range` was interpolated to -498. A chunk that an interrupted copy lacked read as 0. `load_fields` refused `scale_factor = 1`.

**Cause.** The decoder followed xarray, which applies no valid range, and zarr, which omits chunks of zeros.

**Fix.** `load_forcing` masks by the range, and refuses an absent chunk without a declared fill value. Coordinates keep reading as zeros, since xarray's only time of a store is often 0. `load_fields` still follows xarray.

The first fix took real limits of packed integers for unpacked values, as in NCEP's reanalysis. That masked everything in files from MATLAB. The meaning must now follow from the limits or from `actual_range`, or the file is refused.

**Cost.** Such ambiguous files, and stores that omit chunks of zeros without a fill value, were accepted before.

**Test.** `Bugs.leads-forcing-ignores-valid-range`, `ownership-valid-range-masks-packed-values`, `leads-forcing-reads-absent-chunk-as-zero` and `formats-load-refuses-unit-scale-factor`.
