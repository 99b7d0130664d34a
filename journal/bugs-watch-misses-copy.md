# `tail -f` missed the lines of a continued log

Case: admin-tail-misses-lines-of-continued-log. Found by a model acting as a tester.

**Cause.** The first write replaces a file that the program has read by a copy. `tail` waited for an event of the old inode.

| Option | Result |
| --- | --- |
| Make the copy when the watch is added | It would replace the log of another job that the script only follows, and lose that job's later lines |
| Watch the copy too, and translate the events | The server would need the process's inotify descriptor, and every read of one a translation |
| Refuse the watch with `ENOSPC` | Chosen. Callers take that for the limit on watches, and poll |

**Cost.** `tail` prints two warnings, and sees a line up to a second later. A program without such a fallback gets an error for a writable existing file, unless that is a direct path.
