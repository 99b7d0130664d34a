# A file call waited for a task under a lock that the task needed

Cases: `clients-h5py-deadlock`, `clients-import-lock-deadlock`, `specs-python-fork-import-lock`. Found by a model tester
of the part `clients`.

## How it showed

`h5py.File`, an `import` and `os.fork` hung after a launch whose task used the same library or imported a module.

## Cause

The call waits for outputs while it holds a lock that the runtime cannot see.

## Fix

While a file call waits for new outputs, a `StallDetector` samples the workers. A task that sleeps in a futex and uses
no CPU time between two samples makes the run restart with synchronous outputs, after which no call waits for a task. A
node that only waits for rank 0 no longer waits for its own tasks.

## Test

The cases.

## Cost

2 s and one recovery. A task that legitimately waits for a lock that long causes the same.

## Rejected and left open

Releasing more locks during the wait cannot cover every library.

Open: the issuing thread can still run a task in the middle of a library's call, if that library's lock is recursive. A
library that waits by spinning or by a file lock is not detected.

## A second hang

With that fix, `clients-import-lock-deadlock` still hung in 3 of 10 runs. By reading, Python's importer had listed the
directory in `main` on one node only, which then waited for rank 0 to look at the same outputs. In a directory with modules,
a node now takes a confirmed output from the real directory. The case then passed 20 of 20 runs.
