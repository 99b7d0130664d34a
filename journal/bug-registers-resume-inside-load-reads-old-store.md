# A resume inside `load_fields` loaded an older store

- Case: registers-resume-inside-load-reads-old-store. It fails on 3920f81 too
- Finder: a model tester of the part `registers`
- Symptom: On separate disks, a new rank 0 loaded the previous job's version of a store that the program had saved, with status 0. Without
  such a version, the run ended with "it does not exist".
- Cause: `load_fields` and `describe_store` are several calls of the stream, and only the first waits for the outputs. A resume from a
  checkpoint behind that call read the store while rank 0 still restored it.
- Fix: A process that restores a checkpoint inside either function first waits for its publisher. Other nodes need not wait, since they read
  only the chunks that rank 0 has listed.
- Cost: Such a resume starts after the outputs are restored.
