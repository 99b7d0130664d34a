# Leads on 0.8.0, and their outcomes

Models acting as testers noted these while the fixes of 0.8.0 were landing, and another model then tried them on the real programs. The cases are `tests/bugs/cases/leads-NAME`.

## Fixed

| Symptom | Cause | Fix | Case |
| --- | --- | --- | --- |
| A run of 0.7.0 that had renamed its history after the checkpoint resumed without the earlier records | 0.7.0 kept no snapshot, and an absent store counted as moved by the user | A stop before the first record, if the journal shows the rename. An annotated history lost nothing in 21 variants | `upgrade-loses-renamed-history` |
| Its copy of a history got later records | Only a stamp of 0.7.0 permitted the hiding, and the run had appended since | The checkpoint's version decides | The same |
| The resume of a job that rewrites `.zmetadata` hid the records of a later hot start | Only stores with the run's own later records were examined | A resume stops if the program enters, or has rewritten, a store with another run's later records | `repeat-uses-continued-history` |
| Two runs that appended at the same instant both succeeded, with one run's record | Nothing joined the check and the append | `flock` of the store. A recovery does not wait for it, since a suspended predecessor may hold it, and no writer waits over 60 s. On NFS it may cover only one machine | `concurrent-runs-mix-history-records` |
| `reprise export` replaced a history | It replaces any store | A refusal | `export-replaces-history` |
| `collect` began a history with the records of an extension under `local` | Any release of copies counted as an earlier collection on this machine | `collected-outputs` has the epoch of that collection. Otherwise it stops, and names the remedy | `local-extension-collects-partial-history` |
| A record of a masked grid loaded with NaN on land under other tile counts | A history had no list of omitted tiles | It has that of its first record. A program without a masked grid still gets the fill value | `record-on-other-tiles-gives-nan` |
| `mean[:] = 0` kept the duration and the missing samples | It wrote only the sums | A write of zeros to the whole mean clears its companions, except in a run of 0.7.0 | `cleared-mean-keeps-duration` |
| A second user's `--overwrite` deleted the checkpoints, and then failed | Some directories are private | It checks the rights first | `second-user-overwrite-deletes-checkpoints` |
| A branch in a second user's `cp -a` kept later outputs | The copy of the private journal is an empty directory | A refusal of every resume, since `--resume` may fall back to an earlier checkpoint too | `second-user-branch-keeps-later-outputs` |
| `--or-start-over` repeated a local run on other hosts | Only the hosts' states were asked. After a run on remote hosts it was refused already | It has no effect once `status.json` names a checkpoint | `start-over-ignores-recorded-checkpoint` |
| A structure with a span as loop state crashed each recovery, and as an argument copied an address | It is trivially copyable | A search of the members of aggregates prevents the jump, or the compilation. Private members stay invisible | `loop-state-structure-saves-span-address`, `view-arguments-copy-addresses` |
| A resume accepted another Python task of one name | See [bug-tasks-of-equal-name.md](bug-tasks-of-equal-name.md) | | `resume-accepts-python-task-of-equal-name` |
| "days since 0000-01-01" without a calendar counted from a Julian year, two days before MATLAB's | A guess where xarray refuses | A refusal for dates after 1582, unless the model has such units too | `forcing-guesses-year-zero` |
| A blank Fortran attribute was 0 | An omitted number was 0 | It has a marker | `fortran-blank-attribute-is-zero` |

## No loss and no wrong answer

| Lead | Result |
| --- | --- |
| `std::span<const T, N>` and `std::wstring_view` parameters; inner vectors after a jump | Fixed already. `view-arguments-copy-addresses` now tests the first two; the vectors were only read |
| The service thread merges in the modes of its creation | Subnormal minima, maxima and sums on 4 and 8 nodes equal those of `--sequential` under changing modes. The comparisons are on integers |
| A text `valid_range` | It is refused by name. Only read |
| An append after `os.environ.clear()` | It works unless that precedes the runtime's creation, and then stops with `EXDEV` before any record |
| A record waits while `main` is in its own code | Seen again, also after `flush_launches`. It appears after the next call that compares the nodes' digests |

## Open

| Lead | State | Case |
| --- | --- | --- |
| Lines with one machine's differing forcing are printed before the stop | Since fixed: see [bug-forcing-differs-between-machines.md](bug-forcing-differs-between-machines.md) | `differing-forcing-prints-lines-before-stop` |
| A fill value within a cell's samples | Since fixed: see [means-and-missing-values.md](means-and-missing-values.md) | `mean-averages-fill-value-within-range` |
| Hidden records after a kill of all processes | They return with the next resume. Hiding by the shape alone has [failed before](history-ownership.md) | `killed-repeat-leaves-records-hidden` |
| A square grid's dimensions in the other order | [No fix exists](open-wrong-answers-of-stores.md) | `square-grid-is-transposed` |
| OpenBLAS threads keep old floating-point modes | Not tried: the test machine has the reference BLAS | |
| A resize waits for a whole fast-forward, or for a host whose port is taken. A refused one leaves `requested_active_count` raised | See [bug-small-faults-of-membership.md](bug-small-faults-of-membership.md) | |
| An extension or branch that is stopped before its first checkpoint repeats lines at the next resume | Fixed; see there too | |

No tester has tried the exclusion of degraded machines, corrupted or captured frames, relays on over 32 nodes, a site's etcd, or C and Fortran under faults.
