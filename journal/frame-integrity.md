# Frame checksums and TLS-PSK

## Problem

One flipped bit in a TCP frame changed a result with status 0 (issue 11.4). TCP's checksum has 16 bits, and a run sends
billions of frames. The handshake was hand-written, and the agents' frames were unsigned.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Data frames | XXH3-64, seeded from the TLS exporter and the sequence number | TLS records throughout: a copy and a cipher pass for each 16 KiB. Not measured. CRC32C: no library that we use has it on Debian 12 |
| Lengths | A second checksum of the header | One checksum for both: a corrupt length makes the reader wait for bytes that never come |
| After a mismatch | Close the connection; the usual recovery follows | Retransmission: the sender would copy and keep every frame until it is acknowledged, for a rare event |
| Handshake | TLS 1.3 with an external PSK for every connection. Data connections free the session afterwards | Keeping the old handshake for data: two mechanisms |
| Simulator | Runs the real OpenSSL | A stand-in: faster, but the `corruption` schedule would not cover handshakes |

TLS's random bytes differ between runs of one seed, but their sizes do not, and the simulator's digest stays equal.

A TLS 1.3 client finishes before its server. The transport needs the opposite, so the server confirms with its index. The
client waits for that without a timeout, so a flipped bit in that record's length would have hung it. It now counts the
bytes.

## Costs

On a busy 32-core VM, with OpenSSL 3.0:

| | First attempt | With X25519 |
| --- | --- | --- |
| CPU time of one handshake, both ends | 7.2 ms | 0.60 ms |
| Core-seconds for a simulated seed (0.13 before) | 0.73 | 0.21 |

Wrong guess: I blamed OpenSSL 3.0's algorithm look-ups. Callgrind showed 95% in `EC_POINT_mul`: the machine's
configuration listed P-384 first. Reprise now names its groups.

A handshake in progress holds 40 KB, and initializing OpenSSL costs each process 4 ms and 3 MB, mostly shared pages.
