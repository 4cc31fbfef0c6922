"""The inventory's column `rack`."""

import os
import tomllib
from collections import Counter

import pytest

from harness.commands import get_program_path, run_program

HEADER = "name,address,rack,directory\n"


def configure_cluster(directory, text, encoding="utf-8", **options):
    (directory / "hosts").write_text(text, encoding=encoding)
    arguments = (directory / "hosts", "--output-directory", directory / "site", "--coordinators=14")
    return run_program(get_program_path(), "cluster", "configure", *arguments, **options)


def format_hosts(host_count, hosts_per_rack):
    return "".join(f"h{i},h{i}.invalid,Rack {i // hosts_per_rack},/a\n" for i in range(host_count))


def read_configs(directory, name):
    return [tomllib.loads(path.read_text()) for path in directory.glob(f"site/config/*/{name}")]


def list_voters(configs):
    voter_addresses = configs[0]["etcd"]["initial_voters"]
    return [config for config in configs if config["etcd"]["supervisor_address"] in voter_addresses]


def test_coordinators_are_spread_over_racks(tmp_path):
    configure_cluster(tmp_path, HEADER + format_hosts(28, 4))
    configs = read_configs(tmp_path, "coordinator.toml")
    assert list(Counter(config["rack"] for config in configs).values()) == [2] * 7
    assert len({config["rack"] for config in list_voters(configs)}) == 7
    racks = {config["machine"]: config["rack"] for config in read_configs(tmp_path, "node-0.toml")}
    assert racks == {f"h{index}": f"Rack {index // 4}" for index in range(28)}


def test_labels_keep_initial_voters_and_add_standbys(tmp_path):
    configure_cluster(tmp_path, "".join(f"h{index} h{index}.invalid /a\n" for index in range(28)))
    for _ in range(2):
        configure_cluster(tmp_path, HEADER + format_hosts(28, 4))
        configs = read_configs(tmp_path, "coordinator.toml")
        assert {config["machine"] for config in list_voters(configs)} == {f"h{i}" for i in range(7)}
        counts = Counter(config["rack"] for config in configs)
        assert sorted(counts.values()) == [2, 2, 2, 2, 4, 4, 4]
    process = configure_cluster(tmp_path, "new new.invalid /a\n", check=False)
    assert "name=new has no rack" in process.stderr


def test_labels_spread_the_coordinators_that_clients_call_first(tmp_path):
    unlabelled_hosts = "".join(f"h{index} h{index}.invalid /a\n" for index in range(49))
    assert "client.toml" not in configure_cluster(tmp_path, unlabelled_hosts).stderr
    for is_changed in (True, False):
        process = configure_cluster(tmp_path, HEADER + format_hosts(49, 7))
        assert ("to each user's client.toml" in process.stderr) == is_changed
        config = tomllib.loads((tmp_path / "site/client.toml").read_text())
        assert config["coordinators"] == [f"h{index}.invalid:7400" for index in range(0, 49, 7)]
        assert sorted(config["coordinators"] + config["standby_coordinators"]) == sorted(
            server["advertise_address"] for server in read_configs(tmp_path, "coordinator.toml")
        )


@pytest.mark.parametrize(
    ("header", "line", "expected_message"),
    [
        ("name,address,rak,directory\n", "", 'unknown column "rak"'),
        (HEADER, "new,new.invalid,,/a\n", "hosts:9: name=new has no rack"),
        (HEADER, "new,new.invalid,#N/A,/a\n", "name=new has no rack"),
        (HEADER, "new,new.invalid,Rack #9,/a\n", "contains #"),
        (HEADER, "new,new.invalid,rack1,/a\n", "differ only in case or spaces"),
        (HEADER, "new,new.invalid,Rack\u00a01,/a\n", "differ only in case or spaces"),
        (HEADER, "new,new.invalid,Rack-01,/a\n", "leading zeros"),
        (HEADER, "new,new.invalid,Rack - 1,/a\n", "separators"),
        (HEADER, "new,new.invalid,Rack/1,/a\n", "separators"),
        (HEADER, "new,new.invalid,NA,/a\n", "name=new has no rack"),
        (HEADER, "new,new.invalid,-,/a\n", "name=new has no rack"),
        (HEADER, "h0,h0.invalid,Rack 1,/b\n", 'name=h0 is in rack="Rack 0" and rack="Rack 1"'),
    ],
)
def test_ambiguous_rack_is_refused(tmp_path, header, line, expected_message):
    """Regression test for L80."""
    process = configure_cluster(tmp_path, header + format_hosts(7, 1) + line, check=False)
    assert process.returncode != 0 and expected_message in process.stderr
    assert not list(tmp_path.glob("site/*"))


def test_label_is_compared_with_those_of_omitted_hosts(tmp_path):
    """Regression test for L80."""
    configure_cluster(tmp_path, HEADER + format_hosts(7, 1))
    process = configure_cluster(tmp_path, HEADER + "new,new.invalid,RACK 1,/a\n", check=False)
    assert process.returncode != 0 and "name=h1 is not in the inventory" in process.stderr
    # All of a rack's hosts may change their spelling together.
    new_hosts = "new,new.invalid,RACK 1,/a\nh1,h1.invalid,RACK 1,/a\n"
    other_racks = "a,a.invalid,1.1,/a\nb,b.invalid,1.10,/a\nc,c.invalid,11,/a\n"
    configure_cluster(tmp_path, HEADER + new_hosts + other_racks)
    assert len({config["rack"] for config in read_configs(tmp_path, "node-0.toml")}) == 10


def test_whole_number_is_one_label_with_and_without_decimals(tmp_path):
    """Regression test for L80."""
    new_hosts = "a,a.invalid,12,/a\nb,b.invalid,12.0,/a\n"
    process = configure_cluster(tmp_path, HEADER + format_hosts(7, 1) + new_hosts, check=False)
    assert process.returncode != 0 and "differ only in" in process.stderr


@pytest.mark.parametrize(
    "cells", ["Gen\u00e8ve,/a", "Rack 1,/donn\u00e9es", "Rack 1 # new,/donn\u00e9es"]
)
def test_cell_that_is_not_utf_8_is_refused(tmp_path, cells):
    """Regression test for H143."""
    text = f"{HEADER}{format_hosts(7, 1)}new,new.invalid,{cells}\n"
    process = configure_cluster(tmp_path, text, "cp1252", check=False)
    assert process.returncode != 0 and "UTF-8" in process.stderr
    assert not list(tmp_path.glob("site/*"))
    configure_cluster(tmp_path, text)


def test_state_directory_that_is_not_utf_8_is_refused(tmp_path):
    """Regression test for H143."""
    (tmp_path / "hosts").write_text(HEADER + format_hosts(7, 1))
    arguments = ("cluster", "configure", tmp_path / "hosts", f"--output-directory={tmp_path}/site")
    option = os.fsdecode(b"--state-directory=/Gen\xe8ve")
    process = run_program(get_program_path(), *arguments, option, check=False)
    assert process.returncode != 0 and "is not UTF-8" in process.stderr
