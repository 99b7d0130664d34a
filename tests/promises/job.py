"""Relates a job of a sequence to the earlier ones, and executes its stream in the sequential model.

A job is one command of the user with its recoveries, stops and resumes. A job extends the previous one, is a branch of
its run from the checkpoint `first`, or is a new run that starts from the previous job's saved state.
"""

import copy
import math
from pathlib import Path
from typing import Any

from model import SequentialModel
from record import Record, get_events


class Job:
    def __init__(self, record: Record, previous: "Job | None" = None) -> None:
        self.record = record
        self.previous = previous
        self.program: list[Any] = next((event for _, event in get_events(record.programs, "program")), [0, 0, []])
        self.lineage: list[int] = next((event for _, event in get_events(record.programs, "lineage")),
                                       previous.lineage if previous else [0, 0, 0])
        first_step, branch, branch_step = self.lineage
        self.step_counts = {count for _, (count,) in get_events(record.programs, "step_count")} or {self.program[0]}
        self.is_abandoned = False  # It was stopped for good, and a branch follows.
        self.kind = "start"
        self.origin: SequentialModel | None = None  # The job whose files the run of this job has started with.
        self.first_new_step = first_step  # An earlier job has executed all steps before it.
        self.first_allowed_position = 0  # The job resumes from this checkpoint or a later one.
        if previous and previous.lineage[0] != first_step:
            self.kind, self.origin = "hot start", previous.model
        elif previous and previous.lineage[1] != branch:
            self.kind, self.origin, self.first_new_step = "branch", previous.origin, branch_step
            self.first_allowed_position = min(previous.model.checkpoint_positions, default=0)
            previous.is_abandoned = not any(get_events(previous.record.programs, "finish"))
        elif previous:
            self.kind, self.origin, self.first_new_step = "extension", previous.origin, min(previous.step_counts)
            self.first_allowed_position = max(previous.model.checkpoint_positions, default=0)
        self.step_calls: dict[int, Any] = {step: calls for _, (step, calls, _) in get_events(record.programs, "step")}
        if previous and self.kind != "hot start":
            self.step_calls |= {step: calls for step, calls in previous.step_calls.items()
                                if step < self.first_new_step}
        self.model: SequentialModel = SequentialModel(self.program[1], self.program[2], first_step)
        if self.origin:
            self.model.files, self.model.saved_states = copy.deepcopy(self.origin.files), dict(self.origin.saved_states)
        self.first_new_position = self.first_new_line = 0
        while self.model.step in self.step_calls:
            self.model.run_step(self.step_calls[self.model.step])
            if self.model.step == self.first_new_step:
                self.first_new_position = max(len(self.model.task_digests), self.first_allowed_position)
                self.first_new_line = len(self.model.printed_lines)
        if partial_calls := [calls for _, (step, calls) in get_events(record.programs, "partial_step")
                             if step == self.model.step]:
            self.model.run_step(max(partial_calls, key=len))
        self.stale_positions: set[int] = self.find_stale_positions()
        for log in record.commands:
            for name in ("status", "coordinator"):
                log.events[name] = [event for event in log.events[name] if event[2] not in self.stale_positions]

    def list_jobs(self) -> list["Job"]:
        """Returns the earlier jobs and this one."""
        return [*(self.previous.list_jobs() if self.previous else []), self]

    def find_stale_positions(self) -> set[int]:
        """Until a job has a checkpoint, its nodes show those of the earlier jobs, which it need not resume from."""
        if not self.previous:
            return set()
        start_time = min((time for _, (_, _, time) in get_events(self.record.programs, "task")), default=math.inf)
        positions = {position for _, (_, _, position) in get_events(self.previous.record.commands, "status")}
        seen_directories: set[Path] = set()
        for log, (time, _, position) in get_events(self.record.commands, "status"):
            if time < start_time or log.path.parent not in seen_directories:
                positions.add(position)
            seen_directories.add(log.path.parent)
        return positions | self.previous.stale_positions
