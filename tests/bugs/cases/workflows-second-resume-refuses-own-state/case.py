"""Bug: After one recovery, `--resume` refuses a hot start of `coastal`, and names the state that it has saved itself.

Trigger: `coastal --initial-state state.zarr --save-state state.zarr`. Rank 0 is killed after the load, the run
succeeds, and is then extended. The writer of the second epoch has skipped the tasks of the load, so it replaces the
store without an entry in the journal. The resume then takes the run's own output for a changed input.
"""

from harness.comparison import run_program
from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_extension(scenario: Scenario) -> Verdict:
    command = [scenario.prefix / "bin/coastal", "--save-state", "state.zarr", "--steps"]
    hot_start_options = ["--initial-state", "state.zarr"]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        wait_until(lambda: "step 10:" in launcher.output, "the loaded state")
        scenario.wait_for_checkpoint(run_directory)
        scenario.signal_program(run_directory, 0)

    spin_up = run_program(scenario, [*command, 10])
    fault = None if scenario.is_control else kill_rank_zero
    first = run_program(scenario, [*command, 5000, *hot_start_options], "--nodes 2", None, fault, 60, spin_up)
    require(first.status == 0, f"the hot start failed: {first.error}")
    extended = run_program(scenario, [*command, 5100, *hot_start_options], "--nodes 2 --resume", previous=first)
    return (
        extended.status == 0 and "step 5110:" in extended.output,
        "status 0 and step 5110",
        f"status {extended.status}: {extended.error[-260:]}",
    )


run_scenario(check_extension)
