# The main job on machines of 8 cores

## Questions for 25 machines

They have the main job's load on each core with `--refine 5 --tiles 1024`. One machine has neither their latency nor their hosts' interference.

1. What does a bare program with the real tile graph need for a step of each solver? What do spinning, a later need of the halos, and the patterns of the reduction change?
2. Which of the runtime's choices explain the difference: spinning workers, a spinning issuing thread, tasks on that thread, held frames?
3. After those two: what does the runtime gain by leaving the machines with steal time empty, and what do its replacements cost?

## Questions for 100 machines

The slowest machine sets the rate, and 100 have four times as many episodes of steal time as 25.

4. What does the bare program need at full size, on all machines and on the best ones?
5. Where does the runtime's time go there? Do replacements keep up with the episodes, and do the empty machines still delay reductions and checkpoints?
