"""The `network` fixture skips a test only if the kernel refuses network namespaces."""

import os
from pathlib import Path

import pytest

from harness.network import NamespacesUnavailableError, Network


@pytest.mark.parametrize(("failing_arguments", "message", "expected_error"), [
    ("netns add*", "Operation not permitted", NamespacesUnavailableError),
    ("netns add*", "File exists", RuntimeError),
    ("*veth*", "Operation not permitted", RuntimeError),
    ("*nft*", "syntax error", RuntimeError),
])
def test_only_a_refused_namespace_is_unavailability(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch, failing_arguments: str, message: str,
        expected_error: type[Exception]) -> None:
    pattern = failing_arguments.replace(" ", "\\ ")
    program = tmp_path / "ip"
    program.write_text(f'#!/bin/sh\ncase "$*" in {pattern}) echo {message} >&2; exit 1;; esac\n')
    program.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    with pytest.raises(expected_error, match=message):
        Network().create_hosts()
