# A renamed file has an extra hard link, so gzip refuses it

- Cases: specs-rotate-and-gzip
- Finder: a model tester of the part `specs`
- Trigger: a wrapper script rotates the previous job's log: `mv model.log model.log.1; gzip model.log.1`. No fault.
- Expected: `model.log.1.gz`, status 0.
- Got: "gzip: model.log.1 has 1 other link -- file ignored", and status 2 under `set -e`. The same after the rename of a
  directory. The extra link outlasts the run.
- Cause, as the tester read it: src/files/server/version_journal.cpp:331 keeps the version as a hard link in `file-versions/`, and
  src/files/preload/attribute_calls.cpp:34-42 does not hide that link.
- Fix: the `stat` functions report at most the link count that the original had, unless the program has linked it. For a descriptor of a file
  with several links, that takes a request.
- Second cause, in one run of ten under load: another node took the link count from the real file after rank 0 had linked it. It now reads the
  journal when that count changes, and a note names the link that has no entry yet. The note costs two calls for each kept file.
- Rejected: a copy in place of the link, which would make the rename of a large log or directory copy all of it.
- Not covered: after the run, the file has the second link until the run directory is removed or overwritten.
