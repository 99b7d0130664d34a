"""Bug: `srun reprise node --resume` finds no checkpoint if one host of the allocation has been replaced.

Trigger: the manual's `srun --mpi=pmix ... reprise node` on wave[1-5], each with its own disk, and a real Slurm.
`scancel`. wave1 is unavailable, so the next job gets wave[2-6]. The same command with `--resume`, on the same node
count.
"""


from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("configurable_model.cpp"), "steps=600", "print=10", "sleep=400"]
    expected = scenario.run_sequential([*program[:-1]]).output
    site = Site(scenario, 6)
    site.start_slurm()

    def start_step(host_list: str, *options: str) -> Process:
        return scenario.start_process(
            [
                "srun",
                f"--nodelist={host_list}",
                "--mpi=pmix",
                "--ntasks-per-node=1",
                "--kill-on-bad-exit=0",
                "--wait=0",
                "--no-kill",
                scenario.reprise,
                "node",
                "--run-directory",
                "run",
                "--workers",
                1,
                *options,
                "--",
                *program,
            ]
        )

    first_run = start_step("wave[1-5]")
    wait_until(lambda: "step 100 " in first_run.output, "the line of step 100", 30)
    scenario.start_process(["scancel", "1"]).wait_for_exit()
    first_run.wait_for_exit()
    require("stopped at the checkpoint" in first_run.error, f"scancel left no checkpoint: {first_run.error}")
    # One host is unavailable, and Slurm allocates wave6 instead.
    run = start_step("wave[1-4,6]" if scenario.is_control else "wave[2-6]", "--resume").wait_for_exit(25)
    print(run.error, end="")
    return (
        run.status == 0 and first_run.output + run.output == expected,
        "status 0 and all lines",
        run.describe_result(),
    )


run_scenario(run_steps)
