# Four wrong answers on outputs that remain open

The README's rows on modification times under `local`, on a directory of another branch, and the two on skipped launches.

Commit ef2956e3 has one attempt at all four, and the next commit reverts it.

| Row | The attempt |
| --- | --- |
| Modification times | Rank 0 publishes each launch's time as a note, the writing node waits for it, and the output's record stores it |
| A directory of another branch | Look-ups use the rule of listings |
| A task lists a skipped launch's output | With synchronous outputs, rank 0 publishes what each predicated launch has left |
| A skipped path under `local` | A publication of another branch counts as created later, which leads to the existing stop |

Its three new cases and the two open ones pass. Of 1,216 tests of files and outputs, 19 fail, nearly all under `local` or with `reprise collect`, and several
by a timeout. The same tests pass without it. We did not find out which part causes that. The wait for the time's note is the first suspect, so try the parts one at a time.

## A lost file in `reprise collect` that was none

backups-collect-overwrites-replaced-output once reported that the user's first file was lost. If an output is delivered before its checkpoint, `collect` leaves the
user's file at that path alone, and the case then overwrote that file itself. Forcing an early delivery gave the same report, with the user's second file still
in place. The case now moves such a file aside before it writes the next one.
