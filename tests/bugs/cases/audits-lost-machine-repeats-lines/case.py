"""Bug: All lines since the last checkpoint appear again after an outage, if one machine had the ranks 0 to 2.

Only those ranks and the spares save the count of printed lines, so all its copies are on one disk.

Trigger: `reprise node` on 5 machines with 3 consecutive nodes each. All lose power 3 s after the last printed line.
The machine of rank 0 stays off, and the others start with --resume.

Control: The nodes are assigned to the machines cyclically.
"""

from harness.outage import check_resume_without_machine
from harness.scenario import run_scenario

run_scenario(lambda scenario: check_resume_without_machine(scenario, 5, is_cyclic=scenario.is_control))
