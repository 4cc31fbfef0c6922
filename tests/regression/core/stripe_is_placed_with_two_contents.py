"""P4, SEC2: an ingester obtains write grants for two contents of one stripe.

The grant of the content that it does not record admits that content on a node that has lost the
committed chunk. --control places the same content twice.
"""

from common import IS_CONTROL, run_reproducer

from harness import Cluster, rpc
from harness.users import add_user

ATTEMPT = "attempt_id: 7"


def format_stripe(digest):
    primary = f'primary {{ size_bytes: 1 digest: "{digest * 16}" }}'
    slots = [f"slots {{ kind: SLOT_KIND_{kind} {primary} }}" for kind in ["SITE"] + ["PARITY"] * 3]
    return f"stripe {{ {ATTEMPT} {' '.join(slots)} }}"


def check_promise(directory, exit_stack):
    cluster = exit_stack.enter_context(Cluster(directory / "cluster"))
    credentials = add_user(cluster, "center", "ingester") / "user"

    def call_coordinator(machine, method, message):
        if isinstance(message, str):
            message = rpc.encode_message("coordinator", method, message)
        with rpc.open_connection(cluster, "coordinator", credentials, machine) as connection:
            return rpc.fetch_final_response(connection, method, message)

    manifest = f'manifest {{ format_version: 1 {ATTEMPT} batch_name: "open" sample_names: "A" }}'
    code, response = call_coordinator("machine-00", "BeginIngestRequest", manifest)
    assert code == 0, response
    code, placement = call_coordinator("machine-00", "PlaceStripeRequest", format_stripe("a"))
    assert code == 0, placement

    digest = "a" if IS_CONTROL else "b"
    stripe = rpc.parse_fields(placement)[1][0].replace(b"a" * 16, digest.encode() * 16)
    results = {
        method: call_coordinator("machine-01", method, rpc.encode_fields({1: stripe}))
        for method in ("PlaceStripeRequest", "RecordStripeRequest")
    }
    for code, response in results.values():
        assert code == 0 or (b"placed with other content" in response and not IS_CONTROL), response
    accepted = [method for method, (code, _) in results.items() if code == 0]
    return bool(accepted) and not IS_CONTROL, f"with {digest=}, {accepted=}"


run_reproducer(check_promise)
