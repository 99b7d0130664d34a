# Final and retained checkpoints

## Retention

| Option | Outcome |
| --- | --- |
| The agents keep several commit records | Not built. Election, garbage collection and repair would each need a list |
| One record, whose manifest also lists the packs of the checkpoints that it retains | Chosen. None of the three changed. The manifest grows with `--keep-checkpoints` |

A fast-forward cannot go back, so "the newest that matches" is a loop of epochs: the program reports the position of the mismatch,
and the next plan takes the newest checkpoint before it. Checkpoints ahead of the run never count towards the limit, so a mistyped
step count cannot delete them.

## What went wrong

- **A request after the last step is in the digest**, so a longer run did not match the checkpoint made for it. Taking the call out
  of the digest would break format version 1. The metadata now also holds the digest before the call.
- **Restoring at the last call repeats the lines printed after it.** The simulator found a repeated `checksum` line at seed 29: an
  outage after the final checkpoint, then `--resume`. Restoring just before the next call instead would lose a longer run's lines.
  So the exact point is tried first, and the earlier one only after a mismatch or after a finished run.
- **The preceding checkpoint can also lie after the last step.** `ALongerRunResumesFromAFinishedOne` failed under load. An automatic
  checkpoint now keeps its newest predecessor with a lower task count. Keeping one "at least 1% older" was rejected: its successors
  would be deleted before they reach that age, so it would stay the first checkpoint of the run.

## Cost

A run of under a second never started etcd, and a first commit waits for it. The run's own etcd is deleted at exit, so commits
of a finishing program rest on the members' promises and disks alone, as they do after etcd loses its quorum.

`coastal --steps 20`, launch to exit, three alternating runs at load average 40, in ms:

| Nodes | 0.2.0 | No final checkpoint | With it |
| --- | --- | --- | --- |
| 1 | 121, 117, 113 | 106, 117, 109 | 141, 159, 161 |
| 4 | 129, 114, 115 | 129, 169, 110 | 188, 183, 175 |

## The wait log

With loop state a resume reads the log before the first `register_loop_state` and from the previous iteration on. The blocks in
between become a gap in the manifest, so offsets and digests keep their values. Such blocks rarely live until a checkpoint, so
they wait in unlinked local files and are replicated only if one needs them. Without loop state, every entry is needed.

## Futures at the end of a loop

A longer run continues directly after the last call of the last step, where it still holds that step's futures. The shorter run had
destroyed them before its request, so the resume was refused. Continuing without them would fail at a lagged timestep, too late to
choose another checkpoint. A destroyed future is therefore kept until the next call or fragment, and a requested or final checkpoint saves it.
