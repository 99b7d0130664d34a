# A write by another thread or through a mapping reaches earlier tasks (open)

Cases: `layer-thread-write-reaches-earlier-tasks`, `layer-mapping-write-reaches-earlier-tasks`. Found by a model tester
of the part `layer`.

## How it showed

A pool of `main`, or an `np.memmap`, changed a file in each step. All tasks read the last content, with status 0, as in
0.4.0.

## Cause

Another thread or process writes at the position of the issuing thread's latest request, and launches make no request. A
store to a mapping makes no call at all.

## Fix

None yet.

## Rejected and left open

Another thread cannot safely count the unreleased launches, because the issuing thread may free their fragment.
Publishing the position at each launch would put a store on the inline path. A stop whenever a task opens a mapped file
would refuse programs that wait for their tasks. The next attempt should restart such a run with launches that wait for
their tasks, as for outputs.
