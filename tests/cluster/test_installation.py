"""Outside projects build the examples against each form of the package, and commit an order."""

import json
import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from harness.cluster import Cluster
from harness.markdown import list_dead_links

REPOSITORY = Path(__file__).parents[2]
EXAMPLES = REPOSITORY / "examples"
ORDER = "BUY 100 ACME"

pytestmark = pytest.mark.parametrize("transport", ["shm"])

PROJECT = f"""
cmake_minimum_required(VERSION 3.25)
project(outside LANGUAGES C CXX)
%s
add_executable(cpp_firm "{EXAMPLES}/submit_orders.cpp")
target_link_libraries(cpp_firm PRIVATE slotlog::client)
add_executable(c_firm "{EXAMPLES}/submit_order.c")
target_link_libraries(c_firm PRIVATE slotlog::c)
"""


def run_tool(*command: object, **environment: object) -> str:
    variables = os.environ | {name: str(value) for name, value in environment.items()}
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, env=variables)
    assert result.returncode == 0, result.stdout[-4000:] + result.stderr[-4000:]
    return result.stdout


def build_project(directory: Path, slotlog_lookup: str, *options: str) -> list[list[object]]:
    """Returns the commands of the project's two programs."""
    (directory / "CMakeLists.txt").write_text(PROJECT % slotlog_lookup)
    run_tool("cmake", "-G", "Ninja", "-S", directory, "-B", directory / "build", *options)
    run_tool("nice", "cmake", "--build", directory / "build")
    return [[directory / "build" / name] for name in ("cpp_firm", "c_firm")]


def check_programs_commit(cluster: Cluster, commands: list[list[object]]) -> None:
    """Each command must report a missing cluster.toml, and then commit ORDER."""
    commands = [[*command, cluster.directory, ORDER] for command in commands]
    for command in commands:
        process = cluster.start_process("outside", command)
        assert process.wait_for_exit() == 1
        assert "cluster.toml: no such file" in process.read_stderr()
    cluster.start()
    for command in commands:
        process = cluster.start_process("outside", command)
        assert process.wait_for_exit() == 0, process.read_stderr()
        [index] = re.findall(r"index (\d+)", process.read_stdout())
        assert cluster.wait_for_entry(int(index))["payload_hex"] == ORDER.encode().hex()


@pytest.fixture
def prefix(cluster: Cluster, tmp_path: Path) -> Path:
    """An installation, which was moved to show that it holds no absolute paths."""
    run_tool("cmake", "--install", cluster.bin_directory.parent, "--prefix", tmp_path / "staging")
    prefix = (tmp_path / "staging").rename(tmp_path / "prefix")
    cluster.program = str(prefix / "bin" / "slotlog")
    return prefix


def test_find_package(cluster: Cluster, tmp_path: Path, prefix: Path) -> None:
    assert {path.name for path in (prefix / "bin").iterdir()} == {
        "slotlog", "matching_engine", "slotlog-hide-replica-data"}
    check_programs_commit(cluster, build_project(tmp_path, "find_package(slotlog 0.1 REQUIRED)",
                                                 f"-DCMAKE_PREFIX_PATH={prefix}"))


def test_pkg_config(cluster: Cluster, tmp_path: Path, prefix: Path) -> None:
    commands: list[list[object]] = []
    for library, compiler, source in (("slotlog", "c++ -std=c++20", "submit_orders.cpp"),
                                      ("slotlog_c", "cc -std=c99 -pedantic", "submit_order.c")):
        flags = run_tool("pkg-config", "--cflags", "--libs", library,
                         PKG_CONFIG_PATH=prefix / "lib" / "pkgconfig")
        run_tool(*compiler.split(), "-Wall", "-Werror", EXAMPLES / source, *flags.split(), "-o",
                 tmp_path / library)
        commands.append(["env", f"LD_LIBRARY_PATH={prefix / 'lib'}", tmp_path / library])
    check_programs_commit(cluster, commands)


def test_installed_pages_have_no_dead_links(prefix: Path) -> None:
    directory = prefix / "share" / "doc" / "slotlog"
    assert (directory / "examples" / "gateway_order.py").is_file()
    assert list_dead_links(directory.rglob("*.md")) == []


def test_installed_examples_have_their_headers(prefix: Path) -> None:
    directory = prefix / "share" / "doc" / "slotlog" / "examples"
    headers = {header for pattern in ("*.h", "*.cpp") for path in directory.rglob(pattern)
               for header in re.findall(r'#include "(.*)"', path.read_text())}
    assert "matching_engine/exchange.h" in headers
    assert [header for header in headers if not (directory / header).is_file()] == []


