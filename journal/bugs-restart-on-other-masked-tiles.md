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

## A record with other tiles than its history's first

Found by a model acting as a tester. A history had only the list of its first record, so the records of a hot start under other tile counts loaded with NaN on land.

| Option | Assessment |
| --- | --- |
| The union of all lists | A NaN that the program has put on land would load as 0 from a record that had its tile |
| A list for each time | The loader has only the metadata, and xarray may convert the times |
| The lists that differ, each with its first index | **Chosen.** `reprise_later_omitted_tiles` follows the removal and the copy of records |

It costs one more file in the append that changes the tiles. The test is `Bugs.growth-later-record-on-other-tiles-gives-nan`.

## A constant of a history

A model acting as a tester then loaded the depth from a history's constants, which had no list and got NaN on land. The hot start could not continue that history either, since its constant had 0 where the
store had NaN. A constant now has its list, which a load and the comparison use. The attribute has a name of its own: a compressed array without records and with `reprise_omitted_tiles` is a converted
store of `save_fields`, whose load is part of stored digests. The test is `Bugs.history-constant-on-other-tiles-gives-nan`.
