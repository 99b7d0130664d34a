"""Bug: Under `local`, each extension keeps the copies of an output that it has overwritten (T6, T7).

Trigger: no fault. A chain of extensions, each of which ends with a `save_fields` to one path. The control collects
after each.
"""

from harness.processes import require
from harness.runs import Cluster
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

STORE_MEGABYTES = 8


def check_growth(scenario: Scenario) -> Verdict:
    model = scenario.copy_source("model.py")
    cluster = Cluster(scenario, 3)
    sizes = []
    for index in range(9):
        options = ["--output-location", "local", *(["--resume"] if index else [])]
        require(cluster.run_to_end(options, [PYTHON, model, 5 * (index + 1)]) == 0, f"command {index} failed")
        if scenario.is_control:
            require(cluster.collect_outputs() == 0, f"the collection after command {index} failed")
        paths = cluster.get_node_directory(1).rglob("*")
        sizes.append(sum(path.stat().st_size for path in paths if path.is_file()) // 1_000_000)
    return sizes[-1] < sizes[2] + 2 * STORE_MEGABYTES, "a bounded node directory", f"{sizes} MB"


run_scenario(check_growth)
