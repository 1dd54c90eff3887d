"""scripts/check_layouts.py fails for a changed structure until its version has been raised."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

SOURCE_ROOT = Path(__file__).parents[2]
RAISED_VERSIONS = {
    "cpp": ("CMakeLists.txt", r"slotlog VERSION \d+", "slotlog VERSION 99"),
    "c": ("src/c_api/CMakeLists.txt", r"SOVERSION \d+", "SOVERSION 99"),
    "wire": ("src/protocol/limits.h", r"kWireVersion = \d+", "kWireVersion = 99"),
    "format": ("src/storage/format/format_version.h", r"kFormatVersion = \d+",
               "kFormatVersion = 99")}


def edit_file(root: Path, path: str, pattern: str, replacement: str) -> None:
    text, match_count = re.subn(pattern, replacement, (root / path).read_text(), count=1)
    assert match_count == 1, pattern
    (root / path).write_text(text)


def run_guard(root: Path, interface: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([sys.executable, str(SOURCE_ROOT / "scripts/check_layouts.py"), "--root",
                           str(root), "--interface", interface, "-j", "2", *arguments],
                          capture_output=True, text=True)


def make_released_tree(root: Path, interface: str) -> None:
    """Omits most files of src/ that end with .cpp, which take seconds each to parse."""
    for name in ("include", "src"):
        shutil.copytree(SOURCE_ROOT / name, root / name)
    for path in root.glob("src/**/*.cpp"):
        if path.name != "state_files.cpp" and "link" not in path.parts:
            path.unlink()
    shutil.copy(SOURCE_ROOT / "CMakeLists.txt", root)
    (root / "CHANGELOG.md").write_text("# Changelog\n")
    (root / "tests/layouts").mkdir(parents=True)
    (root / f"tests/layouts/{interface}.txt").write_text("Version 0 since release 0.0.0\n")
    result = run_guard(root, interface, "--update")
    assert result.returncode == 0, result.stderr


# None of these fields changes the size of its structure in memory.
@pytest.mark.parametrize("interface, path, field", [
    ("cpp", "include/slotlog/client.h", "bool fetches_history = false;"),
    ("c", "include/slotlog/slotlog.h", "bool is_committed;"),
    ("wire", "src/protocol/peer_messages.h", "bool is_overloaded = false;"),
    ("format", "src/storage/format/state_files.h", "bool is_recovering = false;")])
def test_field_in_padding_needs_a_new_version(tmp_path: Path, interface: str, path: str,
                                              field: str) -> None:
    make_released_tree(tmp_path, interface)
    edit_file(tmp_path, path, field, f"{field} bool is_added;")
    result = run_guard(tmp_path, interface, "--update")
    assert result.returncode == 1 and "so raise" in result.stderr, result.stderr
    assert re.search(r"^\+  \d+ is_added: bool$", result.stderr, re.MULTILINE)
    edit_file(tmp_path, *RAISED_VERSIONS[interface])
    assert run_guard(tmp_path, interface, "--update").returncode == 0


def test_baseline_changes_only_by_a_permitted_update(tmp_path: Path) -> None:
    make_released_tree(tmp_path, "c")
    assert run_guard(tmp_path, "c").returncode == 0
    header = "include/slotlog/slotlog.h"
    edit_file(tmp_path, header, "void slotlog_client_destroy", r"void slotlog_add(void);\n\g<0>")
    assert [run_guard(tmp_path, "c", *arguments).returncode
            for arguments in ((), ("--update",), ())] == [1, 0, 0]

    edit_file(tmp_path, header, r"slotlog_add\(void\)", "slotlog_add(int count)")
    assert run_guard(tmp_path, "c", "--update").returncode == 1
    release = (tmp_path / "tests/layouts/c.txt").read_text().split()[4]
    (tmp_path / "CHANGELOG.md").write_text(f"# Changelog\n\n## {release} (unreleased)\n")
    assert [run_guard(tmp_path, "c", *arguments).returncode
            for arguments in ((), ("--update",), ())] == [1, 0, 0]
