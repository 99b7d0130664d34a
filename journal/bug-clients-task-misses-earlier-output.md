# A task read a stale version of an earlier task's output

Cases: `clients-task-misses-earlier-output`, `files-task-reads-output`. Found by a model tester of the part `clients`.

## How it showed

A task opened the declared output of an earlier launch, and got the previous version or none, even with `--sequential`.

## Cause

Only the issuing thread waited for a publication. A task cannot: it may occupy the only worker, or the thread that
confirms outputs.

## Fix

The only safe place to wait is the launch, where a sequential run writes the file. With `are_outputs_synchronous`, a
launch with an output returns when rank 0 has published it, and rank 0 keeps each replaced version while a checkpoint
needs it. The option is off at first. When a task uses an output, the server ends the epoch before it answers, and the
agents restart from the last checkpoint with the option. It then stays on, also at `--resume`. `--sequential` always has
it.

Without a shared working directory, such a task stops the run, as the program's own read does.

## Test

The cases, and `OutputOrderTest`.

## Cost

One recovery, and from then on a barrier for each output. Other programs keep their asynchronous outputs. A program that
ordered the read by a `stat` has that recovery too, since its versions were not kept for repeats.

## Rejected and left open

One flag for the run is simpler than a set of task types, each of which would cost a recovery. A note in the journal
would not reach separate disks, so the flag travels in the run's history.

Open: [a task's listing](bug-adapters-task-lists-skipped-output.md) can have the outputs of skipped launches. With `--output-location local`
or outside the working directory, a task on another machine reads a leftover file of the same name.
