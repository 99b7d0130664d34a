# The order of modification times in a recovery and under `local`

Cases: times-recovery-changes-order, times-local-outputs-out-of-order.

**Problem.** A program that keeps its newest restart file removed the wrong one, with status 0.

- In a fast-forward, outputs had the times of the first epoch, and the files of `main` the present one. Those also fell into one tick of the clock.
- An output that a later epoch delivered, or that `reprise collect` restored, had the time of that copy. It also lost a time that its task had set.
- Under `local`, an output had the time of its write, or of rank 0's fetch.

| Option | Result |
| --- | --- |
| Rank 0 sends each launch's time to the writing node (commit ef2956e3) | A new wait for each output, and no help for a fast-forward. That commit broke 19 tests |
| The checkpoint has the times of all files of `main` | Not built: it grows with each file, and the other nodes would wait for rank 0's times |
| A stop | Every `stat` returns the time, so a stop would also refuse `os.path.exists` |
| Each process shows the times of its own pass through the program | Chosen. Every process passes the launches and the `open` calls in program order, so it needs no message and no wait |

**The program's view.** A change in the view has a `VisibleTime`: the time of the launch or the `open`, and the range of real times that it replaces.
A real time outside that range was set on purpose or by a later write, and stays. For an output, the range starts when the run began, which is one
number in the checkpoint. The real files keep their times, since the journals identify files by them. Rank 0 and the other nodes of a first epoch
use no translation unless the location is `local`. Elsewhere, an `fstat` costs one request once a translated file has been opened.

**The real files.** Rank 0 adds the launch's time to the output's record when the report arrives, and each restoration applies it. `reprise collect` also gives
it to the files that its own machine has written, unless their times have changed since. On rank 0's machine, it does so only after the program has ended.

**The precondition.** No runtime can tell which fields of a `stat` result a program uses, so the rest has no stop:

- A store to a mapping, and `utime` with the present time, have the resolution of the file system's clock. A sequential run on a
  faster machine has such ties too, but a fast-forward omits the tasks between them.
- The view does not know whether a predicated launch has replaced an earlier file of the run, nor the outputs that a loop mark skips without their
  declarations. From then on, the process sees the real times. Those of delivered outputs are in order among themselves.
- A directory that existed before the run, and a descriptor of a directory or one that is open for writing, show the real time.

**Second reading.** The reader tried a stop at the first `stat` of a file of the run after the view has lost the order. `os.path.exists`, `std::filesystem::exists`
and Fortran's `INQUIRE` make that call too, so it would end the recovery of most programs that have predicated outputs. Accepted as a precondition.

**Writes to open files** (times-open-files-tie-in-recovery). In six recoveries, 0 to 20 of 20 comparisons had the sequential result. Two fixes were examined by reading, and not built.
Reporting each write of a fast-forward costs a request for each file and step, several times the repeat of a small step. Setting a fine time after each write makes the copy look as if the program had set its time, which the installation then keeps.
The third was built: a process with visible times stores the clock and the inode of each write in a table in shared memory, and the view uses that as the file's visible time.
It costs one `fstat` for each write of such a process, and no request. The table has 4,096 entries, and a file that loses its entry falls back to the time of its `open` or the real one.

**`touch`** (times-touched-files-tie-in-recovery) now makes an entry in that table too. Stores to a mapping make no call, and keep their ties (times-mapped-files-tie-in-recovery, open).
