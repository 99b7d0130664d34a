# Encrypting the frames

## Problem

Fields, checkpoints and outputs crossed the network in clear, with a keyed XXH3 that is no signature (K4 of the known bugs).
Only the agents kept their TLS session. `Bugs.network-shows-field-data` records the packets of a run and searches them for a
field's text: 8 of 828 packets had it on 0.7.0.

## Options

`transport_benchmark tcp block 8 2`, CPU time for one message sent and received, in µs. Each row is from three alternating runs
on a quiet machine of 32 cores, as median (range). The chosen design ran against each of the others, so it has two rows.

| Design | 256 bytes | 8 KiB | 1 MB |
| --- | --- | --- | --- |
| Keyed checksums (0.7.0) | 17.6 (17.2-18.2) | 21.5 (21.1-22.6) | 701 (701-746) |
| **AES-128-GCM for each frame**, beside that | 20.5 (19.9-20.7) | 27.5 (26.3-28.5) | 1,017 (1,008-1,157) |
| TLS records, with read-ahead (a2306d35) | 25.2 (23.1-25.9) | 34.0 (30.3-34.2) | 1,326 (1,234-1,538) |
| **AES-128-GCM for each frame**, beside that | 20.2 (19.8-21.2) | 27.6 (27.0-28.1) | 1,140 (1,136-1,173) |

TLS records were the obvious choice, since the agents used them. They lost for three reasons:

- They cost 16 to 25% more. A frame is copied into a record of 16 KiB, and out of it again.
- A record's length is authenticated only with its data. A flipped bit there makes the reader wait for bytes that never come,
  and the data connections have no heartbeat. The frame header has the length twice, as it had a checksum of it before.
- Each connection would keep its session. Now it keeps two cipher contexts.

So the handshake exports one key for each direction, and OpenSSL's AES-128-GCM seals each frame with its sequence number as the
nonce, as TLS does with a record. The handshake has a fresh key exchange, so no key recurs. Keys are not renewed: after 100 TB in one
direction of one connection, the birthday bound is 2^-43.

The change removed the option `is_encrypted`, the agents' second framing, the separate path for large frames, and `Socket::write_parts`.

Loopback connections are encrypted too. An exemption would save local runs some CPU time for checkpoints, but it would be a second
format, and the tests on loopback addresses would no longer cover the real one.

## Cost

3 µs for a small message, and 0.3 µs more for each KB. `coastal --refine 3 --tiles 82 --steps 6000` on 16 nodes over TCP took 20.4 s
(18.9-20.5) against 18.4 s (18.0-22.3), with equal checksums. The ranges overlap, so those runs bound the cost only roughly. It was not
measured on separate machines, where a message costs about 200 µs of CPU time.

## Versions

The pre-shared key now depends on the version of Reprise. Before, an agent of another version passed the handshake, and its first
message ended every healthy agent with an uncaught JSON error.

Wrong guess: I expected a program of 0.7.0 under the new command to fail on its configuration. It decoded that, ran all tasks, and then waited
for ever for a storage server that refused its handshake. A program now sends its version first, and each side refuses another one by name.
That was checked by hand in both directions, since the tests have no second installation.
