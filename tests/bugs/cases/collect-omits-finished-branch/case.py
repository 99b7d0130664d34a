"""Bug: Under `local`, `reprise collect` after two finished branches omits the first one, and all its copies are gone
(P10, O3, O4). Its store remains as parts on several machines, which no command assembles. The status is 0.

Trigger: no fault. On separate disks, a run finishes and is extended, `--resume-from` runs another scenario to its end,
and the user collects. The control collects after each command.
"""

from harness.processes import require
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = ["--output-location", "local"]
COMMANDS = [([], 50, "calm"), (["--resume"], 70, "calm"), (["--resume-from", "spin-up"], 80, "storm")]


def check_outputs(scenario: Scenario) -> Verdict:
    model = scenario.build_program("year.cpp")
    expected_files: dict[str, bytes] = {}
    cluster = Cluster(scenario, 3)
    for options, *arguments in COMMANDS:
        expected_files |= scenario.run_reference([model, *arguments])[1]
        require(cluster.run_to_end([*OPTIONS, *options], [model, *arguments]) == 0, f"{arguments} failed")
        if scenario.is_control:
            require(cluster.collect_outputs() == 0, f"the collection after {arguments} failed")
    require(cluster.collect_outputs() == 0, "the collection failed")
    files = cluster.read_files(0)
    missing_names = sorted(name for name, content in expected_files.items() if files.get(name) != content)
    return not missing_names, "the outputs of both branches on node 0", f"status 0, without {missing_names}"


run_scenario(check_outputs)
