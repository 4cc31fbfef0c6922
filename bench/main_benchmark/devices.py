"""Sets and reads the disks and links of bench/emulator/."""

import argparse
import struct
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from main_benchmark.programs import TOOL_DIRECTORY
from main_benchmark.shape import TRUE_GENE_SITE_COUNT, TRUE_MACHINE_COUNT, StoreShape

EMULATOR_ENVIRONMENT = {"LD_PRELOAD": str(TOOL_DIRECTORY / "libfidelis_emulator.so")}
SETTINGS_FORMAT = struct.Struct("2q")
COUNTERS_FORMAT = struct.Struct("3q")
DEVICE_FILE_BYTES = 56


@dataclass(frozen=True)
class DeviceSpeed:
    # Zero for no limit.
    bytes_per_second: float = 0
    # Of each request that does not continue the previous one.
    seek_seconds: float = 0

    def slow_down(self, factor: float) -> "DeviceSpeed":
        return DeviceSpeed(self.bytes_per_second / factor, self.seek_seconds * factor)


TRUE_DISKS = {"ssd": DeviceSpeed(500e6, 20e-6), "hdd": DeviceSpeed(200e6, 8e-3)}
TRUE_USER_BYTES_PER_SECOND = 25e9 / 8
# With these, the emulated devices bind on 32 cores (journal/main-benchmark.md).
TIME_FACTORS = {"ssd": 8, "hdd": 1}


class DeviceCounters(NamedTuple):
    busy_nanoseconds: int
    transferred_bytes: int
    seek_count: int


def add_speed_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--slowdown", type=float, default=1, help="of all disks and links, for fewer than 32 cores"
    )


def scale_speed(
    speed: DeviceSpeed, profile: str, shape: StoreShape, slowdown: float
) -> DeviceSpeed:
    """A rate shrinks with the gene, so that its transfers and seeks keep their true ratio."""
    rate = speed.bytes_per_second * shape.gene_sites / TRUE_GENE_SITE_COUNT
    return DeviceSpeed(rate, speed.seek_seconds).slow_down(TIME_FACTORS[profile] * slowdown)


def get_disk_speed(profile: str, shape: StoreShape, slowdown: float) -> DeviceSpeed:
    return scale_speed(TRUE_DISKS[profile], profile, shape, slowdown)


def get_user_link_speed(profile: str, shape: StoreShape, slowdown: float) -> DeviceSpeed:
    """All links together keep their true ratio to all disks."""
    speed = DeviceSpeed(TRUE_USER_BYTES_PER_SECOND * shape.machines / TRUE_MACHINE_COUNT)
    return scale_speed(speed, profile, shape, slowdown)


def get_disk_path(node_config_path: Path) -> Path:
    return Path(f"{node_config_path}.disk")


def set_device_speed(path: Path, speed: DeviceSpeed) -> None:
    """Applies at once to the processes that started after the file was created."""
    path.touch()
    with path.open("r+b") as file:
        file.truncate(DEVICE_FILE_BYTES)
        file.write(
            SETTINGS_FORMAT.pack(round(speed.bytes_per_second), round(speed.seek_seconds * 1e9))
        )


def read_device_counters(path: Path) -> DeviceCounters:
    return DeviceCounters(*COUNTERS_FORMAT.unpack_from(path.read_bytes(), SETTINGS_FORMAT.size))
