"""Sets the emulated disks of this host's nodes, for `runner main --config`.

Run it before the nodes start with the LD_PRELOAD that it prints. Later runs apply at once.
"""

import argparse
from pathlib import Path

from main_benchmark import devices
from main_benchmark.shape import StoreShape, add_shape_options


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=[*devices.TRUE_DISKS, "unlimited"])
    parser.add_argument("node_config", type=Path, nargs="+", help="as in `fidelis node --config`")
    devices.add_speed_option(parser)
    add_shape_options(parser)
    arguments = parser.parse_args()
    speed = devices.DeviceSpeed()
    if arguments.profile != "unlimited":
        shape = StoreShape.parse_arguments(arguments)
        speed = devices.get_disk_speed(arguments.profile, shape, arguments.slowdown)
    for path in arguments.node_config:
        devices.set_device_speed(devices.get_disk_path(path), speed)
    print(f"export LD_PRELOAD={devices.EMULATOR_ENVIRONMENT['LD_PRELOAD']}")


if __name__ == "__main__":
    main()
