"""Bug: Known bug 1.11: an input above 8 MiB that differs outside its samples is accepted.

Trigger: separate disks. One byte of a 16 MiB input differs on node 2, whose task reads it. In the control, all
copies are equal.
"""


from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict

SIZE = 16 << 20
CHANGED_OFFSET = 500_000  # Between the first two of the 16 samples.


def check_scenario(scenario: Scenario) -> Verdict:
    content = bytearray(b"\1" * SIZE)
    cluster = Cluster(scenario, 3, {"depth.bin": bytes(content)})
    if not scenario.is_control:
        content[CHANGED_OFFSET] = 101
        write_tree(cluster.get_working_directory(2), {"depth.bin": bytes(content)})
    status = cluster.run_to_end(["--placement", "static"], [scenario.build_program("program.cpp"), str(CHANGED_OFFSET)])
    lines = cluster.read_lines()
    is_refused = not scenario.is_control and status == 1 and "depth.bin" in cluster.read_error()
    is_right = (status == 0 and lines == ["total 3"]) or is_refused
    return is_right, "['total 3'], or an error that names depth.bin", format_outcome(cluster, status, lines)


run_scenario(check_scenario)
