"""Marks for the tests that an instrumented executable cannot pass."""

import os

import pytest

IS_SANITIZED = bool(os.environ.get("SIDEDB_SANITIZER"))
requires_own_allocator = pytest.mark.skipif(
    IS_SANITIZED, reason="sanitizers replace operator new, which counts a statement's memory and interrupts planning"
)
requires_release_stack_frames = pytest.mark.skipif(
    IS_SANITIZED, reason="instrumented stack frames are larger, so the stack depth limit refuses the statement"
)
