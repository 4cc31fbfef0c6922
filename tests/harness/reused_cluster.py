"""A cluster on which consecutive tests each find an empty store."""

import json
import subprocess
from typing import Any

from harness.cluster import Cluster


class ReusedCluster(Cluster):
    def run_command(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[Any]:
        """An ingest may repeat the sample names of an earlier test."""
        if arguments[:1] == ("ingest",) and not {"--commit", "--abort"} & set(arguments):
            arguments = ("ingest", "--allow-reused-names", *arguments[1:])
        return super().run_command(*arguments, **options)

    def withdraw_batches(self) -> None:
        for batch in json.loads(self.run_command("batches", "--json").stdout):
            self.run_command("withdraw", "--yes", "--batch", batch["name"])
        assert self.run_command("samples").stdout == ""
