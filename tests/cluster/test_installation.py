"""An outside CMake project builds against the installed package and commits an order."""

import subprocess
from pathlib import Path

import pytest

from harness.cluster import Cluster

PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(outside LANGUAGES CXX)
find_package(slotlog 0.1 REQUIRED)
add_executable(outside main.cpp)
target_link_libraries(outside PRIVATE slotlog::client)
"""

PROGRAM = """
#include <slotlog/client.h>
#include <slotlog/subscriber.h>

#include <iostream>

int main(int, char** arguments) try {
  using namespace std::chrono_literals;
  slotlog::Client client({.cluster_directory = arguments[1]});
  const auto session = client.open_session({.firm = 0});
  const auto payload = std::as_bytes(std::span(std::string_view("installed")));
  while (client.submit(session, payload) != slotlog::SubmitStatus::kAccepted) client.wait(10ms);
  do client.wait(10ms); while (client.get_outcomes().empty());

  slotlog::Subscriber subscriber(
      {.cluster_directory = arguments[1], .from_index = client.get_outcomes()[0].index});
  std::span<const slotlog::Entry> entries;
  while (entries.empty()) entries = subscriber.wait(10ms);
  for (const std::byte value : entries[0].payload) std::cout << static_cast<char>(value);
} catch (const slotlog::InputError&) {
  return 2;
}
"""


@pytest.mark.parametrize("transport", ["shm"])
def test_outside_project_commits_an_order(cluster: Cluster, tmp_path: Path) -> None:
    prefix, build_directory = tmp_path / "prefix", tmp_path / "build"
    (tmp_path / "CMakeLists.txt").write_text(PROJECT)
    (tmp_path / "main.cpp").write_text(PROGRAM)
    for arguments in (["--install", cluster.bin_directory.parent, "--prefix", prefix],
                      ["-S", tmp_path, "-B", build_directory, f"-DCMAKE_PREFIX_PATH={prefix}"],
                      ["--build", build_directory]):
        subprocess.run(["cmake", *map(str, arguments)], check=True)
    assert [path.name for path in (prefix / "bin").iterdir()] == ["slotlog"]

    command: list[object] = [build_directory / "outside", cluster.directory]
    assert cluster.start_process("outside", command).wait_for_exit() == 2
    cluster.program = str(prefix / "bin" / "slotlog")
    cluster.start()
    process = cluster.start_process("outside", command)
    assert process.wait_for_exit() == 0
    assert process.read_stdout() == "installed"
