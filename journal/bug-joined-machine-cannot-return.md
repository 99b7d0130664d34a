# A machine could not return, or disturbed the run when it did

**Found by** a model acting as a tester of 0.7.0. Seven cases.

**Cause.** 

| Case | Cause | Fix |
| --- | --- | --- |
| `members-overwrite-deletes-host-list` | `--overwrite` emptied the node's directory after the list was saved | The file stays |
| `members-corrupt-host-list-blocks-return` | Its decoding threw | A damaged file counts as missing |
| `members-overwrite-joiner-needs-its-contact` | `--overwrite` ignored the list | Its other nodes are further contacts. The saved id is not used, since the run may be new |
| `members-replacement-of-last-listed-machine-waits` | Only non-voters were invited | All absent nodes are |
| `members-restarted-node-gets-refusal-of-other` | A refusal went to whichever agent had the index | It names the incarnation |
| `members-join-with-used-directory-costs-recovery` | The epoch of another run counted as a promise | It does not if the node would overwrite that run |
| `members-drain-of-unreachable-node-is-undone` | The departure was erased with the vote | It stays until the agent is released or restarted |

**Fix.** As in the table.

**Test.** `Bugs.` with the names above.
