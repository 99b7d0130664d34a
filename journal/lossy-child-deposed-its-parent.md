# A child that lost packets had its parent replaced

**Found by** a model acting as a tester of 0.7.0: the coordinator was replaced in 5 of 5 bursts.

**Cause.** One child's report of silence ended the epoch with the parent as the suspect.

**Fix.** Each child's report has the time of the last heartbeat that it has received. If half of the children have received later ones, the parent names the reporter instead.

**Test.** `gray-lossy-child-deposes-parents`, `EpochMember.AChildDeposesItsParentOnlyIfItsSiblingsHearNothingEither`.
