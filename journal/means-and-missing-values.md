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

## A fill value between the samples

A model acting as a tester found that the samples -2000, -999 and 2000 gave the mean -333 under the fill value -999 (`Bugs.leads-mean-averages-fill-value-within-range`).
To answer for any value that is named later, a cell would have to keep all its samples, so some programs must stop. The options differ in how many.

| Option | Assessment |
| --- | --- |
| Stop for every fill value within the extremes | Built, and reverted: it ends a flux of -2000 to 2000 with the usual -999, whose mean is right |
| Watch for the fill value of the previous record | The first record stays undecided |
| One bit for "some suspect value has occurred" | Real data hit one of them in a large run, which then stops |
| More bytes, or fewer bits for the extremes | Stored checkpoints and stores would change their meaning |
| A bit for each of 13 conventional fill values, in a signaling NaN in place of the minimum | Built. Only the minimum's exponent fitted beside them. A tester then stopped a valid run with the fill value -1e20 and a sample of 999.0 (`Bugs.growth-mean-with-999-stops`) |
| The code of the conventional value that has occurred, and a stop for any other within the extremes | **Chosen** |

A cell with such a sample has its extremes exchanged, which no other cell has, and the code in their last three bits. So other cells keep their format and their precision. A cell with two different
conventional values stops the run only if the fill value is strictly within its extremes.

**Cost.** `add_to_mean` on 65,536 cells takes 3.1 ns for each instead of 1.9, and 3.7 where a third are -999. A first version with 13 comparisons and a second pass took 1.8 and 3 times as long as before; the look-up is now a perfect hash.

**Test.** The case, and `test_a_fill_value_between_the_samples_of_a_cell_is_found_or_refused`.
