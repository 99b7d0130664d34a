"""Bug: After a skipped launch, rank 0 sees a second hard link of an output, so gzip refuses it and the run hangs.

Trigger: `main` looks an output up, a predicated launch with that path is skipped, and `main` compresses the file. There
is no fault, and outputs are synchronous, as they are after a task has read one. Node 1 sees one link and compresses its
copy, so the nodes' views differ. With --sequential, gzip refuses the file too. Control: the predicate is true.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_compression(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("peaks.py"), "1" if scenario.is_control else "0"]
    expected = run_reference_program(scenario, [*command[:2], "1"], "--sequential")  # The launch rewrites equal data.
    verdict = compare_results(expected, run_program(scenario, command, "--sequential"))
    if not verdict[0]:
        return verdict
    return compare_results(expected, run_program(scenario, command, "--nodes 2 --option are_outputs_synchronous=true"))


run_scenario(check_compression)
