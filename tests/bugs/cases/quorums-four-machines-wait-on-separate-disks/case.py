"""Bug: After an outage, 9 of 12 nodes wait for the lost one of 4 machines. Version 0.4.0 continues.

That machine and one other are a quorum, so they may hold the only record, and the other's disk may be rolled back.

Trigger: `reprise node` on 4 machines with 3 consecutive nodes each and separate disks. All lose power. The machine of
rank 0 stays off, and the others start with --resume.

Control: There are 5 machines.
"""

from harness.outage import check_resume_without_machine
from harness.scenario import run_scenario

run_scenario(lambda scenario: check_resume_without_machine(scenario, 5 if scenario.is_control else 4))
