# Leads of the tester of the part `clients`

| Lead | State | Evidence |
| --- | --- | --- |
| A task misses an earlier output, sees later files, or loses one that `main` removes | Fixed for the forms with a case | clients-task-* |
| `exec > >(tee log)` loses a line | Has a test with a recovery | `BehindAProcessSubstitution` in wrapper_script_test.cpp |
| A `final` checkpoint after an exception | Fixed | clients-python-final-checkpoint-* |
| Records, rows, a `DataFrame`, durations, a `datetime64[ns]` result | Fixed | clients-date-conversion, write_test.py |
| Vector subscripts and absent arguments in Fortran | Fixed | `FortranArrays` |
| `coastal`: a zone in another language, AM/PM, `mn`, `height`, wind files, serial dates, quoted line breaks, rivers | Fixed | `Forcing`, `CoastalProgram` |
| A resume from 2 nodes to 4 warns about node 3 | Does not occur | One experiment, with loop state |
| Loop state loses the working directory or the umask | Fixed | loop-state-jumps.md |
| Loop state loses the offset of a directory stream | Refuted | With an open `os.scandir`, the resume fast-forwards and has the right sum |
| A module of an editable install is not declared | Refuted | With a custom finder, the resume refuses the edited module, with and without bytecode |
| With one worker, a task enters a library inside `main`'s call | Fixed | clients-library-lock-deadlock, clients-h5py-deadlock |
| Python has no `lock_library` | Untried | It would be a new feature |
| A changed default or decorator variable | Fixed | clients-python-changed-* |
| A decorator's closure that `main` changes after a launch | Untried | The task sees the change, as it does that of a global variable |
| NumPy 1's global counter of error states | Fixed | clients-python-error-state-disabled |
| Python on separate disks, with partitions of the network | Untried | |
