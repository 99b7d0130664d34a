# One lost packet let the repair of copies compete with a restore

**Found by** `CrashTest.TheRepairWaitsForTheRestoreOfASpare`, after an unrelated change had shifted the simulator's random draws. The holders
read 103 MB before the spare had resumed, where 37 MB suffice.

**Cause.** A holder took a restore for complete after 50 ms without a request. The simulator had dropped one packet, which TCP resends after 200 ms.

**Wrong guess.** I first blamed a reply that was still in the send queue, and waited for that. The bytes read did not change.

**Fix.** The gap is 250 ms. The test is unchanged.

**Cost.** After a restart, the repair of copies begins 200 ms later.
