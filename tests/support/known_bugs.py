"""Expected failures that only a test's final comparison can cause. A failed assertion of its setup stays a failure."""

import pytest


class WrongResultError(Exception):
    pass


def check_result(actual, expected):
    if actual != expected:
        raise WrongResultError(f"expected {expected!r}, got {actual!r}")


def mark_known_bug(reason, raises=WrongResultError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)
