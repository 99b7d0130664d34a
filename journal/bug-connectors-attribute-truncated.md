# Attributes of a store are truncated

Cases: connectors-attribute-truncated, connectors-attribute-uint64. Found by a model tester of the part `connectors`.

**Symptom.** An array of one value lost its fraction, and an integer from 2^63 on was rounded or became negative.

**Cause.** pybind11 converts any object with `__int__` to the variant's integer, and JSON's unsigned numbers were cast.

**Fix.** Python converts each attribute exactly or refuses it. A larger integer in a store is returned as text.

**Tests.** `test_attributes_are_exact_or_refused`.

**Cost.** None.
