#!/usr/bin/python3
"""Runs a shell command in an emulated Linux guest that has a soft-RoCE device.

The guest sees the host's /usr and this source tree, both read-only, and nothing else of the host.
"""

import argparse
import os
import platform
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
IMAGE_DIRECTORY = SOURCE_DIRECTORY / "build" / "guest"
# The guest runs the host's programs.
IS_HOST_SUPPORTED = platform.machine() == "x86_64"
# The emulator copies byte by byte for `rep movsb`, which the kernel uses if it sees these features.
# That would break the atomicity of aligned 8-byte words, which rings require of an adapter.
CPU_MODEL = "max,-erms,-fsrm"
# Under the multi-threaded emulator a guest's kernel occasionally hangs while it boots.
BOOT_TIMEOUT_SECONDS = 180
BOOT_ATTEMPT_COUNT = 3


def build_image() -> None:
    subprocess.run([Path(__file__).with_name("build_image.sh"), IMAGE_DIRECTORY], check=True)


def make_share_arguments(tag: str, path: Path, is_read_only: bool = True) -> list[str]:
    options = f"local,path={path},mount_tag={tag},security_model=none,multidevs=remap"
    return ["-virtfs", options + (",readonly=on" if is_read_only else "")]


class Guest:
    """Boots, runs `command` in the source directory, and powers off.

    The guest can write to `exchange_directory`, as /exchange. Its console is this process's stdout.
    """

    def __init__(self, command: str, exchange_directory: Path, *, address: str = "192.0.2.1",
                 uses_systemd: bool = False, core_count: int = 0,
                 extra_arguments: Sequence[str] = (), inherited_descriptors: Sequence[int] = ()
                 ) -> None:
        build_image()
        self._exit_status_path = exchange_directory / "exit_status"
        shutil.copytree("/etc/libibverbs.d", exchange_directory / "libibverbs.d")
        (exchange_directory / "source_directory").write_text(str(SOURCE_DIRECTORY))
        (exchange_directory / "command.sh").write_text(
            f"set -e\nexport SLOTLOG_TEST_RDMA=1\ncd {shlex.quote(str(SOURCE_DIRECTORY))}\n"
            f": > /exchange/has_booted\n{command}\n")
        # Without address randomization the emulator reuses translated code across processes.
        kernel_parameters = ("console=ttyS0 quiet panic=-1 mitigations=off norandmaps tsc=reliable "
                             f"address={address} init_system={'systemd' if uses_systemd else ''}")
        emulator_command = [
            "setpriv", "--pdeathsig", "KILL",
            "qemu-system-x86_64", "-accel", "tcg,thread=multi", "-cpu", CPU_MODEL, "-m", "4G",
            "-smp", str(core_count or min(4, len(os.sched_getaffinity(0)))),
            "-nodefaults", "-no-reboot", "-display", "none", "-serial", "stdio",
            "-kernel", str(IMAGE_DIRECTORY / "vmlinuz"),
            "-initrd", str(IMAGE_DIRECTORY / "initramfs.cpio"), "-append", kernel_parameters,
            *make_share_arguments("usr", Path("/usr")),
            *make_share_arguments("source", SOURCE_DIRECTORY),
            *make_share_arguments("exchange", exchange_directory, is_read_only=False),
            *extra_arguments]
        for _ in range(BOOT_ATTEMPT_COUNT):
            self._process = subprocess.Popen(emulator_command, stdin=subprocess.DEVNULL,
                                             pass_fds=inherited_descriptors)
            if self._wait_for_boot(exchange_directory / "has_booted"):
                return
            self.cut_power()
        raise RuntimeError(f"the guest did not boot within {BOOT_TIMEOUT_SECONDS} s "
                           f"in {BOOT_ATTEMPT_COUNT} attempts")

    def _wait_for_boot(self, marker_path: Path) -> bool:
        """Returns False if the emulator is still running, and the command has not started."""
        deadline = time.monotonic() + BOOT_TIMEOUT_SECONDS
        while self.is_running() and not marker_path.exists():
            if time.monotonic() > deadline:
                return False
            time.sleep(0.1)
        return True

    def is_running(self) -> bool:
        return self._process.poll() is None

    def wait_for_exit(self, timeout_seconds: float) -> int:
        """Returns the command's exit status."""
        try:
            self._process.wait(timeout_seconds)
        finally:
            self.cut_power()
        if not self._exit_status_path.exists():
            raise RuntimeError("the guest stopped before its command ended")
        return int(self._exit_status_path.read_text())

    def cut_power(self) -> None:
        self._process.kill()
        self._process.wait()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", help="a bash command, run as root in the source directory")
    parser.add_argument("--systemd", action="store_true", help="boot systemd first")
    parser.add_argument("--timeout", type=float, default=600, help="in seconds")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="slotlog-guest-") as directory:
        guest = Guest(arguments.command, Path(directory), uses_systemd=arguments.systemd)
        return guest.wait_for_exit(arguments.timeout)


if __name__ == "__main__":
    sys.exit(main())
