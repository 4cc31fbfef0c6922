"""Makes nodes report a full disk, with the documented setting `reserved_bytes`."""

import time


def fill_disks(deployment, hosts):
    for host in hosts:
        deployment.stop_hosts([host], "node")
        path = deployment.get_config_directory(host) / "node-0.toml"
        path.write_text(f"reserved_bytes = {1 << 50}\n" + path.read_text())
        deployment.start_hosts([host], "node*")
    deployment.wait_for_hosts(len(deployment.racks))
    time.sleep(3)
