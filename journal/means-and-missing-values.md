# Missing samples in a mean

The program names a mean's fill value only when it appends it, after the sums have absorbed that value.

| Option | Assessment |
| --- | --- |
| A fill value in `create_mean` | Programs that follow the manual would have to change, or stay wrong |
| The fill value of the previous record | The first record stays wrong, and a jump of the loop loses it |
| Treat any very large sample as missing | A guess, which misses -999 |
| The extremes of each cell's samples, and whether one was zero | **Chosen.** Exact for any fill value outside the range of the data, and for 0 |

The extremes take 8 more bytes for each cell, in memory, in each `add_to_mean` and in checkpoints. The effect on a step's time is unmeasured. Another field changes the digest, so a run that 0.7.0 has started keeps
the old layout, and its old behaviour. The checksum leaves the extremes out.

A non-zero fill value strictly between two samples of a cell is not found (`Bugs.leads-mean-averages-fill-value-within-range`). To answer for any value that is named later, a cell would
have to keep all its samples. A stop for a fill value within the extremes was built, and reverted: it also ended that case's control, whose mean is right, and no resume can change the attribute.
