# A temporary file with a UUID stayed after a recovery

Case: lab-partial-chunk-remains. Found by a model acting as a tester.

**Cause.** A failed epoch's name counts as temporary if the repeat has created and removed a similar one. Similar meant equal but for decimal digits.

**Fix.** Names are also similar if they differ only in hexadecimal digits, or have one length, extension and punctuation. Such a file moves to `replaced-files/`, as before.

**Cost.** None.
