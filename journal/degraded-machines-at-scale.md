# Degraded machines on 205 separate machines

**Question.** The [exclusion of degraded machines](degraded-machines.md) has run only in the simulator and in network namespaces. Do its thresholds find the right machine, and no other,
on 205 virtual machines of one core, whose round trips take milliseconds and whose cores are stolen? One machine cannot answer that: it has neither those delays nor that many cores.

## Method

`coastal --refine 5 --tiles 1024 --steps 24000` with default settings, on 200 machines and 5 spares in 5 failure domains, with separate disks. The rates come from the coordinator's status, sampled twice a second.
These are single runs, and the rate without faults was 80 steps/s on the first cluster and 100 to 120 on the second. The traffic passes through tunnels, with an MTU of 60,000. Every finished run gave the checksum
f21bded12124f6b1, as did one without faults. No sequential run of that size was made.

| Fault | Target | Before the changes (9705144d) | After (6135131b) |
| --- | --- | --- | --- |
| One link of 5 Mbit/s | 80% within 20 s | Restart after 7 s; the rate back after 20 s | Restart after 8 s; 80% after 15 s |
| One machine loses 10% | The same | Excluded after 17 s; then 70 to 75% for 25 s | **Never blamed in 35 s,** at 35 to 50%. See below |
| A cut between two domains | Progress within 30 s | 28 to 31 s, one restart | 26 s, one restart |
| One domain's disks have 20 operations/s | A checkpoint every 20 s | Gaps of 24, 15 and 28 s | One gap of 16 s, then 6 to 7 s |
| 123 machines return to 82 | A stall of 5 s; tiles within 60 s | [No checkpoint for 36 s](bug-returned-machines-delay-checkpoints.md); then a stall of over 5 s | A stall of about 2 s, half the rate for 15 s, and twice the rate after 37 s |
| `--resume` with all voters | 5 s | The epoch after 1.3 s; steps after 9 s | The epoch after 2 s. The run had already ended |
| None | No exclusion in 5 minutes | | None in 211 s; with the next section's change, none in a run of 38,000 steps and 388 s, whose checksum has no reference |

No healthy node was excluded in any run.

## The lossy link

A build that logged each test showed two causes.

- **The link counted as busy.** The halos alone carry 12 to 55 MB/s, and a test did not count above 10 MB/s. That also discarded the fast tests with which other machines serve as the comparison. The first cluster was slower, and passed by luck.
- **The tests began late,** after 5, 6, 7 and 27 s, since only a lost heartbeat started them.

Now a fast test always counts. Eight retransmissions in a second start tests, and a slow test of such a machine counts if one of its echoes was quick, which rules out a standing queue.

**A wrong guess.** The first version required 2% of the segments to be retransmitted. It never fired: the lossy machine retransmitted about 25 of 10,000 a second, because the kernel's total includes other interfaces. One healthy machine retransmitted up to 3.

**Result.** Three lossy machines in turn were excluded after 16, 15 and 14 s. In the first two, 80% of the rate was back after 19 to 24 s, and the third took longer, so this target is **not reliably met**. Most of the 15 s is the rule that a link must be slow for the
maximum failure timeout, which is 10 s at this size. **Cost:** each agent reads `/proc/net/snmp` once a second, and healthy machines cross the threshold too: without faults, 130 of 205 did at some time in 388 s, and the run had 2,271 tests.
That run made 99 steps/s, and an earlier one without the change 115. They did not alternate, and the machines drift by as much, so the effect on the rate is unknown. These runs used a build that also logged each test.

**Test.** `gray-lossy-busy-link-keeps-rank`, which is a timed case. The simulator has no retransmission counts.
