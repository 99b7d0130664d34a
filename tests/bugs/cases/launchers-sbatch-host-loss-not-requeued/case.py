"""Bug: After the loss of the batch host, Slurm does not requeue the job of reprise.sbatch: it holds its allocation and
does nothing.

Trigger: `sbatch --nodes=4 reprise.sbatch DIR -- PROGRAM` on a real Slurm 22.05 with 5 hosts. The first host of the
job crashes, and Slurm marks it DOWN (through `scontrol` in the script; the same after `SlurmdTimeout`).
"""

from pathlib import Path

from harness.processes import poll_until, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site, run_shell
from harness.verdict import Verdict

TIMEOUT_SECONDS = 45


def read_job_state() -> str:
    return run_shell("squeue --noheader --states=all --job=1 -o %T").strip()


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("configurable_model.cpp"), "steps=300", "print=10", "sleep=2000"]
    result_line = scenario.run_sequential([*program[:-1]]).output.splitlines()[-1]
    site = Site(scenario, 5, is_shared=True)
    site.start_slurm("ReturnToService=2")
    run_shell(
        'sbatch --nodes=4 --output=output --error=error "$@"',
        *(["--no-kill=off"] if scenario.is_control else []),
        scenario.prefix / "share/reprise/reprise.sbatch",
        "run",
        "--workers",
        1,
        "--checkpoint-interval",
        1,
        "--",
        *program,
    )
    wait_until(lambda: site.read_status().get("last_acknowledged_position", 0) > 0, "the first checkpoint", 30)
    site.crash_host("wave1")  # wave1 runs the batch script.
    run_shell("scontrol update NodeName=wave1 State=DOWN Reason=crash")  # Slurm does this itself after SlurmdTimeout.
    poll_until(lambda: read_job_state() not in ("RUNNING", "COMPLETING", "PENDING"), TIMEOUT_SECONDS, 0.5)
    details = [
        word
        for word in run_shell("scontrol show job 1").split()
        if word.startswith(("JobState=", "Restarts=", "NodeList=", "BatchHost="))
    ]
    return (
        read_job_state() == "COMPLETED" and Path("output").read_text().splitlines()[-1] == result_line,
        "a job that is requeued and finishes",
        f"{' '.join(details)}, and the run's state {site.read_status()['state']}",
    )


run_scenario(run_steps)
