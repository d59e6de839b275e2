"""Expected failures that only a test's final comparison can cause. A failed assertion of its setup stays a failure."""

import pytest


class WrongResultError(Exception):
    pass


def check_result(actual, expected):
    if actual != expected:
        raise WrongResultError(f"expected {expected!r}, got {actual!r}")


def mark_known_bug(reason, raises=WrongResultError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


def check_exit_code(process, known_error_text):
    """The finished process must have succeeded. Only a failure with known_error_text in stderr is the known bug."""
    assert process.returncode == 0 or known_error_text in process.stderr, process.stderr
    check_result(process.returncode, 0)
