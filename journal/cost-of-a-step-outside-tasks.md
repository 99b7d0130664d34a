# The cost of a step outside tasks

## Questions for separate machines

1. Where do a one-core machine's 2.1 ms outside tasks go, and how much of it does a bare exchange of the same frames cost (16 machines)?
2. On machines of 8 cores, does it pay to hold frames, and should a dedicated thread or any worker move them (6 to 8 machines)?
3. Which pattern gives a dependent reduction the least time on each shape?
