"""A production deployment on one machine."""

import errno
import json
import os
import random
import re
import signal
import socket
import subprocess

from harness.cohort import split_records
from harness.commands import get_program_path, run_program, wait_until


def reserve_address_prefix(reservation):
    """Returns a prefix that no other deployment gets until the Unix socket `reservation` closes."""
    while True:
        prefix = f"127.{random.randrange(64, 250)}.{random.randrange(1, 250)}"
        try:
            reservation.bind(f"\0fidelis-deployment-{prefix}")
            return prefix
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise


class Deployment:
    """Hosts of `cluster configure` on loopback addresses. Each has its own copy of its files."""

    def __init__(self, directory):
        self.directory = directory
        self.site_directory = directory / "site"
        self.reservation = socket.socket(socket.AF_UNIX)
        self.address_prefix = reserve_address_prefix(self.reservation)
        self.program_path = get_program_path()
        self.processes = {}
        directory.mkdir(parents=True, exist_ok=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop_hosts({host for host, _ in self.processes}, signal_number=signal.SIGKILL)
        self.reservation.close()

    @staticmethod
    def make_host_names(first_number, last_number):
        return [f"s{number:03}" for number in range(first_number, last_number + 1)]

    def get_address(self, host):
        return f"{self.address_prefix}.{int(host[1:])}"

    def get_config_directory(self, host):
        return self.directory / "etc" / host

    def get_disk_directory(self, host, disk_index=0):
        return self.directory / "disks" / host / str(disk_index)

    def configure_hosts(self, hosts, *options, disk_count=1, addresses=None, **run_options):
        lines = [
            " ".join(
                [host, (addresses or {}).get(host, self.get_address(host))]
                + [str(self.get_disk_directory(host, index)) for index in range(disk_count)]
            )
            for host in hosts
        ]
        inventory_path = self.directory / "hosts.txt"
        inventory_path.write_text("\n".join(lines) + "\n")
        return self.run_command(
            "cluster",
            "configure",
            inventory_path,
            f"--output-directory={self.site_directory}",
            f"--state-directory={self.directory / 'state'}",
            *options,
            **run_options,
        )

    def install_files(self, hosts):
        """Copies config/NAME/. The hosts share 127.0.0.1, so metrics use the host's address."""
        for host in hosts:
            target_directory = self.get_config_directory(host)
            target_directory.mkdir(parents=True, exist_ok=True)
            for path in sorted((self.site_directory / "config" / host).iterdir()):
                content = path.read_bytes()
                if path.suffix == ".toml":
                    replacement = f'metrics_address = "{self.get_address(host)}'.encode()
                    content = re.sub(rb'metrics_address = "127\.0\.0\.1', replacement, content)
                (target_directory / path.name).unlink(missing_ok=True)
                (target_directory / path.name).write_bytes(content)

    def start_hosts(self, hosts, pattern="*", program_path=None, command_prefix=()):
        """Starts the servers whose configuration file matches `pattern`."""
        (self.directory / "logs").mkdir(exist_ok=True)
        for host in hosts:
            for path in sorted(self.get_config_directory(host).glob(f"{pattern}.toml")):
                if (host, path.stem) in self.processes:
                    continue
                command = [program_path or self.program_path, path.stem.split("-")[0]]
                with open(self.directory / "logs" / f"{host}.{path.stem}.log", "ab") as log_file:
                    self.processes[host, path.stem] = subprocess.Popen(
                        [*command_prefix, *command, "--config", path],
                        stdout=log_file,
                        stderr=log_file,
                        # As for `cluster up`: the kernel divides the CPUs equally between sessions.
                        start_new_session=True,
                    )

    def stop_hosts(self, hosts, prefix="", signal_number=signal.SIGTERM):
        """Stops the servers whose name starts with `prefix`."""
        keys = [key for key in self.processes if key[0] in hosts and key[1].startswith(prefix)]
        for key in keys:
            self.processes[key].send_signal(signal_number)
        for key in keys:
            try:
                self.processes[key].wait(timeout=20)
            except subprocess.TimeoutExpired:
                self.processes[key].kill()
            self.processes.pop(key).wait()

    def run_command(self, *arguments, config_path=None, program_path=None, **options):
        config_path = config_path or self.site_directory / "client.toml"
        environment = {**os.environ, "FIDELIS_CONFIG": str(config_path)}
        return run_program(
            program_path or self.program_path, *arguments, env=environment, **options
        )

    def view_records(self, *arguments, **options):
        return split_records(self.run_command("view", *arguments, **options).stdout)

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def wait_for_hosts(self, live_machine_count, healthy_voter_count=7):
        def is_ready():
            result = self.run_command("status", "--json", check=False)
            status = json.loads(result.stdout) if result.returncode == 0 else {}
            counts = status.get("live_machine_count"), status.get("healthy_voter_count")
            return counts == (live_machine_count, healthy_voter_count)

        wait_until(is_ready, timeout=90, description=f"live_machine_count={live_machine_count}")

    def deploy_hosts(self, hosts, *options, **keyword_options):
        self.configure_hosts(hosts, *options, **keyword_options)
        self.install_files(hosts)
        self.start_hosts(hosts)
        self.wait_for_hosts(len(hosts))
