# Transport between nodes: TCP, and shared memory on one host

## Problem

A task takes 50 to 200 us, and the METG target is 2 us with 16 one-core nodes on one host. A loopback TCP message cost
10 us of CPU with both ends spinning and 20 to 55 us with blocking ends, so TCP alone cannot reach that target.

## Measurement

`transport_benchmark`: in each round every process sends one frame to each neighbour and waits for theirs. Three
alternating runs of each path on a 32-core VM that other jobs kept busy (load average 12 at the start), hence the wide
ranges for blocking runs.

| Processes, neighbours, frame | Waiting | TCP round, us | Shared round, us | TCP CPU per message, us | Shared CPU per message, us |
| --- | --- | --- | --- | --- | --- |
| 2, 1, 256 B | spin | 8.8, 10.2, 10.6 | 0.69, 0.63, 0.70 | 8.8-10.5 | 0.62-0.69 |
| 2, 1, 256 B | block | 110, 55, 41 | 42, 54, 35 | 21-38 | 14-20 |
| 16, 6, 256 B | spin | 84, 76, 81 | 7.6, 5.1, 6.5 | 12.6-13.9 | 0.84-1.24 |
| 16, 6, 256 B | block | 865, 1129, 319 | 720, 221, 163 | 21-55 | 7-22 |
| 800, 6, 256 B | block | 11889, 11714, 16277 | 11233, 8520, 9231 | 24-36 | 19-22 |
| 2, 1, 1 MiB | block | 811, 695, 693 | 523, 627, 790 | 567-705 | 334-428 |

Shared memory is 11 to 16 times faster when nodes spin, and uses less CPU in every pair of runs, so it is the default.
With large frames its latency is within the noise of TCP's.

Wrong guess: I expected a large gain with blocking nodes too, because a pipe write is much cheaper than a TCP segment.
The gain at 800 processes is only 1.1 to 1.8 times. The spinning rows show that the ring itself costs under 1.3 us, so
nearly all the rest is putting a process to sleep and waking it. A node with a core of its own should therefore spin
before it blocks.

## Choices, by reasoning and not by measurement

- **One inbox for each node, with a ring for each sender**, instead of one file for each pair. It needs one sleep flag,
  so of six neighbours only the first pays for the wake-up, and frames outlive their sender's exit.
- **`memfd` opened through `/proc/PID/fd`.** A file in `/dev/shm` leaks if the process is killed between creating and
  unlinking it. `SCM_RIGHTS` needs a Unix socket with a second authentication. A random name, checked with `readlink`,
  proves that both ends share a host; boot ids and host names are equal on cloned VMs. The network namespaces must match
  too, or a partition between namespaces would not cut the data path.
- **A pipe for wake-ups.** A futex cannot be waited for together with sockets, and an eventfd cannot be opened through
  `/proc`.
- **A byte stream, copied once more on reception.** Frames of any size then share the framing code with TCP.

## TCP details that protect against loss

- In a halo exchange both nodes connect at the same moment. Keeping both connections would make every acknowledgement a
  packet of its own, so the lower index selects one, and nothing is sent before that.
- A client-first handshake is half a round trip shorter, but its client finishes before the server does. If the server
  times out while the client runs a long task, the client's first frames are lost. The server therefore speaks first,
  and a transport never abandons a connection after sending its proof.
- `close()` with unread input resets the connection and discards unsent bytes, so the destructor waits until the peer's
  kernel has acknowledged everything.
- `TCP_USER_TIMEOUT` also expires on a zero window, which a peer causes by running a long task. Unreachable peers are
  detected from unanswered retransmissions in `TCP_INFO` instead.

## System calls and packets for each TCP frame

`dunmere --tiles 16` on 16 nodes with `--transport tcp`, in a network namespace on a busy machine, counted with `strace`,
a preloaded counter and `/proc/net/snmp`. A frame costs one `sendmsg`, 0.9 to 0.96 `recv` calls, none of which finds
nothing, and 0.5 to 0.6 `epoll_wait` calls that block or return events. Without spinning, polls between tasks add 0.6 to
0.8. There are no wake-up calls, and no keep-alive probes on busy connections.

The only waste is pure acknowledgements. With an MTU of 60,000, and including the agents' and etcd's:

| Variant, as a preloaded wrapper | Pure ACKs for each frame |
| --- | --- |
| As built | 0.22-0.24 |
| `TCP_QUICKACK` cleared before each read | 0.25 |
| Padding that keeps the kernel's estimate of the peer's segment size at 12 KB | 0.24 |
| One byte always left unread (`MSG_PEEK`, `SO_RCVLOWAT` of 2) | 0.13 |
| Both of the last two | 0.06 |

I first blamed the delayed-ACK timer and then the segment size estimate alone. The results fit this explanation: when two
frames arrive with no send between them, Linux acknowledges them at the read that empties the socket, or earlier if they
exceed the estimate. That happens whenever the lead changes between two neighbours. Both tricks together save 14% of the
packets, but they cost a system call for each read, depend on undocumented heuristics, and the padding cannot work with
an MTU of 1,500. They are not built in, and their effect on separate machines is unmeasured.

## Records in place of a byte stream

The byte stream copied a payload four times within the transport, and a small frame cost a cache miss for the write
counter, another for the data, and a fence (issue 14.2). The ring now holds contiguous records:

- The header word is in the record's first cache line, and the writer zeroes the next header before it publishes.
- Rewinding an empty ring needed the reader's position at every frame. A chain of segments needs it only at a jump, and
  still touches only the pages of its backlog. Wrapping a plain ring early was rejected: it shrinks the capacity while the
  reader runs a long task.
- A frame has no fence. A reader that falls asleep at that moment is woken by the writer's next poll.
- A writer asks for a wake-up on a full ring only before it sleeps. It used to cost a TCP frame each time.

`transport_benchmark` on 8 cores with 2 neighbours each, against the same loop on Open MPI, in microseconds for each
round. Runs lasted 1 to 2 s while 24 other cores compiled, and one pair that was 5 to 8 times slower on both sides is left
out.

| | Reprise's transport | Open MPI |
| --- | --- | --- |
| Shared memory, 256 bytes | 2.18, 2.09, 1.11 | 1.56, 1.44, 1.52 |
| Shared memory, 1 MiB | 316 | 738 |
| TCP, 256 bytes, with checksums | 26.5 | 39.8 |
| TCP, 1 MiB, with checksums | 1,835 | 2,034 |

Calling `recv` on each socket while spinning, without `epoll_wait`, gained nothing: 27.1, 23.7 and 31.0 against 26.5, 25.2
and 27.7. It is not built in.
