# The set-up and the exit of the main job

## Questions for 128 machines

On 495 machines the set-up took 5 to 8 s, of which 85% were idle, and 2 to 3 s followed the last step ([where-the-time-goes.md](where-the-time-goes.md)).
Local nodes have neither the tunnels' cost of a new connection nor a core and a disk each.

1. Which of the program's waits take that time, and which node is last in each?
2. What lies between the last step and the exit, and between a new epoch and the first repeated step?
