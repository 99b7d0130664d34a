"""Bug: A branch without `--output-location local` drops the copies of the uncollected outputs of the run before it. No
command assembles their stores, and `reprise collect` restores nothing (O3, P10). Each status is 0.

Trigger: no fault. A run under `local` finishes, and the user omits that option from `--resume-from`. The control
repeats it.
"""

from harness.processes import require
from harness.runs import Cluster
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = ["--output-location", "local"]


def check_outputs(scenario: Scenario) -> Verdict:
    model = [PYTHON, scenario.copy_source("scenario_writer.py")]
    expected_files = scenario.run_reference([*model, 40, "calm", "keep"])[1]
    cluster = Cluster(scenario, 3)
    require(cluster.run_to_end(OPTIONS, [*model, 40, "calm", "keep"]) == 0, "the first run failed")
    branch_options = [*(OPTIONS if scenario.is_control else []), "--resume-from", "spin-up"]
    require(cluster.run_to_end(branch_options, [*model, 50, "storm", "keep"]) == 0, "the branch failed")
    require(cluster.collect_outputs() == 0, "the collection failed")
    files = cluster.read_files(0)
    missing_names = sorted(name for name, content in expected_files.items() if files.get(name) != content)
    return not missing_names, "the outputs of the first run on node 0", f"status 0, without {missing_names}"


run_scenario(check_outputs)
