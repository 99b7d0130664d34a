# A resume accepted a rebuilt child executable or a briefly loaded library

Case: identity-replaced-child-code. Suspected by reading (known bug 1.10), and reproduced by the model that fixed it.

**Symptom.** An extended run mixed the results of two versions of `./factor`, with status 0.

**Cause.** The kernel opens an executable, so it was no input. The scan of the loaded code is periodic, and missed a library between two scans.

**Fix.** An executed file counts as an input. The exceptions are the runtime's own executable, which is pinned, and `reprise`. `dlclose` scans
the loaded code, or in a process without a runtime records the library as an input.

**Rejected.** Recording every `dlopen` as an input: a recovery would refuse a rebuilt plugin whose pinned copy it has.

**What stays undetected.** Programs in the system's directories, and the libraries that a child process never unloads.

**Cost.** A rebuilt child needs `--accept-changed-program`, and stops a run that starts it again. A library is hashed whenever it has been loaded again.
