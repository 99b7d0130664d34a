"""Bug: Without a shared run directory, a requeue turns the `--overwrite` of reprise.sbatch into `--resume`.

Trigger: wave2 and wave3 have an earlier run on their own disks. A job with `--overwrite` on wave1 to wave3 is requeued
while `srun` is still starting its nodes. The control omits the requeue.
"""

from harness.processes import require, wait_until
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
    earlier = site.start_launcher("login", ["wave2", "wave3"], "--", *program).wait_for_exit()
    require(earlier.status == 0, f"the earlier run failed: {earlier.describe_result()}")
    site.start_slurm()
    slow_srun = scenario.create_directory("bin") / "srun"
    slow_srun.write_text('#!/bin/sh\n[ -n "$SLURM_RESTART_COUNT" ] || sleep 3\nexec /usr/bin/srun "$@"\n')
    slow_srun.chmod(0o755)
    arguments = [scenario.prefix / "share/reprise/reprise.sbatch", "run", "--overwrite", "--workers", 1, "--", *program]
    run_shell(f'PATH={slow_srun.parent}:$PATH sbatch --nodes=3 --output="$@"', output_path, *arguments)
    wait_until((site.disks["wave1"] / "run/status.json").exists, "the launcher")
    if not scenario.is_control:
        run_shell("scontrol requeue 1")
    wait_until(lambda: read_job_state() in ("COMPLETED", "FAILED"), "the end of the job", 70)
    print(read_text(output_path)[-600:])
    lines = [line for line in read_text(output_path).splitlines() if line.startswith(("step ", "checksum "))]
    state = read_job_state()
    return (
        select_outcome(state == "COMPLETED" and lines == earlier.output.splitlines(), state == "FAILED"),
        "COMPLETED with 121 lines",
        f"{state} with {len(lines)} lines",
    )


run_scenario(run_steps)
