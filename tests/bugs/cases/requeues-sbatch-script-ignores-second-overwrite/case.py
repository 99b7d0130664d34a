"""Bug: In one allocation, a second call of reprise.sbatch ignores `--overwrite` and ends with the earlier run's state.

Trigger: a job script calls reprise.sbatch twice with `--overwrite` and one run directory, as a user of `salloc` does.
The job is never requeued. The control submits two jobs.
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
    call = f"bash {scenario.prefix}/share/reprise/reprise.sbatch run --overwrite --workers 1 -- {program} 20 1"
    for script in [call, call] if scenario.is_control else [f"{call}; {call}"]:
        run_shell('sbatch --nodes=3 --open-mode=append --output="$1" --wrap="$2"', output_path, script)
        wait_until(lambda: not run_shell("squeue --noheader").strip(), "the end of the job", 60)
    line_count = sum(line.startswith("step ") for line in read_text(output_path).splitlines())
    return line_count == 40, "the 20 steps of each of two runs", f"{line_count} steps"


run_scenario(run_steps)
