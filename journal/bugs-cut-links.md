# A partial cut of the network stalled the run

The failure detector saw a healthy link, or suspected the wrong end.

## A spare whose link drops large packets stops all checkpoints

Case: engine-spare-large-packet-cut. Found by a model tester of the part `engine`.

**Symptom.** With `--spares 1` on 3 machines and the MTU 1450 on the spare's switch port, tasks continued, but no checkpoint was acknowledged.

**Cause.** Heartbeats and joins are small, so the spare stayed a member, and it was the only possible third holder of each copy. If a large
message of the coordinator stalled its connection, it was removed as silent, joined again at once, and delayed the next commit.

**Fix.** A node that cannot get a copy to a spare for the failure timeout, neither directly nor through another holder, treats it as lost for a minute
and logs that. It does so only while the other agents are a quorum, since it may be the faulty one itself. The coordinator defers the join of an agent
for a minute after two admissions that it has not answered.

**Failed attempt.** The first part alone passed in one of two runs, after 57 s: the spare left and joined every 5 s, and etcd was reconfigured each time.

**Rejected.** Padded heartbeats find only cuts on the coordinator's link, and the joins would need a padded round trip too.

**Tests.** The case, `ASpareThatNoMemberReachesCountsAsLost` and `AMemberThatReachesNoSpareCommitsNothing`.

**Cost.** While the fault lasts, each retry delays one checkpoint a minute by up to 10 s. A repaired spare returns up to a minute later.

## One cut link stops all checkpoints unnoticed

Case: faults-cut-in-report-tree. Found by a model tester of the part `faults`.

**Symptom.** On 20 machines, a cut between nodes 0 and 13 caused no restart and no further checkpoint.

**Cause.** Reports use a tree of their own. Only the links of the agents and of the programs had failure detection, and storage requests were retried for ever.

**Fix.** Every storage request goes through one retry loop. If its attempts fail, and a member's machine has been silent or refusing in all of them for the failure timeout,
the program reports that link to its agent, like a lost link of the transport. This covers output reports, deliveries and restores too. A slow server is not reported.

**Rejected.** Forwarding reports through a third node saves the restart, but needs detection as well, for a node that nobody reaches.

**Also fixed.** A report could exceed one frame with many kept checkpoints. Messages now travel in pieces, and the truncation of reports is deleted
(`ClientTest.ConcurrentMessagesMayExceedAFrame`).

**Test.** The case. **Cost.** One restart, about 10 s after the next checkpoint has started.

## A link that drops large packets hangs the run

Case: faults-large-packet-cut-hangs. Found by a model tester of the part `faults`.

**Symptom.** After a smaller MTU on one switch port, no step, no message and no recovery.

**Cause.** A peer counted as responsive if any acknowledgement had arrived since the last retransmission. Its own small messages carry one.

**Fix.** Only a segment without data answers a retransmission, as the kernel's counters of segments show. A receiver that lacks buffer space still sends those.

**Rejected.** Testing for an open window. It would rely on every kernel closing the window when it drops data for lack of memory.

**Test.** The case. **Cost.** None.

## A coordinator that loses incoming packets keeps its rank

Cases: faults-lossy-coordinator, requeues-three-silent-peers-depose-rank-zero. A lead of a model tester of the part `faults`.

**Symptom.** With half of node 0's incoming packets dropped, 5 machines restarted up to 10 times in 60 to 70 s without a checkpoint, down to node 0 alone.
With the loss in both directions or only outgoing, another node took over within 16 s in 6 of 6 runs.

**Cause.** The peers still heard the coordinator, so only it had a suspicion, and a succession removes the suspect unheard.

**Fix.** A coordinator remembers the peers whose silence has ended its epochs since the last checkpoint. Once three of them (two of three nodes) have been members again without a restart, it names itself
as the suspect of the next silence and postpones its election. Ranks 1 and 2 then replace it. An epoch of a minute clears the record too.

**Regression of the first version.** It counted three silent peers, whether or not they returned, so three real failures moved rank 0 off a healthy machine. That stopped a run whose
log existed only there (requeues-three-silent-peers-depose-rank-zero, found by a model tester of the part `requeues`).

**Tests.** Both cases. The first drops one peer's packets in each epoch, since with random loss the outcome depends on chance with and without the fix.

**Cost.** Three different nodes that pause and return, and a fourth silence, all between two checkpoints, also move rank 0.

**Not covered.** At 15% loss no link is silent for a timeout. The run then keeps all nodes and its checkpoints, at a thirtieth of its rate.

## A node whose large packets are lost has its healthy peers excluded

Case: faults-one-way-large-packet-cut. Found by a model while it tested the fix of faults-large-packet-cut-hangs.

**Symptom.** On 5 machines, four restarts in 45 s, on fewer and fewer nodes, until only the faulty one was left to exclude.

**Cause.** The suspect of a silent link was always the excluded end. If only one node's packets are lost, that node is the reporter.

**Fix.** The reporter is excluded if it takes no part in the election, or if it is an end of the next silent link too. The earlier suspect is then admitted again.

**Failed attempt.** The first version needed the reporter's promise, and changed nothing: a promise is a large packet too.

**Test.** The case. **Cost.** One more member of the agents' state, `last_cut`.

## A cut between the launcher and the coordinator stalled the run

Case: launchers-launcher-link-cut-stalls-run. Found by a model tester of the part `launchers`.

**Symptom.** The run stayed `running` without lines or checkpoints, and the spare was not used.

**Cause.** The coordinator waited for the launcher to confirm its lines, and that channel had no heartbeat.

**Fix.** The launcher sends heartbeats from a thread of its own, and agents echo them. After 15 s of silence the agent exits, and
the launcher reconnects.

**Tests.** The case.

**Cost.** As in bugs-end-of-a-run.md#the-agent-of-a-cut-off-host-kept-the-next-command-from-resuming.

**Failed attempt.** Without the echo, the launcher waited 10 s for the dead connection at the end. The exiting agent also began a
recovery from the death of its own program, which cost 6 s; it is now blocked first.

## A coordinator that is cut off from three adjacent nodes hangs the run

Case: traces-coordinator-cut-from-holders-hangs. Found by a model tester of the part `traces`.

**Symptom.** The restore waits for copies on nodes that are running, and that every other node reaches.

**Cause.** The succession keeps rank 0 while a quorum is left. The three nodes cannot join it, and readers ask only members.

**Fix.** A read that finds no copy has a random member forward it to a holder that is outside the epoch or does not answer, and keeps a route that works.
That covers the manifest, tiles, output files and repairs. Checksums make any source safe. A node outside the epoch gets no writes, and its copies do not count.
Forwarding has its own thread, since the forwarder's relay thread may be waiting for the reader.

**Rejected.** Moving rank 0. That needs an election and a takeover, and does not help a reader of another rank.

**Cost.** One thread in each agent. While all holders are silent, an attempt takes 2 s longer.

## An etcd leader whose link drops large packets blocked every commit

Case: traces-spare-etcd-leader-blocks-commits. Found by a model tester of the part `traces`. It also made engine-spare-large-packet-cut fail now and then.

**Symptom.** No checkpoint was acknowledged, and the run failed after 5 minutes.

**Cause.** The leader answered the small request that claims the epoch, which reset the timer for founding a new etcd cluster, but could not replicate the record.

**Fix.** Only a pass that also commits the record resets the timer.

**Test.** The case. **Cost.** None.
