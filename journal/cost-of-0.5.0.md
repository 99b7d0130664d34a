# What the fixes of 0.5.0 cost

3920f81 and 6b03974 ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC CPUs. Every node had one
worker and default checkpoints. All checksums were equal.

| Run | 0.4.0, steps/s | With the fixes | Ratio of the medians |
| --- | --- | --- | --- |
| `coastal --refine 3 --tiles 128 --steps 2000`, 16 nodes | 320, 289, 305 | 311, 296, 345 | 1.02, within the noise |
| `reprise-bench dunmere --tiles 800 --steps 40`, 16 nodes | 4.05, 4.04, 4.03 | 4.01, 4.02, 4.06 | 0.99, within the noise |
| The same with `--task-us 0:0` and 1,000 steps, 4 nodes | 54.6, 54.8, 54.5 | 49.3, 53.6, 53.0 | 0.97; every run is slower |

The cause of the last row was not isolated. Nothing was measured on separate machines. The costs of single fixes, such as those of writes
outside tasks, are in their `bug-*.md` files.
