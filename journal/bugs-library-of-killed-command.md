# The libraries of a command that did not call `exit` were not compared

Case: admin-rebuilt-library-of-command-accepted, in its second run. A known issue.

**Cause.** A process reported its libraries in a destructor, since only then is it known to have no runtime. A helper that is killed, ends through `_exit` or outlives the checkpoint never did.

**Fix.** It reports them at its start. Before the runtime exists, the server holds those reports back, and then drops the ones of that process.

**Rejected.** Wrapping `_exit` misses signals, and the list of libraries cannot be read safely in the child of `vfork`.

**Cost.** None for a command that exits, whose requests only come earlier.

**What remains.** What such a command loads with `dlopen`.
