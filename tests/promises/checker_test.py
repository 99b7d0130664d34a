"""The checker accepts a real record, and the responsible check rejects each corruption. Takes the build directory."""

import json
import shutil
import signal
import sys
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

from check_record import Checker, read_jobs
from deployment import STALL_TIMEOUT_SECONDS, Deployment, send_signal
from feature_counts import count_features
from forcing import interpolate_forcing, write_forcing
from job import Job
from observe_command import Observer
from record import read_record

Event = list[Any]


class CheckerTest(unittest.TestCase):
    build_directory: Path
    original: Path

    def setUp(self) -> None:
        self.record = Path(self.enterContext(tempfile.TemporaryDirectory())) / "record"
        shutil.copytree(self.original, self.record)

    def replace_events(self, pattern: str, replace: Callable[[Event], list[Event]]) -> None:
        for path in self.record.glob(pattern):
            events = [result for line in path.read_text().splitlines() for result in replace(json.loads(line))]
            path.write_text("".join(json.dumps(event) + "\n" for event in events))

    def replace_last_event(self, path: Path, name: str, replace: Callable[[Event], list[Event]]) -> None:
        target = [event for event in map(json.loads, path.read_text().splitlines()) if event[0] == name][-1]
        self.replace_events(path.name, lambda event: replace(event) if event == target else [event])

    def append_events(self, path: Path, *events: Event) -> None:
        with path.open("a") as file:
            file.writelines(json.dumps(event) + "\n" for event in events)


