"""OPS5: after the documented correction of a node ID, `cluster configure` assigns that ID again.

An outdated set-up directory gives s009 the ID of s008. As docs/operations.md says, s009 gets an
unused ID. Then s010 is added. With --control the directory is current, and nothing is edited.
"""

import json
import tomllib

from common import IS_CONTROL, Deployment, run_reproducer


def check_promise(directory, exit_stack):
    deployment = exit_stack.enter_context(Deployment(directory))
    hosts = [*deployment.make_host_names(1, 8 if IS_CONTROL else 7), "s009"]
    deployment.configure_hosts(hosts)
    if not IS_CONTROL:
        layout_path = deployment.site_directory / "deployment.json"
        layout = json.loads(layout_path.read_text())
        layout["machines"][-1]["nodes"][0]["node_id"] = 9
        layout_path.write_text(json.dumps(layout))
    deployment.configure_hosts([*hosts, "s010"])
    paths = sorted(deployment.site_directory.glob("config/*/node-0.toml"))
    node_ids = [tomllib.loads(path.read_text())["node_id"] for path in paths]
    return len(set(node_ids)) != len(node_ids), f"node_ids={node_ids}"


run_reproducer(check_promise)
