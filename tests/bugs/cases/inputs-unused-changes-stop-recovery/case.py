"""Bug: A change that the program has not used makes the next recovery refuse to continue, however much later it comes.

Trigger: Inputs grow that the program has open or has opened twice, a file appears that it has missed before its
runtime, and a directory that it has listed gets an entry. Later, just before a node fails, a file is delivered that a
task reads at the end. A spare takes over. The control omits the failure.
"""

from harness.network import Network
from harness.runs import format_outcome
from harness.scenario import Scenario, run_scenario
from harness.set_up_inputs import SetUpRun
from harness.verdict import Verdict

CHANGE = "printf 2 >> table.txt; printf r3 >> rows.txt; printf n2 >> namelist.txt; touch added case/b"
DELIVERY = "printf 4 > delivery/day-2"
EXPECTED_LINE = "end b'r1' b'n1' b'1' False ['a'] b'1' b'r2r3' b'n2' 42"


def describe_failure(scenario: Scenario, network: Network | None, is_shared: bool, failed_index: int) -> str:
    run = SetUpRun(scenario, network, is_shared)
    # On separate disks, only the failed machine knows whether its tasks have used the delivery.
    run.change_files(CHANGE if is_shared else f"{CHANGE}; {DELIVERY}")
    run.wait_for_steps(3 if is_shared else 30)
    if is_shared:
        run.change_files(DELIVERY)
    if not scenario.is_control:
        run.inject_fault(failed_index)
    status, last_line = run.finish_run(), run.run.read_lines()[-1]
    return "" if (status, last_line) == (0, EXPECTED_LINE) else format_outcome(run.run, status, last_line)


def check_recoveries(scenario: Scenario) -> Verdict:
    network = Network(4)
    variants = [(None, True, 0), (network, True, 2), (network, False, 0)]
    failures = [describe_failure(scenario, *variant) for variant in variants]
    return not any(failures), f"status 0 and {EXPECTED_LINE}", failures


run_scenario(check_recoveries)
