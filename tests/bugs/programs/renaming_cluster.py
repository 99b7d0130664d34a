"""A GrowingCluster that runs renaming_model.cpp."""

from growing_cluster import GrowingCluster
from harness.processes import require
from harness.scenario import Scenario
from harness.verdict import Verdict

FIRST_STEP_COUNT = 100


class RenamingCluster(GrowingCluster):
    def __init__(self, scenario: Scenario, listed_count: int, machine_count: int) -> None:
        super().__init__(scenario, listed_count, machine_count)
        self.program = scenario.build_program("renaming_model.cpp")
        self.command = [self.program]
        self.gate_path.touch()
        self.expected_lines, self.expected_files = scenario.run_reference(self.command)
        self.gate_path.unlink()

    def finish_first_invocation(self) -> None:
        self.command = [self.program, FIRST_STEP_COUNT]
        self.start_machines(range(self.listed_count))
        require(self.wait_for_exit() == 0, f"the first invocation failed: {self.read_error()}")
        self.command = [self.program]

    def check_outputs(self) -> Verdict:
        status = self.finish_run(60)
        missing_files = self.list_missing_files(self.find_coordinator())
        return (
            status == 0 and not missing_files,
            f"status 0 and {len(self.expected_files)} files on the machine of rank 0",
            f"status {status}, {len(missing_files)} missing files {missing_files[:5]} {self.read_error()}",
        )
