# Forcing files were read with the coordinates of the first

**Found by** a model acting as a tester of 0.7.0. A file with reversed latitudes gave a mirrored wind. A series with `time` and `valid_time`, a file for each variable and a coordinate of text were refused.

**Cause.** The scan compared the names of all dimensions, but no coordinate.

**Fix.** `RecordLayout` has the shape, the dimensions without time, the units, and the coordinates, auxiliary ones included. Files without the variable are skipped.
Reordering a reversed axis was not built: the refusal names the file, and `cdo invertlat` corrects it.

**Cost.** The scan reads the coordinates of each file.

**Test.** `Bugs.formats-wind-files-differ-in-latitude-order`, `lab-wind-grid-differs-between-files`, `formats-forcing-refuses-renamed-time`, `lab-era5-time-dimension-names`, `formats-wind-refuses-file-per-variable`, `formats-describe-refuses-text-coordinate`, and `ModelData.RandomSeriesEqualTheReferenceInAllLanguages`.

## Differences between the samples, and labels

A model that reviewed the fix noted two gaps. 2-D coordinates were compared at three points, and labels only if their encodings were equal and deterministic. Files that differed otherwise counted as one grid.

The scan of several files now compares all values, and keeps only the samples, so the other nodes read no more than before. The time in a gzip header is skipped. Labels of different encodings
are refused: decoding them would need the text types and the variable-length codecs of both Zarr formats, for a series that one `to_zarr` makes uniform.

**Cost.** The scan reads the 2-D coordinates of each file, and holds those of two.

**Test.** `test_files_with_other_coordinates_are_refused` and `test_labels_of_stores_are_compared_or_refused`.
