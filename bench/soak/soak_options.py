"""The parameters of a soak, and the cluster settings that follow from them."""

from dataclasses import dataclass
from pathlib import Path

# An entry of the standard mix, and the part of any entry that is not payload.
LOG_BYTES_PER_ORDER = 170
ENTRY_HEADER_BYTES = 21
RETENTION_SECONDS = 6
SNAPSHOT_SECONDS = 2
ENGINE_FIRM_COUNT = 16
MEBIBYTE = 1 << 20


@dataclass(frozen=True)
class SoakOptions:
    bin_directory: Path
    transport: str
    settings: list[str]
    rate: int
    partitions: int
    first_index: int
    duration: float
    firms: int
    firm_exponent: float
    size: int | None
    engine_share: float
    round_seconds: float
    faults: list[str]
    fault_interval: float
    seed: int
    max_memory_growth: float
    max_descriptor_growth: float
    max_latency_drift: float

    def get_partition_rate(self) -> int:
        return self.rate // self.partitions

    def list_settings(self) -> list[str]:
        """Keeps a few seconds of the log at any rate, so that an outage exceeds it."""
        entry_bytes = self.size + ENTRY_HEADER_BYTES if self.size else LOG_BYTES_PER_ORDER
        bytes_per_second = max(self.get_partition_rate() * entry_bytes, MEBIBYTE)
        return [f"retention_bytes={RETENTION_SECONDS * bytes_per_second}",
                f"segment_bytes={min(bytes_per_second, 256 * MEBIBYTE)}",
                f"checkpoint_interval_bytes={min(bytes_per_second // 2, 64 * MEBIBYTE)}",
                *self.settings]

    def list_engine_arguments(self) -> list[object]:
        return ["--snapshot-interval", SNAPSHOT_SECONDS * self.get_partition_rate(),
                "--output-retention", "1GiB"]
