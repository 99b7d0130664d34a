"""Bug: A job of reprise.sbatch that is preempted before its first checkpoint starts over on the files that it has
changed: wrong result, state COMPLETED.

Trigger: `sbatch reprise.sbatch DIR -- PROGRAM` on a real Slurm. The set-up reads a segment number from a file,
advances it, appends to a log, and lasts 10 s. `scontrol requeue` during the set-up. Any requeue before the first
checkpoint takes the same path in the script.
"""

from pathlib import Path

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site, run_shell
from harness.verdict import Verdict


def read_job_state() -> str:
    return run_shell("squeue --noheader --states=all --job=1 -o %T").strip()


def read_output() -> str:
    return Path("output").read_text() if Path("output").exists() else ""


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("model.cpp")
    Path("segment.txt").write_text("7\n")
    Path("log.txt").write_text("segment 6 ends\n")
    site = Site(scenario, 3, is_shared=True)
    site.start_slurm()
    run_shell(
        'sbatch --nodes=3 --output=output --error=error "$@"',
        scenario.prefix / "share/reprise/reprise.sbatch",
        "run",
        "--workers",
        1,
        "--",
        model,
    )
    wait_until(
        lambda: ("step 50" if scenario.is_control else "reading the mesh") in read_output(), "the program's output", 40
    )
    run_shell("scontrol requeue 1")
    wait_until(lambda: read_job_state() == "PENDING", "the requeued job", 40)
    wait_until(lambda: read_job_state() in ("COMPLETED", "FAILED"), "the end of the job", 60)
    print(*[line for line in Path("error").read_text().splitlines() if line.startswith("reprise")], sep="\n")
    expected = ("COMPLETED", "8\n", "segment 6 ends\nsegment 7 starts\nsegment 7 ends\n", "result 1400", 1)
    got = (
        read_job_state(),
        Path("segment.txt").read_text(),
        Path("log.txt").read_text(),
        read_output().splitlines()[-1],
        read_output().count("reading the mesh"),
    )
    return (
        got == expected,
        f"(job state, segment.txt, log.txt, last line, count of the first line) = {expected}",
        str(got),
    )


run_scenario(run_steps)
