# `load_fields` ignores attributes of the field

Cases: connectors-packing-offset-ignored, connectors-nan-fill-value-not-converted. Found by a model tester of the part
`connectors`.

**Symptom.** 280 K read as 553 K, and a store's NaN did not become the field's `_FillValue`.

**Cause.** A packing attribute that the store lacks was not compared, and NaN was not listed as a missing value.

**Fix.** The field's packing is compared with the defaults, and NaN is replaced. The replacement adds launches, so the
description of the store, which is in the wait log, says whether to make them: a run of 0.4.0 replays without.

**Tests.** `tests/python/store_test.py`.

**Cost.** One more pass over such a field.
