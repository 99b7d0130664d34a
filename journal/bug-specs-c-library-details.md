# Four functions differed from those of the C library

Case: specs-c-library-details. They were leads of a model tester of the part `specs`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `mprotect` could not make the mapping of an existing file writable | The descriptor is read-only until the first write | The call makes the copy, to which the mapping moves with write access |
| Entries of different directories had equal inode numbers | `d_ino` was the offset in the listing | It is a hash of the path |
| `nftw` kept the slash of `tree/`, and visited a linked directory twice | It compared only the ancestors | It strips the slashes, and keeps all visited directories |
| `fopen` ignored `,ccs=` | `fdopen` does not parse it | Such a stream opens the descriptor's path in `/proc` |

**Rejected.** The real inode number in `d_ino`. It differs between nodes, and `find` and `rm` sort large directories by it. So `d_ino` still
differs from `st_ino`, and between hard links.
