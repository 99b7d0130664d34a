# Lines whose index a restart cannot know

**Problem.** A repeated line is recognized by its index. In some restarts that index was a guess, and lines were lost or repeated with status 0.

| Case | Now |
| --- | --- |
| A jump of loop state behind a filter that holds lines back | Stop. The number of lines in its buffer cannot be read |
| Such a filter also gets messages that the fast-forward does not repeat | Stop, unless no line precedes the checkpoint: `2>&1 \| tail -n 20` is exact |
| The script has not followed the log 30 s after the fast-forward | Stop |
| A filter stalls at the checkpoint, and not in the resume | The checkpoint records that, and lines are counted from the program's start |
| The number or text of lines depends on the clock, the environment or a process id | A precondition, since no sequential result exists |

`--resume-from` passes each stop with a message, because the second has no exact remedy for the existing checkpoint.

**Stops that were considered for the last case.** Stopping at a repeat with another text refuses every program that prints a timing. Stopping
if a repeat equals a printed line of another index misses lines that all have a timing, and fires on separators. So the first repeat with
another text is reported, and `program.log` has the lines. That needs the hashes of the printed lines, which a new coordinator of `reprise node` may lack.

## A coordinator that is paused at a print

Under `reprise node`, the `write` and the message that reports it are two steps. The successor sees the same thing whether the pause came just
before the `write` or just after it, and cannot read the other terminal. It must print the batch, or the first case loses it if the paused node
never returns. So the second case repeats it, under any protocol.

Fencing was considered and not built: a timer at the end of the lease, whose handler closes the descriptor, would cancel a `write` that a
SIGSTOP has delayed. It does nothing for a pause after the `write`, or for a suspended virtual machine, so the limit and its checker would stay
as they are. The wording of 0.5.0 omitted this case, and that version has it too. A launcher prints all lines itself, and has no such repeat.
