"""Keeps the NumPy error state of one thread from affecting that of another."""

import importlib

import numpy as np


def isolate_error_states() -> None:
    """NumPy 1 ignores the states of all threads while a global counter is 0.

    Setting the default state decrements it, and setting another increments it. So another precedes each change.
    """
    if not hasattr(np, "seterrobj"):
        return
    module = importlib.import_module("numpy.core.umath")
    set_state = module.seterrobj

    def increment_and_set_state(state: list[object]) -> None:
        set_state([module.UFUNC_BUFSIZE_DEFAULT, module.ERR_IGNORE, None])
        set_state(state)

    setattr(module, "seterrobj", increment_and_set_state)
