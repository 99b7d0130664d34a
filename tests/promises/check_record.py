#!/usr/bin/env python3
"""Checks the record of a run, or of a sequence of jobs, against each promise. Exits with 1 if any is violated."""

import argparse
import bisect
import itertools
import math
import sys
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from feature_counts import FEATURES, count_features
from file_checks import FileChecker
from job import Job
from record import Log, get_events, list_inactive_times, list_job_indices, read_record

EXIT_STATUS_AFTER_SIGTERM = 143
ISOLATION_MARGIN_SECONDS = 0.5  # For the delays of the printing process and of its observer.
STALE_STATUS_SECONDS = 3  # A starting agent shows the status of its predecessor until it has written its own.


class Checker:
    """Each check yields one message for each violation."""

    def __init__(self, job: Job, clock_skew_seconds: float) -> None:
        self.job, self.record, self.model = job, job.record, job.model
        self.clock_skew_seconds = clock_skew_seconds
        # After a timeout the driver kills the run. check_progress reports that, and the others check what has happened.
        self.has_ended = not job.is_abandoned and not any(get_events(self.record.drivers, "timeout"))

    def check_stream(self) -> Iterator[str]:
        # The calls after the last step are recorded as one more step.
        if self.has_ended and {self.model.step - 1} != self.job.step_counts:
            yield f"no process recorded step {self.model.step}"
        for name, expected in (("program", self.job.program), ("lineage", self.job.lineage)):
            yield from (f"{log.path}: the options or the launch table differ from those of another process"
                        for log, event in get_events(self.record.programs, name) if event != expected)
        for log, (step, calls, _) in get_events(self.record.programs, "step"):
            if calls != self.job.step_calls[step]:
                yield f"{log.path}: the calls of step {step} differ from those of another process"

    def check_task_inputs(self) -> Iterator[str]:
        for log, (position, digest, _) in get_events(self.record.programs, "task"):
            expected = self.model.task_digests[position:position + 1]
            if [digest] != expected and (expected or self.has_ended):
                yield f"{log.path}: the inputs of task {position} have digest {digest}, expected {expected}"

    def check_program_values(self) -> Iterator[str]:
        for log, (step, _, values) in get_events(self.record.programs, "step"):
            if values != self.model.step_values.get(step):
                yield f"{log.path}: step {step} received {values[:8]}, which differs from sequential execution"

    def check_task_counts(self) -> Iterator[str]:
        positions: set[int] = set()
        for log in self.record.programs:
            counts = Counter(position for position, _, _ in log.events["task"])
            positions.update(counts)
            yield from (f"{log.path}: task {position} ran {count} times"
                        for position, count in counts.items() if count > 1)
        if self.record.is_complete and self.has_ended:
            yield from (f"task {position} never ran" for position, digest in enumerate(self.model.task_digests)
                        if digest is not None and position >= self.job.first_new_position and position not in positions)

    def check_continuation(self) -> Iterator[str]:
        """A branch starts at its checkpoint, and an extension no earlier than the last requested one."""
        yield from (f"{log.path}: the {self.job.kind} ran task {position}, although it has a checkpoint at "
                    f"{self.job.first_allowed_position}"
                    for log, (position, _, _) in get_events(self.record.programs, "task")
                    if position < self.job.first_allowed_position)

    def list_acknowledgements(self) -> list[tuple[Log, float, int]]:
        """Returns the witness, the time and the position of each observed acknowledgement."""
        return ([(log, event[0], event[1]) for log, event in get_events(self.record.programs, "acknowledgement")]
                + [(log, event[0], event[2]) for log, event in get_events(self.record.commands, "status")])

    def check_acknowledgements(self) -> Iterator[str]:
        """No process that starts after an acknowledgement, on any node, runs a task that precedes the checkpoint."""
        acknowledgements = self.list_acknowledgements()
        for log, (start_time,) in get_events(self.record.programs, "start"):
            if not log.has_progressed:
                continue
            first_position = min(position for position, _, _ in log.events["task"])
            for witness, time, position in acknowledgements:
                skew = 0 if witness.path.parent == log.path.parent else self.clock_skew_seconds
                if position > first_position and time + skew < start_time:
                    yield (f"{log.path}: task {first_position} ran again, although {witness.path} saw the "
                           f"acknowledgement of position {position} {start_time - time:.3f} s before the start")
                    break

    def is_demoted(self, program: Log, start_time: float, end_position: int) -> bool:
        """Whether `program` was seen without a rank after `start_time`, and before its tasks reached `end_position`."""
        end_time = min((time for position, _, time in program.events["task"] if position >= end_position),
                       default=math.inf)
        return any(start_time < time < end_time for time in list_inactive_times(self.record, program))

    def check_task_times(self) -> Iterator[str]:
        """The same promise for standbys and handovers, whose processes start before the acknowledgement."""
        acknowledgements = sorted((time, position) for _, time, position in self.list_acknowledgements())
        times = [time + self.clock_skew_seconds for time, _ in acknowledgements]
        positions = list(itertools.accumulate((position for _, position in acknowledgements), max, initial=0))
        for log in self.record.programs:
            # A process of an obsolete epoch may run tasks. It receives a newer acknowledgement only if it is demoted.
            last_position = max((position for _, position in log.events["acknowledgement"]), default=0)
            for position, _, time in log.events["task"]:
                acknowledged = positions[bisect.bisect_left(times, time)]
                if position < acknowledged < last_position and not self.is_demoted(log, time, acknowledged):
                    yield f"{log.path}: task {position} ran after position {acknowledged} was acknowledged"

    def check_resumed_positions(self) -> Iterator[str]:
        """The same promise by epoch numbers instead of clocks, with the positions that the runtime reports."""
        # A restarted node may show its last position with an older epoch, so a position counts for the first epoch.
        first_epochs: dict[tuple[Path, int], int] = {}
        for log, (_, epoch, position) in get_events(self.record.commands, "status"):
            if epoch != 0:
                first_epochs.setdefault((log.path.parent, position), epoch)
        statuses = {(epoch, position) for (_, position), epoch in first_epochs.items()}
        for log, (epoch, resumed_position) in get_events(self.record.commands, "recovery"):
            acknowledged = max((position for earlier, position in statuses if 0 < earlier < epoch), default=0)
            if resumed_position < acknowledged:
                yield f"{log.path}: epoch {epoch} resumed at {resumed_position}, after {acknowledged} was acknowledged"

    def list_epoch_ranges(self) -> list[tuple[int, int, int]]:
        """Returns each epoch in order, with the lowest and the highest position that its coordinator has shown."""
        positions: dict[int, set[int]] = {}
        for _, (_, epoch, position) in get_events(self.record.commands, "coordinator"):
            positions.setdefault(epoch, set()).add(position)
        return [(epoch, min(shown), max(shown)) for epoch, shown in sorted(positions.items())]

    def check_epochs(self) -> Iterator[str]:
        """An epoch has one coordinator, and acknowledges no position beyond that at which a later epoch starts."""
        coordinators: dict[int, set[Path]] = {}
        for log, (_, epoch, _) in get_events(self.record.commands, "coordinator"):
            coordinators.setdefault(epoch, set()).add(log.path.parent)
        yield from (f"epoch {epoch} had the coordinators {sorted(map(str, paths))}"
                    for epoch, paths in coordinators.items() if len(paths) > 1)
        start_positions = {epoch: position for _, (epoch, position) in get_events(self.record.commands, "epoch_start")}
        for (earlier, _, highest), (later, lowest, _) in itertools.pairwise(self.list_epoch_ranges()):
            if highest > (start_position := start_positions.get(later, lowest)):
                yield f"epoch {earlier} acknowledged position {highest}, but epoch {later} started at {start_position}"

    def check_shown_positions(self) -> Iterator[str]:
        for (earlier, _, highest), (later, lowest, _) in itertools.pairwise(self.list_epoch_ranges()):
            if highest > lowest:
                yield f"the status showed position {highest} in epoch {earlier}, and {lowest} in epoch {later}"

    def check_minorities(self) -> Iterator[str]:
        """Removed machines that are started again, and reach only each other, run no task and have no coordinator."""
        for _, (start_time, end_time, names) in get_events(self.record.drivers, "minority"):
            times = [(log, event[2]) for log, event in get_events(self.record.programs, "task")
                     if log.path.parent.name in names]
            times += [(log, event[0]) for log, event in get_events(self.record.commands, "coordinator")
                      if log.path.parent.name in names and event[0] > start_time + STALE_STATUS_SECONDS]
            yield from {f"{log.path} was active among the removed machines {names}"
                        for log, time in times if start_time < time < end_time}

    def check_planned_changes(self) -> Iterator[str]:
        """No task runs twice in the interval around a drain, a join or a resize."""
        tasks = sorted((time, position) for _, (position, _, time) in get_events(self.record.programs, "task"))
        for _, (start_time, end_time, name) in get_events(self.record.drivers, "planned_change"):
            first, last = (bisect.bisect_left(tasks, (time, 0)) for time in (start_time, end_time))
            repeated_count = last - first - len({position for _, position in tasks[first:last]})
            if repeated_count:
                yield f"{name} between {start_time:.1f} and {end_time:.1f} repeated {repeated_count} tasks"

    def check_survivable_losses(self) -> Iterator[str]:
        """After a loss that the status has called survivable, a new checkpoint is acknowledged without the lost."""
        acknowledgements = self.list_acknowledgements()
        for _, (start_time, end_time, names, claim) in get_events(self.record.drivers, "claimed_loss"):
            previous = max((position for _, time, position in acknowledgements if time < start_time), default=0)
            if not any(time < end_time and position > previous for _, time, position in acknowledgements):
                yield f"the run did not survive the loss of {names} at {start_time:.1f}, despite the claim {claim}"

    def check_kept_checkpoint(self) -> Iterator[str]:
        yield from (f"the export of the first checkpoint differs from sequential execution: {str(fields)[:200]}"
                    for _, (fields,) in get_events(self.record.drivers, "export")
                    if fields != self.model.first_checkpoint_fields)

    def check_progress(self) -> Iterator[str]:
        yield from (f"timeout at {time:.1f}: {description}"
                    for _, (time, description) in get_events(self.record.drivers, "timeout"))

    def list_unrecorded_batches(self) -> set[tuple[float, Path]]:
        """Returns the time and the log of at most one batch of lines for each isolation of a printing node."""
        print_times: dict[str, list[float]] = {}
        for _, (time, line) in get_events(self.record.commands, "line"):
            print_times.setdefault(line, []).append(time)
        batches = set()
        for log, (start_time, end_time, is_pause) in get_events(self.record.commands, "isolation"):
            # Only a node that was paused just before its write may print a line after its successor.
            times = [time for time, line in log.events["line"]
                     if len(print_times[line]) > 1 and (is_pause or time == min(print_times[line]))
                     and min(print_times[line]) >= start_time - ISOLATION_MARGIN_SECONDS
                     and time <= end_time + ISOLATION_MARGIN_SECONDS]
            if times:
                batches.add((max(times), log.path))
        return batches

    def check_standard_output(self) -> Iterator[str]:
        unrecorded_batches = self.list_unrecorded_batches()
        line_indices = {line: index for index, line in enumerate(self.model.printed_lines)}
        printers: dict[int, list[tuple[float, Log]]] = {index: [] for index in line_indices.values()}
        for log in self.record.commands:
            previous_index = -1
            for time, line in log.events["line"]:
                if line not in line_indices:
                    yield f"{log.path}: unexpected line {line!r}"
                    continue
                if line_indices[line] <= previous_index:
                    yield f"{log.path}: line {line!r} is repeated or out of order"
                previous_index = line_indices[line]
                printers[previous_index].append((time, log))
        # A branch or an extension prints the lines from its checkpoint on.
        first_index = min([self.job.first_new_line, *(index for index in printers if printers[index])])
        for index, appearances in printers.items():
            line = self.model.printed_lines[index]
            if appearances and self.model.line_positions[index] < self.job.first_allowed_position:
                yield f"line {line!r} appeared again, although it precedes the checkpoint of the {self.job.kind}"
            if not appearances and index >= first_index and self.record.is_complete and self.has_ended:
                yield f"line {line!r} never appeared"
            # Only the death or the isolation of the printing process may repeat a line.
            appearances = [(time, log) for time, log in appearances if (time, log.path) not in unrecorded_batches]
            for _, log in sorted(appearances, key=lambda appearance: appearance[0])[:-1]:
                if any(status >= 0 for _, status in log.events["exit"]):
                    yield f"line {line!r} appeared again after {log.path} printed it, although that was not killed"

    def check_exit_statuses(self) -> Iterator[str]:
        exits = [(log, status) for log, (_, status) in get_events(self.record.commands, "exit")]
        # A negative status is a signal: SIGKILL is an injected fault, and any other is a crash.
        yield from (f"{log.path}: exit status {status}"
                    for log, status in exits if status not in (0, -9, EXIT_STATUS_AFTER_SIGTERM))
        if self.has_ended and all(status != 0 for _, status in exits):
            yield "no command exited with status 0"
        if self.has_ended and not any(get_events(self.record.programs, "finish")):
            yield "no program finished"

    def check_replay(self) -> Iterator[str]:
        statistics = [event for _, event in get_events(self.record.programs, "statistics")]
        if not self.job.is_abandoned and not any(replayed and mismatches for replayed, mismatches in statistics):
            yield "no process reported both replayed tasks and mismatches, so the record says nothing about tracing"

    def find_violations(self) -> dict[str, list[str]]:
        """Returns the first violations of each check."""
        files = FileChecker(self.job, self.has_ended, self.list_acknowledgements())
        checks: list[Callable[[], Iterator[str]]] = [
            self.check_stream, self.check_task_inputs, self.check_program_values, self.check_task_counts,
            self.check_acknowledgements, self.check_task_times, self.check_resumed_positions, self.check_epochs,
            self.check_minorities, self.check_planned_changes, self.check_survivable_losses, self.check_progress,
            self.check_kept_checkpoint, self.check_continuation, files.check_output_files, files.check_history,
            files.check_series, files.check_collections,
            self.check_shown_positions, self.check_standard_output, self.check_exit_statuses, self.check_replay]
        return {check.__name__: list(itertools.islice(check(), 5)) for check in checks}

    def format_summary(self) -> str:
        programs, commands = self.record.programs, self.record.commands
        counts = {
            "steps": len(self.model.step_values),
            "tasks": len(self.model.task_digests),
            "task executions": sum(len(log.events["task"]) for log in programs),
            "program processes": len(programs),
            "epochs": max((event[1] for _, event in get_events(commands, "status")), default=0),
            "acknowledged positions": len({event[2] for _, event in get_events(commands, "status")} - {0}
                                          | {event[1] for _, event in get_events(programs, "acknowledgement")}),
            "output files": len(self.model.files.output_versions),
            "history records": sum(map(len, self.model.files.histories.values())),
            "history observations": sum(len(log.events["history"]) for log in commands),
            "lines expected": len(self.model.printed_lines),
            "lines seen": sum(len(log.events["line"]) for log in commands),
        }
        return ", ".join(f"{count} {name}" for name, count in counts.items())


