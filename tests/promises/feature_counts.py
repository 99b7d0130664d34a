"""Counts the features that a recorded run has used, so that a check cannot pass without exercising them."""

from collections import defaultdict
from pathlib import Path

from model import SequentialModel
from record import Log, Record, get_events

FEATURES = ("migrations", "standbys", "handovers", "demotions")
# The steps of a process's first and last tasks are incomplete. The recorder waits for all nodes this often.
STEPS_BETWEEN_WAITS = 10


def count_migrations(record: Record, model: SequentialModel) -> int:
    """Counts the steps at which a running process gains a tile of the grid, and no process joins the run."""
    first_steps: set[int] = set()
    gain_steps: set[int] = set()
    for log in record.programs:
        tiles: dict[int, set[int]] = defaultdict(set)
        for position, _, _ in log.events["task"]:
            if position in model.grid_points:
                step, tile = model.grid_points[position]
                tiles[step].add(tile)
        steps = sorted(tiles)
        first_steps.update(steps[:1])
        gain_steps.update(step for previous, step in zip(steps, steps[1:])
                          if tiles[step] - tiles[previous] and step + STEPS_BETWEEN_WAITS < steps[-1])
    return sum(all(abs(step - first_step) > STEPS_BETWEEN_WAITS for first_step in first_steps) for step in gain_steps)


def count_standbys(record: Record) -> int:
    """Counts the promoted followers."""
    first_times: dict[int, float] = {}
    for _, (time, position) in get_events(record.programs, "acknowledgement"):
        first_times[position] = min(time, first_times.get(position, time))

    def is_standby(log: Log) -> bool:
        # A follower skips a checkpoint that was acknowledged after its start.
        start_time, first_position = log.events["start"][0][0], min(log.events["task"])[0]
        return any(position <= first_position and time > start_time for position, time in first_times.items())

    return sum(is_standby(log) for log in record.programs if log.has_progressed)


def count_demotions(record: Record) -> int:
    """Counts the programs that became active again, after another process of their node had been."""
    active_pids: dict[tuple[Path, int], list[int]] = defaultdict(list)
    for log, (_, pids) in get_events(record.commands, "processes"):
        for node, pid in enumerate(pids):
            if pid and [pid] != active_pids[log.path, node][-1:]:
                active_pids[log.path, node].append(pid)
    return sum(len(pids) - len(set(pids)) for pids in active_pids.values())


def count_features(record: Record, model: SequentialModel) -> dict[str, int]:
    return {"migrations": count_migrations(record, model), "standbys": count_standbys(record),
            "handovers": len({position for _, (position,) in get_events(record.commands, "handover")}),
            "demotions": count_demotions(record)}
