# Faults on separate machines

## Problem

Tests on one machine cannot lose unsynced writes, and the simulator only models TCP. Recovery had to be shown under real
power loss, partitions and destroyed machines, against R1: tasks run again within 10 s.

## Method

16 separate one-core virtual machines, and a 17th where there is a spare. Their traffic is tunnelled and uses the same
core, and their speeds differ by up to 2x. Power loss drops unsynced writes. Two runs shared every machine, so each fault
hit both under load, with default timeouts and `--checkpoint-interval 2`:

    reprise-bench dunmere --tiles 16 --steps 2000
    coastal --refine 2 --tiles 32 --steps 2000 --output-directory out --snapshot-interval 200

The runs with destroyed machines had 3,500 steps. Each run took several faults in a row. Standard output of all machines,
merged by time, and the SHA-256 of every output file were compared with `--sequential` on another machine. Each resumed
position was compared with the highest acknowledged position that any machine's status had shown, polled every 50 ms.

## Results

In every run the checksum, the output files and standard output were equal, and no resumed position was before an
acknowledgement. Times are single measurements in seconds, from the report. Those marked * run from the fault or the
command to the start of the epoch, and omit fast-forward and restore.

| Fault | `dunmere` | `coastal` | R1 |
| --- | ---: | ---: | --- |
| Power loss of one worker | 1.9 | 2.0 | Met |
| Power loss of two etcd hosts at once, without TCP resets | 5.9 | 6.3 | Met |
| Power loss of the coordinator | 2.7 | 2.5 | Met |
| An inner node of the tree is paused, and returns | 5.8 | 6.2 | Met |
| Power loss of all, `--resume`: intact, two disks wiped, on 14 nodes, on 16 again | 1.0* each | 1.0* each | Met |
| The same with two machines absent; their empty replacements join later | 30.3 | 30.8 | Waits for `--startup-timeout` |
| Coordinator cut off | 6.6 | 6.4 | Met |
| One-way partition from a worker | 5.8 | 5.9 | Met |
| One-way partition to a worker | 6.0 | 5.9 | Met |
| One-way partition to the coordinator | 6.6* | 6.7* | Met |
| Minority of 5 | 6.6* | 7.3* | Met |
| Minority of 6 that holds all three copies of a file | 13.6 | 6.6, no checkpoint yet | **Missed**: waits for the heal |
| Three sides without a quorum, from the heal | 1.7* | 1.1* | Met |
| Cut between two workers that both reach all others | 22* | 22* | **Missed** |
| Coordinator destroyed, with a spare | 6.4 | 6.7 | Met |
| Worker destroyed, without a spare | 6.0 | 6.2 | Met |
| The replacement becomes a worker | 1.7 | 1.7 | Met |
| 15 random faults in 130 s: power loss, wiped disks, a pause, partitions | 1.1 to 7.5 | 1.4 to 7.7 | Met |

The recorder of tests/promises passed all 10 checks in three runs of 573,767 tasks each: beside both programs under the
random faults (14 epochs); beside them under the cut, two partitions and the outage with absent machines (9 epochs); and
alone while the coordinator lost power four times and was paused once (1.9 to 6.1 s). All used `--loop-state` and
`--lost-records`. Most rows ran on 8d90882. The last two recorder runs, and the rows for the cut, the minority of 5, the
one-way partition to the coordinator and the absent machines, ran on df24a8f.

## Findings

**Storage waited 30 s for an unreachable spare (fixed).** After a cut between two workers, one of them becomes a spare,
but it still holds copies. Every request to it across the cut took the whole request timeout. A cut of 30 s nearly hid
this, so it was repeated for 100 s. A request now fails once the server's machine has ignored TCP retransmissions for
2 s. A shorter request timeout was rejected without a trial, because it would also fail slow disks. Only this case was
repeated on separate machines with the fix.

| Seconds from the start of the epoch without that node | Before | After |
| --- | ---: | ---: |
| `coastal`: all nodes run tasks | 60.2 | 0.5 |
| `coastal`: first acknowledgement | 80, after the heal | 6.3 |
| `dunmere`: all nodes run tasks | 0.2 | 5.6 |
| `dunmere`: first acknowledgement | 30.1 | 6.5 |

The excluded node was not the same in all four runs, and which reads cross the cut depends on it. The channel does not
remember an unreachable server, so each such request still costs 2 to 3 s.

**A cut between two workers took 22 s to exclude one (fixed).** The transport reported the peer after twice the failure
timeout, the agent waited 2 s more, and only the second such failure excluded a node. It now takes one timeout and one
failure, unless the connection was only closed ([failure-detection.md](failure-detection.md)). The fix was measured on 10
network namespaces of one busy machine, with the recorder and default timeouts, once each, and not on separate machines.

| Seconds from the cut to the epoch without one of the two, and to its first acknowledgement | Before | After |
| --- | ---: | ---: |
| Ranks 4 and 5, which are not neighbours in the tree | 22.1, 22.7 | 6.9, 7.7 |
| Rank 1 and its child, rank 9 | 8.6, 11.6 | 4.1, 6.7 |

**Three copies do not survive every minority.** Copies are on consecutive machines, so a minority that contains three
consecutive ones stops the majority until the heal. The run named the file and its holders, as documented.

**The issue window bounded the checkpoint rate.** A checkpoint is placed after the last issued task. Here `coastal`
issued about 60,000 tasks ahead, so its checkpoints were 5 to 10 s apart instead of 2. With a restart every 3 to 13 s it
acknowledged nothing for 81 s, while `dunmere` advanced. The window is now also bounded to a second of work.