def check_job(job: Job, clock_skew_seconds: float, required_features: Sequence[str],
              omitted_checks: Sequence[str]) -> bool:
    checker = Checker(job, clock_skew_seconds)
    violations = {name: messages for name, messages in checker.find_violations().items() if name not in omitted_checks}
    feature_counts = count_features(checker.record, checker.model)
    violations["required features"] = [f"the record has no {name}" for name in required_features
                                       if feature_counts[name] == 0]
    for name, messages in violations.items():
        print(f"{'FAILED' if messages else 'ok':6} {name}", *messages, sep="\n         ")
    print(checker.format_summary() + ("" if checker.record.is_complete else "; some records are lost"))
    print(", ".join(f"{count} {name}" for name, count in feature_counts.items()))
    return not any(violations.values())


def read_jobs(directories: list[Path], has_lost_records: bool) -> dict[int, Job]:
    jobs: dict[int, Job] = {}
    previous = None
    for index in list_job_indices(directories):
        jobs[index] = previous = Job(read_record(directories, has_lost_records, index), previous)
    return jobs


def check_directories(directories: list[Path], has_lost_records: bool = False, clock_skew_seconds: float = 0,
                      required_features: Sequence[str] = (), omitted_checks: Sequence[str] = ()) -> bool:
    results = []
    for index, job in read_jobs(directories, has_lost_records).items():
        if index != 0:
            print(f"job {index}: {job.kind} at step {job.first_new_step}{', abandoned' if job.is_abandoned else ''}")
        results.append(check_job(job, clock_skew_seconds, required_features, omitted_checks))
    return all(results)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, help="the record directory of each node")
    parser.add_argument("--lost-records", action="store_true",
                        help="a machine was destroyed or lost power; implied if a directory does not exist")
    parser.add_argument("--clock-skew", type=float, default=0.25,
                        help="the largest difference between two machines' clocks, in seconds (default: 0.25)")
    parser.add_argument("--require", action="append", choices=FEATURES, default=[],
                        help="fail if a job has none of these; may be repeated")
    options = parser.parse_args()
    return 0 if check_directories(options.directories, options.lost_records, options.clock_skew, options.require) else 1


if __name__ == "__main__":
    sys.exit(main())
