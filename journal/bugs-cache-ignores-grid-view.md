# `get_cached` ignored the cells of a grid view

Case: dataflow-cache-ignores-grid-view. Found by a model acting as a tester.

**Symptom.** The cached object stayed stale after its field had changed, with status 0.

**Cause.** A `GridView` is trivially copyable and no range, so its pointer was hashed. An array of views had the same mistake.

**Fix.** The cells of a grid view are hashed, with its ghost cells, and so are the elements of views in an array.

**Cost.** The hash of those cells in each call, and one allocation.

**Test.** The case.
