"""Bug: The run stops when a process writes to a file that another process of the program has mapped.

Trigger: The parent has a shared read-only mapping, and then reads the child's change from it. The control maps the file
after the change.
"""

from exact_script import check_script
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

MAP_FILE = "mapping = mmap.mmap(os.open('table', os.O_RDONLY), 0, access=mmap.ACCESS_READ)"
CHANGE_FILE = "os.system('printf new 1<>table')"


def check_mapping(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    (directory / "table").write_text("old")
    first, second = (CHANGE_FILE, MAP_FILE) if scenario.is_control else (MAP_FILE, CHANGE_FILE)
    script = f'{PYTHON} -c "import mmap, os; {first}; {second}; print(mapping[:].decode())" >seen'
    return check_script(scenario, script, lambda: read_text(directory / "seen"), "new\n", directory)


run_scenario(check_mapping)
