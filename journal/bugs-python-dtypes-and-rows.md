# Three wrong conversions of the Python module

All were found by a model acting as a tester of 0.7.0.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A splittable task that writes only interiors got `range(-1, n + 1)` for a whole tile, and `range(0, k)` in a wavefront. A slice with it changed other cells, with status 0 | The range covered the padded rows of all views, also of those that are read or have no ghost cells | Only a written view with ghost cells widens it | `Bugs.dataflow-python-strip-has-ghost-rows` |
| A run with a field of an `align=True` dtype in its loop state could not be recovered | NumPy's `descr` has no alignment flag. A type's id hashes `str(dtype)`, so the restored field had another | Fields and futures use an encoding that keeps the flag, also in nested records | `Bugs.dataflow-python-aligned-dtype-refuses-recovery` |
| An empty element of an array of texts could not be passed to a task | `np.dtype((base, ()))` and `np.frombuffer` refuse the item size 0 | Neither is used for it | `Bugs.dataflow-python-empty-numpy-text-stops-run` |

Arrays that are passed by value keep the old encoding, since its bytes are in the digest of stored runs. Their dtype compares equal to the aligned one.
No cost was measured; the encoding of all other dtypes is unchanged.
