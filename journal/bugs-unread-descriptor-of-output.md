# An unread descriptor of an output hung, or read zeros

Cases: admin-fchmod-of-output-hangs, admin-kept-descriptor-of-output-reads-zeros, descriptors-replaced-output-reads-zeros. Found by a model acting as a tester.

An output that is opened for update gets its content in the journal only at the first read, since HDF5 opens a file in that way before it replaces it. Other nodes and fast-forwards have an empty placeholder until then.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `fchmod` or `flock` hung | The other nodes waited for content that the writer had no reason to keep | They change their placeholder, which needs none |
| A read after the next launch gave zeros | The path had another version, so nothing filled the placeholder | The read resolves the version that was opened, and the writer copies it from the descriptor. A checkpoint keeps every output that is still open in this way |

**Cost.** A copy of an output that stays open and unread across a checkpoint.
