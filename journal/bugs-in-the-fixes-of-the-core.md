# Four bugs in the fixes of the core

A model acting as a tester found them within half an hour of reading the changes. None was released.

| How it showed | Cause | Fix | Case |
| --- | --- | --- | --- |
| With one worker, `system()` under a mutex that tasks take hung | The node now finishes its tasks before a command, but watched for a stall only after a new output | It watches whenever it finishes tasks, so the run restarts with synchronous launches | engine-command-under-mutex-deadlocks |
| `ndarray.resize` of a registered array raised ValueError | The restore in place kept a reference to each initial array | Arrays that own their data are found among the present variables | engine-python-loop-array-cannot-resize |
| A `vector<span>` that starts empty gave wrong values after a recovery | The first non-empty bounds passed for the initial ones | Empty bounds are recorded too | engine-loop-state-loses-appended-views |
| Fields as the keys of a registered dictionary were duplicated after a jump | A `Field` was equal only to itself | Fields with one handle are equal | engine-python-jump-changes-field-keys |

**Cost.** One short-lived thread for each command of a node with one worker and outputs.
