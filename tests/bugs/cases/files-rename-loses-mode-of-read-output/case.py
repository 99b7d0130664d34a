"""Bug: An output that the program has read loses the mode that the program gives it (status 0).

Trigger: one machine, no fault. `main` reads the output `a`, makes it private and renames it. It reads and removes the
output `c`, and a resume from before that removal makes `c` private instead. The control omits the reads.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_modes(scenario: Scenario) -> Verdict:
    start = [scenario.build_program("file_operations.cpp"), 0, "out a", "out c"]
    start += [*([] if scenario.is_control else ["read a", "read c"]), "checkpoint first"]
    run = LocalRun(scenario)
    require(run.run_to_end(["--nodes", 2], [*start, "chmod a 600", "mv a b", "rm c"]) == 0, "the first run failed")
    modes = [f"{(run.working_directory / 'b').stat().st_mode & 0o777:o}"]
    status = run.run_to_end(["--nodes", 2, "--resume-from", "first"], [*start, "chmod c 600"])
    modes.append(f"{(run.working_directory / 'c').stat().st_mode & 0o777:o}")
    return status == 0 and modes == ["600", "600"], "the mode 600 twice", format_outcome(run, status, modes)


run_scenario(check_modes)
