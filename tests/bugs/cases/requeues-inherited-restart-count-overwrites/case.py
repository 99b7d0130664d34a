"""Bug: A job that a requeued job has submitted deletes its own checkpoints at its first requeue.

Trigger: job 1 is requeued once, and then submits reprise.sbatch with `--overwrite`. Job 2 inherits
SLURM_RESTART_COUNT=1, and has that value again after its own requeue. In the control, job 1 is not requeued.
"""

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site, run_shell
from harness.trees import read_text
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = scenario.build_program("stepping_model.cpp")
    output_path = scenario.directory / "output"
    Site(scenario, 3).start_slurm()
    script = f"{scenario.prefix}/share/reprise/reprise.sbatch"
    submission = f"sbatch --nodes=3 --output={output_path} {script} run --overwrite --workers 1 -- {program} 1000000 1"
    requeue = "" if scenario.is_control else '[ -n "$SLURM_RESTART_COUNT" ] || { scontrol requeue 1; sleep 60; }; '
    run_shell('sbatch --requeue --nodes=1 --output=/dev/null --wrap="$1"', requeue + submission)
    wait_until(lambda: "step 120 " in read_text(output_path), "the checkpoint of step 99", 60)
    run_shell("scontrol requeue 2")
    wait_until(lambda: run_shell("squeue --noheader --job=2 -o %T").strip() == "PENDING", "the requeued job")
    output_path.unlink()
    wait_until(lambda: "\nstep " in read_text(output_path), "the output of the requeued job", 60)
    first_line = next(line for line in read_text(output_path).splitlines() if line.startswith("step "))
    return int(first_line.split()[1]) >= 99, "step 99 or a later one after the requeue", first_line


run_scenario(run_steps)
