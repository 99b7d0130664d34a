# The search for closed inputs made many open files quadratic again

**Found by** `Bugs.stress-many-continued-files`, before the release of the change that caused it. 2,000 files took 34,000 to 44,000 calls that list
descriptors, against 16,000 with 0.7.0.

**Cause.** To accept an input that grows after the program has closed it, the file server listed all open files once a second for as long as the program opened new ones.

**Fix.** The interval is at least 10 ms for each open file.

**Cost.** With thousands of open files, a closed input is recorded tens of seconds later.
