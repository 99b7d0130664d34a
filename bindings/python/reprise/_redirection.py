"""Confines a task's `contextlib.redirect_stdout` or `redirect_stderr` to it, while other code runs at the same time."""

import contextlib
import functools
import os
import sys
import threading
from collections import Counter, defaultdict
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

from ._reprise import is_in_concurrent_task

MAX_ROUTER_COUNT = 64


class ThreadState(threading.local):
    def __init__(self) -> None:
        self.redirections: list[object] = []
        self.max_levels: dict[str, int] = {}  # By stream name, the limit for a use inside a target's method.


thread_state = ThreadState()
router_lock = threading.RLock()
# By stream name, the present targets of tasks, each with the id of its thread.
task_targets: defaultdict[str, list[tuple[int, Any]]] = defaultdict(list)
# By stream name, all present redirections, each with the id of its thread.
active_redirections: defaultdict[str, list[tuple[int, object]]] = defaultdict(list)
# By stream name, id of the program's stream and level. They outlive their use, since print() only borrows sys.stdout.
routers: dict[tuple[str, int, int], "StreamRouter"] = {}
# Identifies one execution of a task, since each has its own context.
task_token: ContextVar[object] = ContextVar("task_token")
# By the id of a worker, the token of its latest task that has redirected a stream.
worker_tokens: dict[int, object] = {}


def get_task_token() -> object:
    """Returns the token of the calling task, or of the task that has started the calling thread, or None."""
    if not is_in_concurrent_task():
        return getattr(threading.current_thread(), "_reprise_task_token", None)
    if task_token.get(None) is None:
        task_token.set(object())
    return task_token.get()


class StreamRouter:
    """Replaces sys.stdout or sys.stderr while some task redirects it, and passes each use to its thread's stream."""

    def __init__(self, stream_name: str, program_stream: Any, level: int) -> None:
        self._stream_name = stream_name
        self._program_stream = program_stream
        self._level = level  # Of nesting. A saved sys.stdout ignores the redirections inside its own.

    def _list_streams(self) -> list[Any]:
        targets = list(task_targets[self._stream_name])
        thread_id = threading.get_ident()
        owner_ids = [owner_id for owner_id, _ in list(active_redirections[self._stream_name])]
        if owner_ids and thread_id not in (*owner_ids, threading.main_thread().ident) and not is_in_concurrent_task():
            token = get_task_token()
            starter_ids = [owner_id for owner_id in owner_ids if token and worker_tokens.get(owner_id) is token]
            thread_id = (starter_ids or owner_ids)[-1]  # A thread of a shared pool may work for any of them.
        return [self._program_stream, *(target for owner_id, target in targets if owner_id == thread_id)]

    def _use_stream(self, function: Callable[[Any], Any]) -> Any:
        """A target may wrap the previous sys.stdout, which is this object. So a nested use gets the previous stream."""
        streams = self._list_streams()
        max_level = thread_state.max_levels.get(self._stream_name, sys.maxsize)
        level = min(len(streams) - 1, self._level, max_level)
        thread_state.max_levels[self._stream_name] = max(0, level - 1)
        try:
            return function(streams[level])
        finally:
            thread_state.max_levels[self._stream_name] = max_level

    def __getattr__(self, name: str) -> Any:
        if name not in ("write", "writelines", "flush"):
            return self._use_stream(lambda stream: getattr(stream, name))
        return lambda *arguments: self._use_stream(
            lambda stream: None if stream is None else getattr(stream, name)(*arguments))


def get_program_stream(stream_name: str, stream: Any) -> Any:
    is_router = isinstance(stream, StreamRouter) and stream._stream_name == stream_name
    return stream._program_stream if is_router else stream


def install_stream(stream_name: str, stream: Any) -> None:
    """Makes `stream` the program's stream, behind a router if tasks have targets. The caller holds `router_lock`."""
    stream = get_program_stream(stream_name, stream)
    level = max(Counter(owner_id for owner_id, _ in task_targets[stream_name]).values(), default=0)
    if level:
        key = stream_name, id(stream), level
        stream = routers[key] = routers.pop(key) if key in routers else StreamRouter(stream_name, stream, level)
        if len(routers) > MAX_ROUTER_COUNT:
            del routers[next(iter(routers))]
    setattr(sys, stream_name, stream)


def enter_redirection(redirection: Any) -> Any:
    stream_name = redirection._stream
    with router_lock:
        stream = getattr(sys, stream_name)
        active_redirections[stream_name].append((threading.get_ident(), redirection))
        if is_in_concurrent_task():
            worker_tokens[threading.get_ident()] = get_task_token()
            thread_state.redirections.append(redirection)
            task_targets[stream_name].append((threading.get_ident(), redirection._new_target))
        else:
            redirection._old_targets.append(stream)
            stream = redirection._new_target
        install_stream(stream_name, stream)
    return redirection._new_target


def exit_redirection(redirection: Any, *details: object) -> None:
    stream_name = redirection._stream
    with router_lock:
        entries = active_redirections[stream_name]
        for index in [index for index, entry in enumerate(entries) if entry[1] is redirection][-1:]:
            del entries[index]  # There is none if the redirection precedes the import of this module.
        if redirection in thread_state.redirections:
            thread_state.redirections.remove(redirection)
            targets, thread_id = task_targets[stream_name], threading.get_ident()
            del targets[max(index for index, (owner_id, _) in enumerate(targets) if owner_id == thread_id)]
            stream = getattr(sys, stream_name)
        else:
            stream = redirection._old_targets.pop()
        install_stream(stream_name, stream)


def isolate_redirections() -> None:
    start_thread = threading.Thread.start

    @functools.wraps(start_thread)
    def start_with_token(thread: threading.Thread) -> None:
        setattr(thread, "_reprise_task_token", get_task_token())
        start_thread(thread)

    setattr(threading.Thread, "start", start_with_token)
    base_class = contextlib.redirect_stdout.__base__
    setattr(base_class, "__enter__", enter_redirection)
    setattr(base_class, "__exit__", exit_redirection)
    os.register_at_fork(before=router_lock.acquire, after_in_parent=router_lock.release,
                        after_in_child=router_lock.release)
