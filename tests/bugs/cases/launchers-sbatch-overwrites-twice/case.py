"""Bug: Without a shared run directory, a requeued job of reprise.sbatch deletes its own checkpoints.

Trigger: `sbatch reprise.sbatch DIR --overwrite` on three of four hosts with their own disks. After a checkpoint, the
batch host is drained and the job is requeued. The control omits the drain.
"""

from pathlib import Path

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site, run_shell
from harness.trees import read_text
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("stepping_model.cpp"), 1000000, 1]
    output_path = scenario.directory / "output"
    site = Site(scenario, 4)
    site.start_slurm()
    script = scenario.prefix / "share/reprise/reprise.sbatch"
    arguments = ["run", "--overwrite", "--workers", 1, "--", *program]
    run_shell('sbatch --nodes=3 --output="$@"', output_path, script, *arguments)
    wait_until(lambda: "step 120 " in read_text(output_path), "the checkpoint of step 99")
    if not scenario.is_control:
        run_shell("scontrol update NodeName=wave1 State=DRAIN Reason=maintenance")
    run_shell("scontrol requeue 1")
    wait_until(lambda: run_shell("squeue --noheader --job=1 -o %T").strip() == "PENDING", "the requeued job")
    Path(output_path).unlink()
    wait_until(lambda: "\nstep " in read_text(output_path), "the output of the requeued job", 60)
    first_line = next(line for line in read_text(output_path).splitlines() if line.startswith("step "))
    return int(first_line.split()[1]) >= 99, "step 99 or a later one after the requeue", first_line


run_scenario(run_steps)
