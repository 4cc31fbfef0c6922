"""API8: Ctrl-C cancels a call.

Ctrl-C raises KeyboardInterrupt from withdraw() and import_genes() before they have sent their
write, but both continue on a background thread and send it afterwards.

1. import_genes() is interrupted while it parses its file on a healthy cluster. It replaces the
   annotation of all users seconds later.
2. withdraw(batch=) is interrupted while all servers are stopped, so that no request can have been
   received. It erases the batch once they are back.

The control interrupts the same two commands of the CLI, which then have no effect.
"""

import os
import signal
import subprocess
import threading
import time

from common import TriggerError, run_reproducer, write_vcf

import fidelis

INTERRUPT_DELAY_SECONDS = 0.2


def interrupt_call(function):
    threading.Timer(INTERRUPT_DELAY_SECONDS, os.kill, (os.getpid(), signal.SIGINT)).start()
    has_returned = False
    try:
        function()
        has_returned = True
        time.sleep(5)
    except KeyboardInterrupt:
        pass
    if has_returned:
        raise TriggerError("the call returned before the interrupt")


def interrupt_command(cluster, *arguments):
    process = cluster.start_command(*arguments, stderr=subprocess.DEVNULL)
    time.sleep(INTERRUPT_DELAY_SECONDS)
    process.send_signal(signal.SIGINT)
    if process.wait() == 0:
        raise TriggerError(f"{arguments} ended before the interrupt")


def write_large_annotation(path):
    """Writes a GTF file with as many lines as GENCODE's, and the one gene WRONG."""
    line = 'chr1\tx\texon\t500\t600\t.\t+\t.\tgene_id "G2"; gene_name "WRONG"; tag "%s";\n'
    member = subprocess.run(
        ["gzip"], input=(line % ("x" * 300) * 100_000).encode(), stdout=subprocess.PIPE, check=True
    ).stdout
    path.write_bytes(member * 35)
    return path


def check_promise(cluster, directory, is_control):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    for name in ("week-11", "week-12"):
        path = write_vcf(directory / f"{name}.vcf", [name], ["chr1 100 . A G . . . GT 0/1"])
        cluster.ingest_batch(name, path)
    (directory / "genes.bed").write_text("chr1\t50\t150\tBRCA1\n")
    cluster.run_command("genes", "import", directory / "genes.bed")
    annotation_path = write_large_annotation(directory / "wrong.gtf.gz")
    client = fidelis.connect(cluster.config_path, thread_count=2)
    effects = []

    def record_effect(description, has_effect):
        start_time = time.monotonic()
        while time.monotonic() < start_time + 25:
            if has_effect():
                effects.append(f"{description} {time.monotonic() - interrupt_time:.1f} s later")
                return
            time.sleep(0.2)

    def lacks_gene():
        return cluster.run_command("view", "--gene", "BRCA1", check=False).returncode != 0

    if is_control:
        interrupt_command(cluster, "genes", "import", annotation_path)
    else:
        interrupt_call(lambda: client.import_genes(annotation_path))
    interrupt_time = time.monotonic()
    record_effect("import_genes() replaced the annotation", lacks_gene)

    cluster.stop_cluster()
    if is_control:
        interrupt_command(cluster, "withdraw", "--batch", "week-12", "--yes")
    else:
        interrupt_call(lambda: client.withdraw(batch="week-12", confirm=True))
    interrupt_time = time.monotonic()
    cluster.start_cluster()
    record_effect("withdraw() erased the batch", lambda: "week-12" not in client.list_samples())
    return bool(effects), "after Ctrl-C, " + ("; ".join(effects) or "nothing changed")


if __name__ == "__main__":
    run_reproducer(check_promise)
