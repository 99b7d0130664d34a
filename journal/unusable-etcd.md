# When etcd is slow, newer or unusable

## Problem

A run logged one line, went on without checkpoints, and ignored SIGTERM (issue 11.9).

## Slow disks

With 1.2 s for each fsync, no request met its timeout of 1 s. Options:

- Keep etcd's data in `/tmp`. Every killed agent would leave its preallocated log there, so this is only the fall-back
  for file systems without locks, with a child process that removes the directory.
- Longer timeouts. They slow the fail-over between members. The timeout now follows the measured responses up to 8 s,
  since etcd gives up after 7 s itself. This serves a site's etcd.
- No fsync, chosen for our own members. None ever restarts with its data, and every agent fsyncs each record. With the
  same injection, the first checkpoint is acknowledged after 4 s; the remaining fsyncs are those of etcd's start.

## Newer versions

etcd refuses an unknown flag but ignores an unknown `ETCD_*` variable, so all tuning moved to variables. I wanted to set
both names of the renamed SAN option and skip the version query, but recall that 3.6 refuses the pair. No real etcd newer
than 3.4 was available: a wrapper stands in for 3.7.

## Giving up

Ending a run loses its work since the last checkpoint, and so may waiting. The limits in docs/fault-tolerance.md
distinguish a store that has never worked, where nothing is lost, from an outage. The last founder runs on the
coordinator, so its log is at hand without a new message.

A run's two keys stay in a site's etcd. Deleting them at the end would remove what lets a bare quorum resume safely.

libcurl would have fixed the lost error texts and the IPv6 URLs too, but loads dozens of libraries into each agent. A
content receiver and a URL pattern did it with cpp-httplib.