## After the last fixes

On 2200965, the recorder ran on 16 machines through a power loss of the coordinator, a pause, a minority partition, a cut
between two workers and a destroyed machine. All 10 checks passed: 717,931 tasks, 9 epochs, 66 output files, and each of
250 lines once. An earlier run of the same plan passed 9; its output files could not be checked, because the record of the
last coordinator was not collected.

## Version 0.2.0

11cd960 ran on 19 one-core machines, 3 of them spares, with default timeouts and `--checkpoint-interval 2`. The last run
is 012e6d6, with two nodes on each of 20 machines. Every record passed all 10 checks, only the third with `--lost-records`.

| Recorder | Tasks | Epochs | Lines, each printed once |
| --- | ---: | ---: | ---: |
| With loop state: the faults marked * below | 1,436,197 | 11 | 500 |
| With fast-forward, beside `coastal`: two power losses, a partition and a pause | 631,683 | 5 | 220 |
| Two workers and a spare destroyed | 345,227 | 3 | 120 |
| 36 workers and 4 spares: two power losses, a pause, a cut and a partition | 483,996 | 7 | 150 |

Times are single measurements on 16 workers. Those marked * run from the fault or the command until the last program of
the next epoch has started, and the others are from the report.

| Fault | Seconds |
| --- | ---: |
| Worker killed | 1.4* |
| Power loss of a worker, and of the coordinator | 1.6*, 2.6* |
| Worker paused | 5.5*, 6.0, 6.4 |
| Worker destroyed | 5.7, 5.7 |
| One-way partition of a worker | 5.6* |
| Cut between two workers | 6.1* |
| Minority of 5 | 7.1* |
| Coordinator cut off with one other node | 6.7, 7.0 |
| Power loss of all, `--resume` with two disks wiped | 0.4, 1.0 |
| The same with two further machines absent | 5.1* |
| Slow worker, from the start of six competing processes; the restart took 0.3 | 11.3* |

`coastal --refine 2 --tiles 32 --steps 4000` gave the checksum, the standard output and the 29 files of `--sequential`,
both in the second run and with a slow worker. With one competing process on one machine, `dunmere` replaced that machine
and two slower ones in 0.14 s, and went from about 39 to 57 steps/s with the right checksum. The recorder on 36 nodes sends
no frame through a relay, so `dunmere --tiles 36`, which does, also ran through a power loss and a pause, with the
sequential checksum.

**A cut between two machines with two nodes each took 14 s (fixed).** A restart excluded one node, so the next
epoch met the same cut, and machines with more nodes would have needed more restarts. A cut now excludes all nodes on the
suspect's host. On network namespaces, that takes one restart instead of two; it was not repeated on separate machines.

**A replacement can come after the last task (open).** In the `coastal` run, the checkpoint that a replacement waited for
was the last position of the program. The restart cost 0.3 s and changed no result, but the summary line, which covers the
last epoch, then gave 0 steps/s.

## Version 0.4.0

18 one-core machines with separate disks, and default timeouts. The runs of each group shared all machines, so each fault hit
them under load. The recorder had `--tiles 64 --grid`, and passed all 11 checks, with `--lost-records`. That option waives the
completeness of its standard output, of which the power losses erased over 30% from the records.

| Group | Commit | Faults |
| --- | --- | --- |
| 1 | bffa6e5 | Power loss of a worker, a pause of 13 s, power loss of node 0, three machines cut off for 45 s, a destroyed machine |
| 2 | f2f6ae5 | Power loss of the coordinator, which the spare replaces; then of all machines, and `--resume` |
| 3 | With most fixes of [ordinary programs](files-outside-tasks.md#what-ordinary-programs-found) | Power loss of the coordinator, which the spare replaces |

| Group | Recorder | Tasks | Epochs | Migrations | Standbys | Handovers | Output files |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | `local`, loop state, no spare; collected without the destroyed disk | 1,054,580 | 11 | 119 | 5 | 3 | 114 |
| 1 | `coordinator`, fast-forward, 2 spares | 1,055,275 | 7 | 97 | 7 | 1 | 114 |
| 2 | `local`, fast-forward, 1 spare | 421,568 | 3 | 29 | 17 | 0 | 47 |

For each program below, the last coordinator had exactly the files of the sequential run. The checksum was equal, and each
line was printed once. The times are single measurements, in seconds, of the coordinator's power loss with repeated work.

| Program | Files | Group 1 | Group 2 | Group 3 |
| --- | ---: | ---: | ---: | ---: |
| `coastal --refine 2 --tiles 32 --steps 6000` with snapshots | 25 | 3.5 | 4.2 | 1.8 |
| `history`: a log, a NetCDF history and a restart file, in Fortran | 3 | 1.9 | 1.8 | 1.5 |
| `file_program`, seeds 31 and 32 | 27, 37 | Not run | Not reported | 4.3 |

In group 1, `coastal` ended before the partition caused a recovery. The pause cost it 11.3 s, of which 8.6 s were repeated work.

**A former coordinator keeps its incomplete files (open).** Its machine returns as a spare and exits with status 0, with the
log, the history and the restart file as the power loss left them.

**A spare that pauses just after a recovery stopped checkpoints for about 55 s ([fixed](storage-failover.md)).** This was seen on one machine, in two
of three runs of the Fortran case of `outside_tasks_test.py`. Tasks continued and the results were right,
but the run ended late. The likely cause is that the
repair of copies waits twice for the request timeout of 30 s, since a paused process's kernel still acknowledges TCP segments.
A spare that was paused in a steady run delayed no checkpoint.
