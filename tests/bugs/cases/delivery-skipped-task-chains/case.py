"""Bug: A new rank 0 loses what `main` had left at the path of a skipped task, or restores what a task has replaced.

Trigger: separate disks. Skipped tasks declare the paths of written, renamed, linked and removed files, which `main`
then moves on. Two machines of rank 0 are lost in a row. The control loses none.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict

INITIAL_FILES = {"input-1": "first input\n", "input-2": "second input\n", "old": "previous job\n"}
OPERATIONS = """
write a; skip a; mv a b; skip b; mv b c;
out d; mv d e; skip e; skip e; mv e f; out e;
out g; mv g h; skip h; out h;
out i; ln i j; skip j; rm i;
mv input-1 k; skip k; mv input-2 l; skip l; mv l m; rm old; skip old;
write n; skip n; out n; mv n o;
write p; skip p; ln p q;
write r; skip r; out s; mv s t; skip t;
checkpoint first; pause 1;
mv r u; mv t v; skip v; checkpoint second; pause 2
"""


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    operations = [operation.strip() for operation in OPERATIONS.split(";")]
    _, expected_files = scenario.run_reference([program, 0, *operations], INITIAL_FILES, is_sequential=True)
    run = Cluster(scenario, 5, INITIAL_FILES)
    run.start_nodes(["--checkpoint-interval", 1000], [program, 100000, *operations])
    for line in () if scenario.is_control else ("pause 1", "pause 2"):
        run.wait_for_line(line)
        run.kill_node(run.find_coordinator())
    status = run.wait_for_exit()
    files = run.read_files(run.find_coordinator())
    got = format_outcome(run, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0 and the files of --sequential", got


run_scenario(check_scenario)
