# An etcd leader whose link drops large packets blocked every commit

Case: traces-spare-etcd-leader-blocks-commits. Found by a model tester of the part `traces`. It also made engine-spare-large-packet-cut fail now and then.

**Symptom.** No checkpoint was acknowledged, and the run failed after 5 minutes.

**Cause.** The leader answered the small request that claims the epoch, which reset the timer for founding a new etcd cluster, but could not replicate the record.

**Fix.** Only a pass that also commits the record resets the timer.

**Test.** The case. **Cost.** None.
