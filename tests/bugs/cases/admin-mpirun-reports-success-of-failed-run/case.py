"""Bug: The documented `mpirun --enable-recovery` command exits with 0 although the run has failed (S6, N1; K22).

Trigger: the job script exits with status 3 after the model, so a following `&& archive` runs. The control omits
`--enable-recovery`.
Cause: with that option, Open MPI ignores the statuses of its processes, and the agents do not abort the job through
PMIx.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_status(scenario: Scenario) -> Verdict:
    model = scenario.build_program("single_task.cpp")
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-np", 2]
    mpirun += [] if scenario.is_control else ["--enable-recovery"]
    node = [scenario.reprise, "node", "--workers", 1, "--run-directory", "run", "--", "bash", "-c", f"{model}; exit 3"]
    job = scenario.start_process([*mpirun, *node], scenario.create_directory("case")).wait_for_exit(40)
    state = scenario.query_status("case/run").get("state")
    return (
        job.status not in (0, None) and state == "failed",
        "a status other than 0",
        f"status {job.status}, run {state}",
    )


run_scenario(check_status)
