"""Bug: After an outage, a run waits for the lost one of 4 machines, although no machine's disk holds a record.

Trigger: `reprise node` on 4 machines with 3 consecutive nodes each, which share the run directory. All lose power. The
machine of rank 0 stays off, and the others start with --resume.

Control: There are 5 machines.
"""

from harness.outage import check_resume_without_machine
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    return check_resume_without_machine(scenario, 5 if scenario.is_control else 4, is_disk_shared=True)


run_scenario(check_resume)
