# Stores are read exactly, or refused

**Problem.** Cases made after public bug reports: a link without a target, or a linked directory that one node cannot follow, counted as
an omitted chunk; a store of both format versions loaded its stale chunks; `jq` on a `.zarray` made -9999 a value; `<i1` of `nccopy` was refused.

## Absent files

A file is absent only if its nearest existing ancestor is a real directory or a link that resolves. Node 0 follows links when it lists
chunks. A node that cannot read a chunk leaves it to node 0. `.zmetadata` is never a source of values, but an attribute file that it lists must exist.

## Which program wrote an array

`save_fields` stores its fill value as data, and xarray reads it as NaN. For an uncompressed array in consecutive large chunks, the two
write the same JSON values. 0.5.0 told them apart by the layout of `.zarray` alone.

| Option | Result |
| --- | --- |
| A mark in new stores | The metadata is in the digest of launches, and an extension must write the bytes of the release. Stores of 0.5.0 have no mark anyway |
| Always decode as xarray does | Released restart stores with a `_FillValue` silently get NaN |
| Always refuse where the readings differ | Those stores no longer open |
| Chosen: decide by the values of the metadata. If both could have written them, accept the exact layout of either, and refuse any other layout where the readings differ | Reformatting gives the same values or an error |

One case cannot be detected: such an array of xarray, with `.zarray` and `.zgroup` both reformatted to the bytes that `save_fields` writes.

## Where versions of xarray differ

Read from the source of Debian 12's xarray (NumPy 1) and of 2026.9.0 (NumPy 2). The rules are in `src/encoding/cf_conventions.cpp`.

| Subject | Debian | Current | Reprise |
| --- | --- | --- | --- |
| The type of unpacked values | `float32` for small types without an offset | The type of the attributes, so `float64` from JSON | Does not unpack: the field must declare the same packing |
| `missing_value` 1e20 for `float32` data | Compared in single precision: masked | Compared in double precision: kept | Masked, as the writer meant |
| `_FillValue` 255 for `int8` with `_Unsigned` | Masked | An error | Masked |
| `missing_value` -1 with `_Unsigned` | Kept | Kept | Kept. 0.5.0 masked it |
| `fill_value` 0 with dimension names | Masked | Masked | Masked. 0.5.0 guessed that it was zarr's default |
| 64-bit integers | Compared as doubles, so neighbours of the fill value are masked too | The same | Compared exactly |

`nccopy` 4.9.0 rounds attributes to 6 digits, so a `_FillValue` with more no longer matches the data, in xarray as here.
A load in a wait log of 0.5.0 or earlier keeps its rules, because its launches must be repeated.
