# Design review of 0.4.0

A model that wrote none of the code read the diff of `src/` from e575dee to b2b7ce6 (of `src/files`, only the added lines), and
scanned the tree for repeated lines and unused names. The findings are by reading, and none was reproduced. The list of loops
also rests on a search of the rest of `src/`, so it may miss one that is older than e575dee. Paths are under `src/`.

**The execution path has fewer mechanisms than in 0.3.0, but the product does not.** `src/` grew from 44,200 to 56,200 lines, of
which `files/` has 7,100. No file exceeds 600 lines.

## Feedback loops: 22, as in 0.3.0

Eight are gone, and eight are new.

| Area | 0.3.0 | Now | Gone |
| --- | --- | --- | --- |
| Execution | 7 | 6 | Poll pacing, which is a constant of 16 µs; priority pacing |
| Messages | 5 | 2 | Flush pacing and timed holds, which rounds replace; radix trials |
| Placement | 6 | 9 | Slow-node replacement |
| Recovery | 4 | 5 | Upload rate; fork interval |

| Area | Loop | File |
| --- | --- | --- |
| Execution | Batch size | `execution/event_loop.cpp` |
| | The 10 µs switch to depth-first order | `execution/event_loop.hpp` |
| | Spinning | `execution/spin_policy.cpp` |
| | Issue limit | `execution/issue_limit.hpp` |
| | Sampling stride | `execution/task_sampler.cpp` |
| | **New:** a stored schedule depends on the lead of issuing, and is derived again after 256 uses | `execution/round_schedule.cpp` |
| Messages | Tree fitting | `messaging/collective_tuner.cpp` |
| | Prediction of critical reductions | `messaging/collectives.cpp` |
| Placement | Skew limiter | `engine/skew_limiter.cpp` |
| | Window length | `engine/placement_controller.cpp`, `balancing/balancer.cpp` |
| | Speed filter | `balancing/load_model.cpp` |
| | Migration trigger | `balancing/migration_trigger.cpp` |
| | Partition backoff | `balancing/balancer.cpp` |
| | **New:** the wait share changes the objective, the noise and the use of Scotch | `balancing/balancer.cpp` |
| | **New:** a relieved node's peak slowness decays over 3 s | `balancing/load_model.cpp` |
| | **New:** a node that was slow at times in the last 8 s gets fewer tiles | `balancing/load_model.cpp` |
| | **New:** the allowance for noise returns over 32 windows | `balancing/migration_trigger.cpp` |
| Recovery | Checkpoint interval | `cluster/checkpoint_schedule.cpp` |
| | Failure timeout | `cluster/failure_timeout.cpp` |
| | **New:** when followers start and move | `cluster/follower_schedule.hpp` |
| | **New:** when a spare repays a handover | `cluster/spare_admission.cpp` |
| | **New:** a slow holder of copies is avoided for a minute | `checkpoint/storage_channel.cpp` |

Four one-way switches are not counted: the end of the set-up (`balancing/balancer.cpp`), `Tile::has_partial_writes`,
`Scheduler::is_ordered_by_tile_` and `Counters::has_renamed_outputs`. No test names `SpinPolicy` or `TaskSampler`.

The loops still feed each other:

- The issue limit decides where a load window ends, how soon a migration applies and which schedule is stored. One reordering of
  a large tile lifts its bound of 1/32 s for the rest of the epoch.
- The balancer empties a slow node, and the tree moves it down only when the count of collectives has grown 16-fold.
- The wait share is measured under the placement that it helps to choose. `load_model.cpp` is the hardest file to predict.

## Growth without a bound

| File | Finding |
| --- | --- |
| `output/output_publisher.cpp` | After one rename of an output outside tasks, `release_removed_files` returns at once. A program that renames one file and removes its old snapshots keeps three copies of each while it runs. Track the renamed versions instead of one flag |
| `files/server/input_records.cpp` | `WriterRecords::outputs` gains an entry for each output version that rank 0 looks up. None is erased, and each checkpoint encodes all |

## Dead code, and code only for tests

| File | Item |
| --- | --- |
| `messaging/outbox.hpp` | `get_pending_frame_count` had no caller, and is now deleted |
| `stream/node_context.hpp` | Only tests read `tasks_with_stored_rounds`. `Executor::release` and `OperationIssuer::release` return a value for it alone |
| `balancing/balancer.hpp` | Nothing selects `BalancingMethod::diffusion`, and only tests select `partition` |
| `stream/node_context.hpp`, `engine/migrator.cpp` | Only tests set `choose_tile_map`, as in 0.3.0 |

## Logic written twice

No six lines are identical anywhere. 18 pairs have the same shape; the 14 largest are mostly constants, includes and wrappers.

| Logic | Files |
| --- | --- |
| A `Duration` as seconds, defined five times | `cli/run_recorder.cpp`, `cluster/recovery_timer.cpp`, `engine/load_monitor.cpp`, `engine/placement_controller.cpp`, `stream/measurements.cpp` |
| Whether a directory is a partly removed store, by two different rules | `output/output_files.cpp`, `files/server/task_outputs.cpp` |
| The condition of `FutureState::is_contributed_by` | `engine/checkpointer.cpp` repeats it |
| Waiting for inputs, comparing digests and the limit of 256 open operations | `messaging/collectives.cpp`, `messaging/all_reducer.cpp`. They share the fold, and the second exists for speed |
| What rank 0 has seen of a file, sent in notes and in checkpoints, with a check for each | `verify_published_prefix` and `verify_prefixes` in `files/server/copied_files.cpp` |

`cluster/system/program_files.cpp` recognizes a divergence by searching the error for the text of `messaging/messenger.cpp`, and
keeps the last file server in a global variable.

The four conversions to seconds in double precision have since become one `to_seconds` in `platform/clock.hpp`.
