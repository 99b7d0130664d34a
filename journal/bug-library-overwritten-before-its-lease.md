# A library that is overwritten just before its lease goes unnoticed

Found by a model developer, from a rare failure of `IdentityTest.LibraryThatIsOverwrittenInPlaceDoesNotChangeTheResult`.
Class 1, by reading: the tasks could run the new code.

**Cause.** A process hashes a library, copies it and then takes a read lease. From then on it trusted the lease alone, which
does not report a writer that had already finished. A node that finds the copy of another node has the same interval.

**Fix.** A lease counts only if the file still has the state of the scan. Otherwise the comparison for files without a lease
ends the process, and the recovery uses the copy.

**Test.** `LoadedCode.FindsALibraryThatWasOverwrittenBetweenTheScanAndTheLease` fails without the fix.

**Cost.** One `fstat` for each library.
