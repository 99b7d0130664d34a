"""Bug: A job of reprise.sbatch that is requeued while `srun` starts its nodes refuses its own run directory.

Trigger: a new run directory, and neither `--overwrite` nor `--resume`. The job is requeued after the launcher has
started and before its nodes have. The control omits the requeue.
"""

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site, run_shell
from harness.trees import read_text
from harness.verdict import Verdict, select_outcome


def read_job_state() -> str:
    return run_shell("squeue --noheader --states=all --job=1 -o %T").strip()


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("stepping_model.cpp"), 120, 1]
    output_path = scenario.directory / "output"
    site = Site(scenario, 3)
    site.start_slurm()
    slow_srun = scenario.create_directory("bin") / "srun"
    slow_srun.write_text('#!/bin/sh\n[ -n "$SLURM_RESTART_COUNT" ] || sleep 3\nexec /usr/bin/srun "$@"\n')
    slow_srun.chmod(0o755)
    arguments = [scenario.prefix / "share/reprise/reprise.sbatch", "run", "--workers", 1, "--", *program]
    run_shell(f'PATH={slow_srun.parent}:$PATH sbatch --nodes=3 --output="$@"', output_path, *arguments)
    wait_until((site.disks["wave1"] / "run/status.json").exists, "the launcher")
    if not scenario.is_control:
        run_shell("scontrol requeue 1")
    wait_until(lambda: read_job_state() in ("COMPLETED", "FAILED"), "the end of the job", 70)
    state = read_job_state()
    last_line = read_text(output_path).splitlines()[-1]
    return select_outcome(state == "COMPLETED", state == "FAILED"), "COMPLETED", f"{state}: {last_line}"


run_scenario(run_steps)
