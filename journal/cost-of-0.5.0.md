# What the fixes of 0.5.0 cost

3920f81 and 6b03974 ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC CPUs. Every node had one
worker and default checkpoints. All checksums were equal.

| Run | 0.4.0, steps/s | With the fixes | Ratio of the medians |
| --- | --- | --- | --- |
| `coastal --refine 3 --tiles 128 --steps 2000`, 16 nodes | 320, 289, 305 | 311, 296, 345 | 1.02, within the noise |
| `reprise-bench dunmere --tiles 800 --steps 40`, 16 nodes | 4.05, 4.04, 4.03 | 4.01, 4.02, 4.06 | 0.99, within the noise |
| The same with `--task-us 0:0` and 1,000 steps, 4 nodes | 54.6, 54.8, 54.5 | 49.3, 53.6, 53.0 | 0.97; every run is slower |

The cause of the last row was not isolated. Nothing was measured on separate machines. The costs of single fixes, such as those of writes
outside tasks, are in their `bugs-*.md` files.

## With the later fixes

3920f81 and c716b71 ran in the same way, on a host whose speed varied by a third. All checksums were equal.

| Run | 0.4.0, steps/s | With the fixes | Ratio of the medians |
| --- | --- | --- | --- |
| `coastal` | 269, 304, 212 | 294, 322, 237 | 1.09, within the noise |
| `dunmere` | 4.00, 4.05, 3.95 | 4.03, 3.97, 3.96 | 0.99 |
| `dunmere` with empty tasks | 46.9, 50.2, 43.9 | 45.6, 33.6, 33.3 | 0.72 |
| The same, repeated because of that | 53.0, 55.1, 49.8, 35.0, 40.6, 40.9 | 54.4, 53.3, 38.3, 35.5, 38.6, 52.2 | 1.00 |

The slow runs of the repeat hit both versions, so the third row is probably noise. These runs cannot show a loss of a few percent.

## With the last fixes

3920f81 and 23f58c2 ran alternately four times, while the host became faster. All checksums were equal.

| Run | 0.4.0, steps/s | With the fixes | Ratio of the medians |
| --- | --- | --- | --- |
| `coastal` | 267, 297, 303, 330 | 246, 267, 305, 354 | 0.95; slower in two pairs, and faster in two |
| `dunmere` | 3.98, 3.95, 4.00, 4.03 | 3.99, 3.95, 4.02, 4.02 | 1.00 |
| `dunmere` with empty tasks | 38.1, 46.3, 48.7, 58.3 | 36.7, 48.2, 55.9, 59.5 | 1.10, within the noise |
