# Where the time of the main job goes

## Questions for 800 machines

1. How long does each phase take for half of the machines, for 90% and for the last one, and what do they do meanwhile?
2. Why are the last ones last, and what does a bare exchange of the same frames reach on the same machines?
3. What gets worse with more tiles, with dependent reductions, and with all output sent to one machine?

Only the full size has the slow machines of the main job. A trial on 6 machines checks the scripts first.
