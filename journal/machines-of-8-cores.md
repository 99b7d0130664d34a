# The main job on machines of 8 cores

## Questions for 25 machines

They have the main job's load on each core with `--refine 5 --tiles 1024`. One machine has neither their latency nor their hosts' interference.

1. What does a bare program with the real tile graph need for a step of each solver? What do spinning, a later need of the halos, and the patterns of the reduction change?
2. Which of the runtime's choices explain the difference: spinning workers, a spinning issuing thread, tasks on that thread, held frames?
3. After those two: what does the runtime gain by leaving the machines with steal time empty, and what do its replacements cost?
