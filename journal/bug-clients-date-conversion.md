# `write` changes dates

Case: clients-date-conversion. Found by a model tester of the part `clients`.

**Symptom.** 2300 became 1715 in nanoseconds, and 12:30 became 12:00 in hours.

**Cause.** The check compared in the finer unit, where both sides overflow alike, and skipped objects and texts.

**Fix.** A conversion must survive the way back. Objects, texts and the members of a list are parsed one by one in their
own unit, since NumPy's common type for a list may itself overflow. The same mistake rounded a large integer in a list
of floats. Records in lists, named tuples and data frames are matched by name, a list of numbers is no longer spread
over the members, and `wait` returns a date in nanoseconds as a date.

**Tests.** `tests/python/write_test.py`.

**Cost.** A list of dates is converted in Python, element by element.