class RunCheckerTest(CheckerTest):
    @classmethod
    def setUpClass(cls) -> None:
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        deployment = Deployment(directory, cls.build_directory, 2, None, ["--workers", "1", "--placement", "static"],
                                ["--tiles", "8", "--steps", "200", "--task-us", "500", "--grid", "--large-field",
                                 "--history", "--series", "--forcing", write_forcing(directory / "forcing", 200, 48)])
        deployment.start_all_commands()
        cls.addClassCleanup(deployment.kill_commands, [0])
        deployment.wait_for_step(70)
        send_signal(deployment.list_programs(1), signal.SIGKILL)
        deployment.observers[0].wait(STALL_TIMEOUT_SECONDS)
        cls.original = deployment.record_directories[0]

    def setUp(self) -> None:
        super().setUp()
        self.last_program = max(self.record.glob("program-*.jsonl"))
        self.command = max(self.record.glob("command-*.jsonl"))

    def list_failed_checks(self, *extra_directories: Path) -> set[str]:
        checker = Checker(Job(read_record([self.record, *extra_directories], has_lost_records=False)), 0)
        return {name for name, violations in checker.find_violations().items() if violations}

    def append_driver_event(self, *event: Any) -> None:
        self.append_events(self.record / "driver-0.jsonl", list(event))

    def set_history_length(self, record_count: int) -> None:
        path = self.record / "history.zarr/.zmetadata"
        content = json.loads(path.read_text())
        for array in content["metadata"].values():
            if "shape" in array:
                array["shape"][0] = record_count
        path.write_text(json.dumps(content))

    def test_accepts_the_original(self) -> None:
        self.assertEqual(self.list_failed_checks(), set())
        self.assertGreater(len(list(self.record.glob("program-*.jsonl"))), 2)

    def test_accepts_a_missing_directory_and_a_truncated_line(self) -> None:
        self.last_program.write_bytes(self.last_program.read_bytes()[:-3000] + bytes(100))
        self.assertEqual(self.list_failed_checks(self.record / "missing"), set())

    def test_rejects_an_empty_record(self) -> None:
        shutil.rmtree(self.record)
        self.assertLessEqual({"check_stream", "check_exit_statuses"}, self.list_failed_checks())

    def test_rejects_a_stale_read_in_a_task(self) -> None:
        self.replace_last_event(self.last_program, "task", lambda event: [[*event[:2], event[2] ^ 1, event[3]]])
        self.assertEqual(self.list_failed_checks(), {"check_task_inputs"})

    def test_rejects_a_wrong_last_bit_in_the_program(self) -> None:
        self.replace_last_event(self.last_program, "step",
                                lambda event: [[*event[:3], [*event[3][:-1], event[3][-1] ^ 1]]])
        self.assertEqual(self.list_failed_checks(), {"check_program_values"})

    def test_rejects_results_of_another_stream(self) -> None:
        """The recorded stream has a changed launch, and the values are those of the unchanged one."""
        def change_launch(event: Event) -> list[Event]:
            if event[:2] == ["step", 190]:
                event[2][0][1] += 1
            return [event]

        self.replace_events("program-*.jsonl", change_launch)
        self.assertLessEqual({"check_task_inputs", "check_program_values"}, self.list_failed_checks())

    def test_rejects_nodes_that_issue_different_calls(self) -> None:
        self.replace_last_event(self.last_program, "step", lambda event: [[*event[:2], event[2][1:], event[3]]])
        self.assertIn("check_stream", self.list_failed_checks())

    def test_rejects_a_dropped_task(self) -> None:
        self.replace_events("program-*.jsonl", lambda event: [] if event[:2] == ["task", 1000] else [event])
        self.assertEqual(self.list_failed_checks(), {"check_task_counts"})

    def test_rejects_a_repeated_task(self) -> None:
        self.replace_last_event(self.last_program, "task", lambda event: [event, event])
        self.assertEqual(self.list_failed_checks(), {"check_task_counts"})

    def test_rejects_a_restart_from_zero_with_the_right_result(self) -> None:
        first_tasks = [event for path in self.record.glob("program-*.jsonl")
                       for event in map(json.loads, path.read_text().splitlines()) if event[:2] == ["task", 0]]
        self.append_events(self.last_program, first_tasks[0])
        self.assertEqual(self.list_failed_checks(), {"check_acknowledgements"})

    def test_rejects_a_task_that_runs_after_its_checkpoint_is_acknowledged(self) -> None:
        record = read_record([self.record], False)
        time = min(event[0] for log in record.programs for event in log.events["acknowledgement"]) + 1e-6
        for log in record.programs:
            self.append_events(log.path, ["acknowledgement", 3e9, 10**9])
        self.replace_events("program-*.jsonl",
                            lambda event: [[*event[:3], time] if event[:2] == ["task", 0] else event])
        self.assertEqual(self.list_failed_checks(), {"check_task_times"})

    def test_accepts_a_late_task_only_if_a_demotion_follows(self) -> None:
        digests = Checker(Job(read_record([self.record], False)), 0).model.task_digests
        position = max(position for position, digest in enumerate(digests) if digest is not None)
        self.append_events(self.record / "program-0-1.jsonl", ["start", 0], ["task", 0, digests[0], 3e9],
                           ["acknowledgement", 5e9, 10**9], ["task", position, digests[position], 4e9])
        self.replace_events("command-*.jsonl",
                            lambda event: [] if event[0] == "status" and event[3] > position else [event])
        for time, pid in [(2.5e9, 2), (3.2e9, 1), (4.5e9, 2)]:
            self.append_events(self.command, ["processes", time, [pid]])
        self.assertEqual(self.list_failed_checks(), {"check_task_times"})
        self.append_events(self.command, ["processes", 3.5e9, [2]])
        self.assertEqual(self.list_failed_checks(), set())

    def test_rejects_a_task_that_runs_despite_its_predicate(self) -> None:
        position = Checker(Job(read_record([self.record], False)), 0).model.skipped_positions[0]
        self.append_events(min(self.record.glob("program-*.jsonl")), ["task", position, 0, 0])
        self.assertEqual(self.list_failed_checks(), {"check_task_inputs"})

    def test_rejects_a_store_with_a_wrong_or_missing_chunk(self) -> None:
        chunk = self.record / "outputs/latest.zarr/grid/0.0"
        chunk.write_bytes(chunk.read_bytes()[::-1])
        self.assertEqual(self.list_failed_checks(), {"check_output_files"})
        chunk.unlink()
        self.assertEqual(self.list_failed_checks(), {"check_output_files"})

    def test_counts_no_migration_for_a_recovery_with_static_placement(self) -> None:
        checker = Checker(Job(read_record([self.record], False)), 0)
        self.assertEqual(count_features(checker.record, checker.model)["migrations"], 0)

    def test_rejects_a_reported_position_before_the_acknowledgement(self) -> None:
        self.append_events(self.command, ["status", 2e9, 100, 5000], ["recovery", 101, 4999])
        self.assertEqual(self.list_failed_checks(), {"check_resumed_positions"})

    def test_rejects_an_earlier_position_after_epoch_numbers_are_reused(self) -> None:
        self.append_events(self.command, ["status", 2e9, 200, 10**8], ["status", 2e9, 100, 10**9],
                           ["recovery", 101, 10**9 - 1])
        self.assertEqual(self.list_failed_checks(), {"check_resumed_positions"})

    def test_accepts_a_known_position_with_an_older_epoch(self) -> None:
        self.append_events(self.command, ["status", 2e9, 101, 10**9], ["status", 2e9, 100, 10**9],
                           ["recovery", 101, 10**9 - 1])
        self.assertEqual(self.list_failed_checks(), set())

    def test_rejects_a_restart_before_a_position_that_was_shown_only_without_an_epoch(self) -> None:
        self.append_events(self.command, ["status", 0, 0, 10**9])
        self.assertEqual(self.list_failed_checks(), {"check_acknowledgements"})

    def test_rejects_a_missing_output_file(self) -> None:
        (self.record / "outputs/step-37").unlink()
        self.assertEqual(self.list_failed_checks(), {"check_output_files"})

    def test_rejects_a_truncated_output_file(self) -> None:
        path = self.record / "outputs/latest"
        path.write_text(path.read_text()[:-1])
        self.assertEqual(self.list_failed_checks(), {"check_output_files"})

    def test_rejects_an_older_version_of_an_output_file(self) -> None:
        versions = Checker(Job(read_record([self.record], False)), 0).model.files.output_versions["outputs/latest"]
        (self.record / "outputs/latest").write_text(versions[-2])
        self.assertEqual(self.list_failed_checks(), {"check_output_files"})

    def test_rejects_a_file_that_was_visible_while_incomplete(self) -> None:
        self.append_events(self.command, ["file", "outputs/latest", "0" * 16])
        self.assertEqual(self.list_failed_checks(), {"check_output_files"})

    def test_rejects_forcing_of_another_time(self) -> None:
        with mock.patch("model.interpolate_forcing",
                        lambda step, element_count: interpolate_forcing(step + (step == 190), element_count)):
            self.assertIn("check_task_inputs", self.list_failed_checks())

    def test_rejects_a_lost_history_record(self) -> None:
        self.set_history_length(200 // 7 - 1)
        self.assertEqual(self.list_failed_checks(), {"check_history"})

    def test_rejects_a_repeated_history_record(self) -> None:
        shutil.copy(self.record / "history.zarr/mean/9.0", self.record / "history.zarr/mean/10.0")
        self.assertEqual(self.list_failed_checks(), {"check_history"})

    def test_rejects_a_history_record_that_was_visible_while_incomplete(self) -> None:
        chunk = self.record / "history.zarr/value/5.0"
        content = chunk.read_bytes()
        chunk.write_bytes(content[:-1])
        observer = Observer(self.record, self.record, [])
        observer.record_history()
        observer.log.close()
        chunk.write_bytes(content)
        self.assertEqual(self.list_failed_checks(), {"check_history"})

    def test_rejects_a_repeated_or_missing_line_of_the_series(self) -> None:
        path = self.record / "series.txt"
        lines = path.read_text().splitlines(keepends=True)
        for corrupted_lines in (lines[:5] + lines[4:], lines[:-1]):
            path.write_text("".join(corrupted_lines))
            self.assertEqual(self.list_failed_checks(), {"check_series"})

    def test_rejects_two_coordinators_of_one_epoch(self) -> None:
        other_record = self.record / "other"
        other_record.mkdir()
        self.append_events(self.command, ["coordinator", 2e9, 100, 10**9])
        self.append_events(other_record / "command-0.jsonl", ["coordinator", 2e9, 100, 10**9])
        self.assertEqual(self.list_failed_checks(other_record), {"check_epochs"})

    def test_rejects_an_acknowledgement_of_a_deposed_epoch(self) -> None:
        self.append_events(self.command, ["coordinator", 2e9, 101, 10**9], ["coordinator", 2e9, 100, 10**9 + 1],
                           ["coordinator", 2e9, 101, 10**9 + 2])
        self.assertEqual(self.list_failed_checks(), {"check_epochs", "check_shown_positions"})

    def test_rejects_a_status_before_the_start_of_its_epoch(self) -> None:
        self.append_events(self.command, ["coordinator", 2e9, 100, 10**9 + 1], ["coordinator", 2e9, 101, 10**9])
        with self.command.with_suffix(".stderr").open("a") as file:
            print(f"reprise: epoch 101 starts on 2 of 2 nodes from the checkpoint at task {10**9 + 1}", file=file)
        self.assertEqual(self.list_failed_checks(), {"check_shown_positions"})

    def test_rejects_activity_among_removed_machines(self) -> None:
        self.append_driver_event("minority", 2e9, 3e9, [self.record.name])
        self.append_driver_event("minority", 0, 3e9, ["other"])
        self.assertEqual(self.list_failed_checks(), set())
        self.append_events(self.command, ["coordinator", 2.5e9, 100, 10**9])
        self.assertEqual(self.list_failed_checks(), {"check_minorities"})
        self.replace_events(self.command.name, lambda event: [] if event[0] == "coordinator" else [event])
        self.append_driver_event("minority", 0, 2e9, [self.record.name])
        self.assertEqual(self.list_failed_checks(), {"check_minorities"})

    def test_rejects_work_that_a_planned_change_repeats(self) -> None:
        digest = Checker(Job(read_record([self.record], False)), 0).model.task_digests[0]
        self.append_driver_event("planned_change", 2e9, 3e9, "drain")
        self.append_events(self.record / "program-0-1.jsonl", ["start", 0], ["task", 0, digest, 2.1e9])
        self.assertEqual(self.list_failed_checks(), set())
        self.append_events(self.record / "program-0-2.jsonl", ["start", 0], ["task", 0, digest, 2.2e9])
        self.assertEqual(self.list_failed_checks(), {"check_planned_changes"})

    def test_rejects_a_claimed_loss_that_no_checkpoint_follows(self) -> None:
        self.append_driver_event("claimed_loss", 0, 2e9, ["other"], {})
        self.assertEqual(self.list_failed_checks(), set())
        self.append_driver_event("claimed_loss", 2e9, 3e9, ["other"], {})
        self.assertEqual(self.list_failed_checks(), {"check_survivable_losses"})

    def test_rejects_a_kept_checkpoint_with_a_wrong_bit(self) -> None:
        fields = Checker(Job(read_record([self.record], False)), 0).model.first_checkpoint_fields
        self.append_driver_event("export", fields)
        self.assertEqual(self.list_failed_checks(), set())
        fields[3][-1] ^= 1
        self.append_driver_event("export", fields)
        self.assertEqual(self.list_failed_checks(), {"check_kept_checkpoint"})

    def test_rejects_a_timeout_of_the_driver(self) -> None:
        self.append_driver_event("timeout", 2e9, "expected a checkpoint")
        self.assertEqual(self.list_failed_checks(), {"check_progress"})

    def test_rejects_a_missing_line(self) -> None:
        self.replace_last_event(self.command, "line", lambda event: [])
        self.assertEqual(self.list_failed_checks(), {"check_standard_output"})

    def test_rejects_a_repeated_line(self) -> None:
        self.replace_last_event(self.command, "line", lambda event: [event, event])
        self.assertEqual(self.list_failed_checks(), {"check_standard_output"})

    def test_rejects_a_changed_line(self) -> None:
        self.append_events(self.command, ["line", 0, "step 199 total 0\n"])
        self.assertEqual(self.list_failed_checks(), {"check_standard_output"})

    def test_rejects_a_line_from_two_live_coordinators(self) -> None:
        shutil.copy(self.command, self.record / "command-copy.jsonl")
        self.assertEqual(self.list_failed_checks(), {"check_standard_output"})

    def test_accepts_one_repeated_batch_at_an_isolation(self) -> None:
        """Two lines of the original command, at `original_time`, appear again in the log of an isolated node."""
        lines = [line for _, line in read_record([self.record], False).commands[0].events["line"][:2]]
        other_command = self.record / "command-0.jsonl"
        for original_time, times, is_pause, is_accepted in [
                (11, (10, 10), False, True), (11, (10, 10.1), False, False), (11, (9, 9), False, False),
                (11, (12, 12), False, False), (11, (12, 12), True, True), (11, (13, 13), True, False),
                (5, (12, 12), True, False)]:
            self.replace_events(self.command.name, lambda event: [
                ["line", original_time, event[2]] if event[0] == "line" and event[2] in lines else event])
            other_command.unlink(missing_ok=True)
            self.append_events(other_command, *(["line", time, line] for time, line in zip(times, lines)),
                               ["isolation", 10, 12, is_pause], ["exit", 20, 0])
            self.assertEqual(self.list_failed_checks(), set() if is_accepted else {"check_standard_output"},
                             (original_time, times, is_pause))

    def test_rejects_a_failure_status_and_a_crash(self) -> None:
        for status in (1, -signal.SIGSEGV):
            (self.record / "command-other.jsonl").write_text(json.dumps(["exit", 0, status]) + "\n")
            self.assertEqual(self.list_failed_checks(), {"check_exit_statuses"})

    def test_rejects_success_without_a_finished_program(self) -> None:
        self.replace_events("program-*.jsonl", lambda event: [] if event[0] == "finish" else [event])
        self.assertEqual(self.list_failed_checks(), {"check_exit_statuses"})

    def test_rejects_a_run_without_replay(self) -> None:
        self.replace_events("program-*.jsonl",
                            lambda event: [["statistics", 0, 0] if event[0] == "statistics" else event])
        self.assertEqual(self.list_failed_checks(), {"check_replay"})


class SequenceCheckerTest(CheckerTest):
    """The jobs 1 to 4 are a start, an extension, a branch and a hot start."""

    @classmethod
    def setUpClass(cls) -> None:
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        deployment = Deployment(directory, cls.build_directory, 2, None, ["--workers", "1"], [])
        cls.addClassCleanup(deployment.kill_commands, [0])
        for run_options, recorder_options in [
                ("", "--steps 70 --history-path history-1.zarr --last-checkpoint"),
                ("--resume", "--steps 150 --history-path history-1.zarr"),
                ("--resume-from first", "--steps 110 --history-path history-3.zarr --branch 3"),
                ("--overwrite", "--steps 200 --history-path history-3.zarr --first-step 110 "
                                "--spin-up-history-path history-3.zarr")]:
            deployment.job_index += 1
            deployment.recorder_options = (f"{recorder_options} --tiles 4 --task-us 0 --grid --history --series "
                                           "--named-checkpoint --save-state --output-changes --history-renames").split()
            deployment.start_all_commands(*run_options.split())
            deployment.observers[0].wait(STALL_TIMEOUT_SECONDS)
        cls.original = deployment.record_directories[0]

    def list_failed_checks(self) -> set[tuple[int, str]]:
        return {(index, name) for index, job in read_jobs([self.record], False).items()
                for name, violations in Checker(job, 0).find_violations().items() if violations}

    def get_log(self, kind: str, job_index: int) -> Path:
        return max(self.record.glob(f"{kind}-*-job{job_index}-*.jsonl"))

    def read_files(self, job_index: int) -> Any:
        return read_record([self.record], False, job_index).commands[0].events["files"][0][0]

    def replace_files(self, job_index: int, files: Any) -> None:
        self.replace_last_event(self.get_log("command", job_index), "files", lambda event: [["files", files]])

    def test_accepts_the_original(self) -> None:
        self.assertEqual(self.list_failed_checks(), set())
        self.assertEqual([job.kind for job in read_jobs([self.record], False).values()],
                         ["start", "extension", "branch", "hot start"])

    def test_rejects_a_task_before_the_checkpoint_of_an_extension_or_a_branch(self) -> None:
        digest = read_jobs([self.record], False)[1].model.task_digests[0]
        for job_index in (2, 3):
            self.append_events(self.record / f"program-0-job{job_index}-1.jsonl", ["start", 0], ["task", 0, digest, 0])
        self.assertEqual(self.list_failed_checks(), {(2, "check_continuation"), (3, "check_continuation")})

    def test_rejects_a_task_that_a_branch_drops(self) -> None:
        position = read_jobs([self.record], False)[3].first_new_position
        self.replace_events("program-*-job3-*.jsonl", lambda event: [] if event[:2] == ["task", position] else [event])
        self.assertEqual(self.list_failed_checks(), {(3, "check_task_counts")})

    def test_rejects_a_hot_start_from_another_state(self) -> None:
        def append_write(event: Event) -> list[Event]:
            return [[*event[:2], [["write", 0, 0, [1.0] * 24], *event[2]], event[3]]
                    if event[:2] == ["step", 110] else event]

        self.replace_events("program-*-job3-*.jsonl", append_write)
        self.assertIn((4, "check_task_inputs"), self.list_failed_checks())

    def test_rejects_a_line_that_an_extension_omits_or_repeats(self) -> None:
        line = read_jobs([self.record], False)[1].model.printed_lines[-2]
        self.replace_events("command-*-job3-*.jsonl",
                            lambda event: [] if event[0] == "line" and event[2].startswith("step 19 ") else [event])
        path = self.get_log("command", 2)
        path.write_text(json.dumps(["line", 0, line]) + "\n" + path.read_text())
        self.assertEqual(self.list_failed_checks(), {(2, "check_standard_output"), (3, "check_standard_output")})

    def test_rejects_an_output_of_another_branch(self) -> None:
        files = self.read_files(3)
        files["outputs"]["outputs/previous"] = self.read_files(2)["outputs"]["outputs/previous"]
        self.replace_files(3, files)
        self.assertEqual(self.list_failed_checks(), {(3, "check_output_files")})

    def test_rejects_an_output_under_its_name_before_a_rename(self) -> None:
        files = self.read_files(2)
        files["outputs"]["outputs/step-75"] = files["outputs"]["outputs/renamed-75"]
        self.replace_files(2, files)
        self.assertEqual(self.list_failed_checks(), {(2, "check_output_files")})

    def test_rejects_a_lost_mode(self) -> None:
        files = self.read_files(2)
        files["modes"]["outputs/step-113"] = 0o644
        self.replace_files(2, files)
        self.assertEqual(self.list_failed_checks(), {(2, "check_output_files")})

    def test_rejects_a_renamed_history_without_the_records_before_the_hot_start(self) -> None:
        files = self.read_files(4)
        del files["histories"]["history-3-to-139.zarr"][:13]
        self.replace_files(4, files)
        self.assertEqual(self.list_failed_checks(), {(4, "check_history")})

    def test_rejects_an_incomplete_collection(self) -> None:
        """The run's own directory is complete. A collection during the run needs only the files before a checkpoint."""
        collection = self.record / "collect-0-job2-1.jsonl"
        for start_time, missing_path, is_accepted in [(2e9, "", True), (2e9, "outputs/step-113", False),
                                                      (0, "outputs/step-113", True)]:
            files = self.read_files(2)
            files["outputs"].pop(missing_path, None)
            collection.unlink(missing_ok=True)
            self.append_events(collection, ["destination", start_time], ["files", files], ["exit", 2e9, 0])
            self.assertEqual(self.list_failed_checks(), set() if is_accepted else {(2, "check_collections")})


if __name__ == "__main__":
    CheckerTest.build_directory = Path(sys.argv.pop(1)).resolve()
    unittest.main()
