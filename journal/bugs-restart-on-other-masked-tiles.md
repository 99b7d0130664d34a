# A masked grid's restart store gave NaN under other tile counts

Case: lab-restart-on-other-tiles-gives-nan. Found by a model acting as a tester.

**Symptom.** A land tile that the first run had omitted was part of a wet tile in the second. Its cells loaded as NaN, which a multiplied mask spread.

**Cause.** `save_fields` writes the fill value for omitted tiles, and did not record which they were.

**Fix.** The array's attribute `reprise_omitted_tiles` lists them. A load leaves such a cell of the field as it is, if the store still has the fill value there.
A new field has zeros, which the first run saw in its ghost cells. A program that presets land to a marker keeps that. The attribute travels outside the
digest, so runs of 0.7.0 resume.

**Rejected.** Writing zeros instead: xarray would show land as data, and a `_FillValue` would still come back. Always loading zeros: it erases a program's marker.

**Cost.** A load of such a store copies each piece once more. Stores of 0.7.0 and histories lack the attribute, and load as before.

**Test.** The case.
