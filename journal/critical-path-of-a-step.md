# The critical path of a step

## Questions for separate machines

1. An iteration of the implicit solver takes 15 ms on 64 one-core machines. What does a bare program need for the same frames, and in which order should
   halos and the reduction leave?
2. Which waits does a timeline of the explicit and the implicit job show on those machines?
