# Index lists of other nodes

## Problem

Every node creates every subset, and kept 16 bytes for each run, twice if the list was unordered. Its memory grew with the
whole mesh (H5).

| Option | Verdict |
| --- | --- |
| Drop the lists outside the share | Rejected: a migration or a launch with another placement needs them, and data is never requested |
| Fixed records of stride and count | No gain on an unstructured halo |
| Varints of stride, size and count, unpacked on first use | Chosen |

A packed list keeps up to 16 ranges that cover it, so rejecting another node's launch does not unpack it. Packing starts at
2 MiB of subsets and 32 runs, so small programs and short-lived lists pay nothing. A list stays unpacked after its tile has left.

## Measurement

2,304 tiles of 10^3 cells with six-face halos and two fields (37 MB) on 24 local nodes; one run each. The largest process took
42.5 MB with 0.2.0 and 30.6 MB now. That includes the plans that fields now share; packing was not measured alone. The program
that took 408 MB was not available.
