# Continuing N files that the program has read takes quadratic time

- Cases: stress-many-continued-files
- Finder: a model tester of the part `stress`
- Trigger: `main` reads each station's file, opens it for appending, and keeps it open.
- Expected: time in proportion to the files.
- Got: 74 s for 2,400 files against 2.2 s for 300, on every node and in every recovery. With 3,000 files on 3 nodes, a 3 s program
  did not end within 60 s.
- Cause, as the tester read it: each replacement makes the process call `find_replacement`, which lists and stats all its
  descriptors (src/files/server/copied_files.cpp:138-140).
- Fix: the process finds the descriptors of a replaced file in its own table, with no system call. The table now also has inherited and
  received descriptors, and those of `freopen`. The server lists descriptors only for a process that is over four replacements behind.
