"""Tells `buffer[a:b]` from `bytearray(n)`, which are alike as objects."""

from __future__ import annotations

import dis
from functools import lru_cache
from types import CodeType, FrameType

_CALLS = {"CALL", "CALL_KW"}
_SUBSCRIPTS = {"BINARY_SUBSCR", "BINARY_OP"}


def was_given_a_slice(method: FrameType) -> bool:
    """Whether its caller wrote a slice for the buffer to fill."""
    caller = method.f_back
    return caller is not None and _has_slice(caller.f_code, caller.f_lasti)


@lru_cache(maxsize=256)
def _has_slice(code: CodeType, offset: int) -> bool:
    steps = [step for step in dis.get_instructions(code)
             if step.offset <= offset and step.opname != "EXTENDED_ARG"]
    call = steps.pop()
    if call.opname not in _CALLS:
        return False
    if steps[-1].opname == "PRECALL":
        steps.pop()
    names: tuple[str, ...] = ()
    if call.opname == "CALL_KW" or steps[-1].opname == "KW_NAMES":
        names = code.co_consts[steps.pop().arg or 0]
    # Without its name, the buffer is the last of the positional arguments.
    later = next((count for count, name in enumerate(reversed(names))
                  if name in ("into", "found")), len(names))
    while later > 0:
        step = steps.pop()
        later -= dis.stack_effect(step.opcode, step.arg)
        if step.is_jump_target or later < 0:  # One step may load two names.
            return False
    index, last = steps[-2:]
    return last.opname == "BINARY_SLICE" or (
        last.opname in _SUBSCRIPTS
        and (index.opname == "BUILD_SLICE" or isinstance(index.argval, slice)))
