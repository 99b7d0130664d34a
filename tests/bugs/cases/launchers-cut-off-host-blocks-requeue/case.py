"""Bug: The agent of a cut-off host keeps its lock on the shared run directory, so the requeued job fails and
`--resume` is refused.

Trigger: `sbatch --nodes=4 reprise.sbatch` on a real Slurm with 5 hosts. One host loses its network, while it still
reaches the shared file system (a separate storage network; in the script that file system is local). Slurm marks it
DOWN, and the run recovers. Then the signal before the time limit: final checkpoint and requeue.
"""

from pathlib import Path

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site, run_shell
from harness.verdict import Verdict


def read_job_field(name: str) -> str:
    words = run_shell("scontrol show job 1").split()
    return next(word for word in words if word.startswith(name + "=")).partition("=")[2]


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("configurable_model.cpp"), "steps=700", "print=10", "sleep=2000"]
    expected = scenario.run_sequential([*program[:-1]]).output
    site = Site(scenario, 5, is_shared=True)
    site.start_slurm()
    run_shell(
        'sbatch --nodes=4 --output=output --error=error "$@"',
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
    if scenario.is_control:
        site.crash_host("wave3")
    else:
        site.filter_packets("wave3")  # The shared file system stays reachable, as over a separate storage network.
    run_shell(
        "scontrol update NodeName=wave3 State=DOWN Reason=unreachable"
    )  # Slurm does this itself after SlurmdTimeout.
    wait_until(lambda: site.read_status().get("epoch", 0) > 1, "the recovery without wave3", 30)
    run_shell("scancel --batch --signal=USR1 1")  # The signal before the time limit.
    wait_until(
        lambda: read_job_field("Restarts") == "1" and read_job_field("JobState") in ("COMPLETED", "FAILED"),
        "the end of the job",
        80,
    )
    print(*[line for line in Path("error").read_text().splitlines() if line.startswith("reprise")], sep="\n")
    return (
        read_job_field("JobState") == "COMPLETED" and Path("output").read_text() == expected,
        "a requeued job that finishes",
        f"the state {read_job_field('JobState')} on {read_job_field('NodeList')}",
    )


run_scenario(run_steps)
