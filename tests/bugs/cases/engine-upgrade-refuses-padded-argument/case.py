"""Bug: A Python run of 0.7.0 that passes some columns of a structured array to a task cannot be resumed (status 1).

Promise: P16.
Trigger: no fault. The dtype of `table[["id", "depth"]]` has a gap, whose bytes are those of the omitted column and so
equal in every process. The same holds for records with unused bytes that are read from a file.
Cause: encode_value now calls clear_padding, also for the launches before the upgrade, so the digest differs.

run.tar.xz has the working directory of 4 steps under version 0.7.0, without `diagnostics`, `etcd`, `tls` and
`pinned-code`. Version 0.7.0 extends that run. In the control, this version has started it.
"""

from harness.processes import require, run_checked
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Outcome, Verdict


def check_extension(scenario: Scenario) -> Verdict:
    model = scenario.copy_source("model.py")
    directory = scenario.create_directory("case")
    if scenario.is_control:
        require(scenario.complete_run("--nodes 2", [PYTHON, model, 4], directory).status == 0, "the first run failed")
    else:
        run_checked("tar", "xf", scenario.find_source("run.tar.xz"), "-C", directory)
    run = scenario.complete_run("--nodes 2 --resume --accept-changed-program", [PYTHON, model, 6], directory)
    if run.status != 0:
        return Outcome.STOPS, "status 0", run.describe_result()
    return run.output == "54.0\n", "54.0", run.describe_result()


run_scenario(check_extension)
