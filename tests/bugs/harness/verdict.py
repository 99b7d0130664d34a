"""The outcomes of a case."""

import enum


class Outcome(enum.IntEnum):
    """The exit status of a case. The values differ from the statuses with which Python, bash and unshare fail."""

    PASSES = 10
    FAILS = 11  # The bug's own symptom.
    ERROR = 12  # The scenario could not be carried out.
    STOPS = 13  # No wrong answer, but an error that no promise allows.


# Whether the product was right, the expected result, and the actual one.
Verdict = tuple[bool | Outcome, object, object]


def select_outcome(is_exact: object, is_stopped: object) -> Outcome:
    return Outcome.PASSES if is_exact else Outcome.STOPS if is_stopped else Outcome.FAILS