def test_c_library_exports_exactly_its_header(prefix: Path) -> None:
    library = prefix / "lib" / "libslotlog_c.so"
    assert re.search(r"SONAME +libslotlog_c\.so\.1\n", run_tool("objdump", "-p", library))
    symbols = run_tool("nm", "--dynamic", "--defined-only", "--just-symbols", library).split()
    header = (prefix / "include" / "slotlog" / "slotlog.h").read_text()
    functions = re.findall(r"^\w[\w *]* (slotlog_\w+)\(", header, re.MULTILINE)
    assert set(symbols) == {"SLOTLOG_1", *(f"{function}@@SLOTLOG_1" for function in functions)}


def list_functions(node: dict[str, Any]) -> Iterator[dict[str, Any]]:
    """The function declarations of a node of Clang's syntax tree, except for templates."""
    if "mangledName" in node and not node["kind"].endswith("VarDecl"):
        yield node
    elif "Template" not in node.get("kind", ""):
        for child in node.get("inner", []):
            yield from list_functions(child)


def is_defined_in_header(function: dict[str, Any]) -> bool:
    flags = {"isImplicit", "pure", "explicitlyDefaulted", "explicitlyDeleted"}
    return bool(flags & function.keys()) or any(child["kind"] == "CompoundStmt"
                                                for child in function.get("inner", []))


def test_every_public_function_links(tmp_path: Path, prefix: Path) -> None:
    source = tmp_path / "references.cpp"
    source.write_text("".join(f"#include <slotlog/{header.name}>\n"
                              for header in (prefix / "include" / "slotlog").iterdir()))
    trees = run_tool("clang++", "-std=c++20", "-fsyntax-only", f"-I{prefix / 'include'}", source,
                     "-Xclang", "-ast-dump=json", "-Xclang", "-ast-dump-filter=slotlog")
    functions = [function for tree in re.findall(r"^{$.*?^}", trees, re.MULTILINE | re.DOTALL)
                 for function in list_functions(json.loads(tree))
                 if not is_defined_in_header(function)]
    assert {"get_operator_message", "submit", "~Engine", "operator=", "slotlog_client_submit"} <= {
        function["name"] for function in functions}

    # C++ cannot take a constructor's address, so the program refers to each symbol by its name.
    symbols = sorted({function["mangledName"] for function in functions})
    source.write_text("".join(f'extern "C" void {symbol}();\nauto* use_{symbol} = &{symbol};\n'
                              for symbol in symbols) + "int main() {}\n")
    flags = run_tool("pkg-config", "--libs", "slotlog", "slotlog_c",
                     PKG_CONFIG_PATH=prefix / "lib" / "pkgconfig")
    run_tool("c++", source, *flags.split(), "-o", tmp_path / "references")
    run_tool(tmp_path / "references", LD_LIBRARY_PATH=prefix / "lib", LD_BIND_NOW=1)


def test_fetch_content(cluster: Cluster, tmp_path: Path) -> None:
    repository = tmp_path / "repository"
    for name in ("cmake", "include", "src"):
        shutil.copytree(REPOSITORY / name, repository / name)
    shutil.copy(REPOSITORY / "CMakeLists.txt", repository)
    git = ["git", "-C", repository, "-c", "user.name=Test", "-c", "user.email=test@localhost"]
    for arguments in (["init", "--initial-branch=main"], ["add", "."], ["commit", "-m", "Import"]):
        run_tool(*git, *arguments, GIT_CONFIG_GLOBAL=os.devnull)
    check_programs_commit(cluster, build_project(tmp_path, f"""
        include(FetchContent)
        FetchContent_Declare(slotlog GIT_REPOSITORY "{repository.as_uri()}" GIT_TAG main)
        FetchContent_MakeAvailable(slotlog)"""))


def test_debian_package(cluster: Cluster, tmp_path: Path) -> None:
    build_directory = cluster.bin_directory.parent
    run_tool("cpack", "--config", build_directory / "CPackConfig.cmake", "-B", tmp_path)
    [package] = tmp_path.glob("slotlog_*.deb")
    assert "libsodium23" in run_tool("dpkg-deb", "--field", package, "Depends")
    # The repository has no licence, so the package has no copyright file.
    run_tool("lintian", "--fail-on", "error", "--suppress-tags", "no-copyright-file", package)
    run_tool("dpkg-deb", "--extract", package, tmp_path / "root")
    prefix = tmp_path / "root" / "usr"
    for path in ("lib/systemd/system/slotlog-gateway.service", "share/slotlog/alerts.yml"):
        assert (prefix / path).is_file()
    cluster.program = str(prefix / "bin" / "slotlog")
    check_programs_commit(cluster, [[
        "env", f"LD_LIBRARY_PATH={prefix / 'lib'}",
        f"PYTHONPATH={prefix / 'lib' / 'python3' / 'dist-packages'}", "/usr/bin/python3",
        EXAMPLES / "submit_order.py"]])
