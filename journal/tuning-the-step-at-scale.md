# Tuning the step at scale

## Questions for 200 machines

Runs of one build differ by up to 35%, so one run switches between the variants at random. 64 machines rarely have a slow one, and showed no difference between them.

1. Does it pay to keep the tiles on the best half or three quarters of the machines, and to hand the tiles of a machine with steal time to an empty one?
2. Does the balancer help or harm, with and without the task samples that its windows lose?
3. What do halo buffers, a limit on held frames and a longer lead of issuing gain?
