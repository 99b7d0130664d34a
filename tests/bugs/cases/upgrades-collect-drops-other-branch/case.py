"""Bug: `reprise collect` of a short branch releases the outputs of a later kept checkpoint without collecting them.
After the return to that checkpoint, the next `reprise collect` omits them (status 0).

Trigger: no fault. `--output-location local` under ssh. A run is stopped at step 100. `--resume-from step-20` ends
after step 30, and is collected. `--resume-from step-100` ends after step 120, and is collected. The control omits the
first `reprise collect`.
"""

import os
import signal

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("branching_model.cpp"), "file=5", "name=20"]
    scenario.run_sequential([*program, "steps=120"])
    expected = read_tree(scenario.directory / "reference/out")
    site = Site(scenario, 4)
    options = ["--quiet", "--workers", 1, "--output-location", "local"]

    def finish_branch(name: str, step_count: int) -> None:
        arguments = [*options, "--resume-from", name, "--", *program, f"steps={step_count}"]
        run = site.start_launcher("login", site.names, *arguments).wait_for_exit(60)
        require(run.status == 0, f"the resume from {name} failed: {run.describe_result()}")

    def collect_outputs() -> None:
        collect = scenario.run_reprise("collect", "--run-directory", "run", "--ssh-config", site.ssh.config_path)
        require(collect.status == 0, f"reprise collect failed: {collect.describe_result()}")

    os.environ["PAUSE_STEP"] = "100"
    first = site.start_launcher("login", site.names, *options, "--", *program, "steps=120")
    wait_until(lambda: "paused" in first.error, "step 100")
    first.send_signal(signal.SIGINT)
    first.wait_for_exit()
    del os.environ["PAUSE_STEP"]
    finish_branch("step-20", 30)
    if not scenario.is_control:
        collect_outputs()
    finish_branch("step-100", 120)
    collect_outputs()
    files = read_tree("out")
    return files == expected, "equal files", describe_difference(expected, files)


run_scenario(run_steps)
