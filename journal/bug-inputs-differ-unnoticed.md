# A rebuilt library of a command, and a large file with its former time, were accepted

**Found by** a model acting as a tester of 0.7.0. A resume mixed the results of two versions, with status 0.

**Cause.** The loader opens libraries without the C library. A file above 8 MiB was read again only if its modification time had changed.

**Fix.** A process without the runtime reports its libraries when it exits. At its start it is not yet known to have no runtime, whose libraries may be rebuilt during the run. A large file is read again after any change of its status.

**Not fixed:** a command that is killed or calls `_exit`; system libraries, whose upgrades must not refuse every resume; and the reciprocals of `-ffast-math`. Comparing those would refuse all runs on CPUs of two vendors,
since nothing shows whether a program executes them.

**Cost.** One request for each such library of a command. The first resume after a copy or an upgrade reads each large input once.

**Test.** `Bugs.admin-rebuilt-library-of-command-accepted` and `inputs-large-file-keeps-its-time`.
