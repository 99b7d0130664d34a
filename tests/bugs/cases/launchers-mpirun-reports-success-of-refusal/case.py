"""Bug: `mpirun --enable-recovery` exits with 0 if every node refuses the command before the program starts.

Trigger: the program does not exist. The control omits `--enable-recovery`.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_status(scenario: Scenario) -> Verdict:
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-np", 2]
    mpirun += [] if scenario.is_control else ["--enable-recovery"]
    node = [scenario.reprise, "node", "--workers", 1, "--run-directory", "run", "--", "./missing-model"]
    status = scenario.start_process([*mpirun, *node], scenario.create_directory("case")).wait_for_exit(40).status
    return status not in (0, None), "a status other than 0", f"status {status}"


run_scenario(check_status)
