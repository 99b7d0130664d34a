# A program that the run copies or builds does not find its libraries through $ORIGIN on the other nodes

- Cases: specs-origin-library, reports-generated-library-dependency
- Finder: a model tester of the part `reports`
- Trigger: a wrapper script copies the model and its library into the case directory, to pin the version, and starts that copy.
  Its RUNPATH is `$ORIGIN`, as in relocatable CMake, Spack and conda builds.
- Expected: status 0.
- Got: "error while loading shared libraries: libphysics.so" on node 1, and status 127.
- Cause, as the tester read it: src/files/server/file_calls.cpp:311-317 links the executable alone into a new private directory,
  so `$ORIGIN` and `/proc/self/exe` lead to no sibling file. docs/files.md does not list this limit.
- Fix: The private directory mirrors the program's path, and links the libraries in the `$ORIGIN` directories of its run path.
- Remainder: The loader opens a dependency without the wrappers. So it sees the real files if it searches LD_LIBRARY_PATH, an
  absolute run path, or `$ORIGIN` of a program that the run has not written.
