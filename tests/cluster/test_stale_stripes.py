"""Recoveries beside a killed part writer's chunks, which have the names of the batch's own."""

import contextlib
import re
import shutil

import pytest

from harness.stale_store import list_holders, restore_stale_store


@pytest.fixture
def restore_store(tmp_path):
    with contextlib.ExitStack() as stack:
        yield lambda name, **options: stack.enter_context(
            restore_stale_store(tmp_path, name, **options)
        )


def find_own_content(store, message):
    """Returns the content that an operator would choose from a recovery's `message`."""
    (content,) = (
        content
        for content, machines in re.findall(r"content=(\w+) [^[]*\[([^]]*)\]", message)
        if set(machines.split(", ")) != list_holders(store.stale_paths)
    )
    return content


def test_finished_erasure_is_restored_beside_stale_parity(restore_store):
    store = restore_store("stale_tile_and_parity")
    store.commit_and_erase("D")
    store.delete_catalog()
    parity_paths = store.list_own_chunks("[345]-primary-[1-9]*")
    assert len(parity_paths) == 3

    store.start_without_holders(parity_paths)
    assert "batch_count=1" in store.recover_catalog()
    store.start_cluster()
    store.wait_for_chunks()
    assert store.list_calls("C") == ["1/0"] * 8
    assert store.get_status()["erasure"]["has_erased_cells"]


def test_stale_content_does_not_replace_an_absent_stripe(restore_store):
    store = restore_store("three_stale_chunks")
    store.start_without_holders(store.stale_paths)
    store.wait_for_chunks()
    store.delete_catalog()
    absent_files = {path: path.read_bytes() for path in store.list_own_chunks("*")}
    for path in absent_files:
        path.unlink()

    store.start_cluster("--no-wait")
    assert "batch_count=0" in store.recover_catalog("--allow-incomplete")
    output = store.recover_catalog()
    assert 'batch "week" cannot be restored' in output
    assert "nothing was changed" in output

    store.stop_cluster()
    for path, content in absent_files.items():
        path.write_bytes(content)
    store.start_cluster()
    assert "batch_count=1" in store.recover_catalog()
    store.wait_for_chunks()
    assert store.list_calls("A") == ["0/1", "1/1"]


def test_chosen_content_restores_an_omitted_batch(restore_store):
    store = restore_store("stale_tiles", stored_format=3)
    store.start_cluster("--no-wait")
    content = find_own_content(store, store.recover_catalog(check=False))
    assert "batch_count=0" in store.recover_catalog("--allow-incomplete")
    with pytest.raises(RuntimeError, match="expected the 16 hexadecimal digits"):
        store.recover_catalog("--choose-content", content[:8])
    with pytest.raises(RuntimeError, match=f"cannot be restored.*content={content}"):
        store.recover_catalog("--choose-content", "0" * 16)

    assert "batch_count=1" in store.recover_catalog("--choose-content", content)
    store.wait_for_chunks()
    assert store.list_calls("C") == ["1/0"] * 8
    assert store.run_command("samples").stdout.split() == ["A", "B", "C"]
    assert "nothing was changed" in store.recover_catalog("--choose-content", content)


def test_stale_content_does_not_replace_an_unreadable_erasure(restore_store):
    store = restore_store("three_stale_chunks", stored_format=3)
    for path in store.list_own_chunks("[0-3]-*"):
        path.unlink()
    store.start_cluster("--no-wait")
    with pytest.raises(RuntimeError, match="erased_sample_count=1 is_readable=false"):
        store.recover_catalog()


def test_complete_stale_stripe_needs_a_choice_without_the_origin_event(restore_store):
    store = restore_store("three_stale_chunks", stored_format=3)
    for path in store.list_own_chunks("*"):
        path.unlink()
    # Chunks on 4 machines count as a completely written stripe.
    directories = set(store.directory.glob("machines/*/chunks/*/"))
    stale_path = store.stale_paths[0]
    shutil.copy(stale_path, min(directories - {path.parent for path in store.stale_paths}))
    store.start_cluster("--no-wait")
    with pytest.raises(RuntimeError, match="--choose-content"):
        store.recover_catalog()
