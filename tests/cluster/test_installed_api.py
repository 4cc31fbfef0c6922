"""Programs outside the checkout, built against the installed C++ API."""

import re
import shutil

import pytest

from harness import REPOSITORY_DIRECTORY, get_program_path, run_program
from harness.literal_batches import COMMON_KEYS, write_literal_batch

BUILD_DIRECTORY = get_program_path().parents[1]
KEYS = [*COMMON_KEYS, "INFO AN 1 Integer", "FORMAT DP 1 Integer"]
RECORDS_BY_BATCH = {
    "first": [
        "chr17:43000000 A C,GT PASS AN=4 GT:DP 0/1:10 1/2:300",
        "chr17:43000005 C T LowQual . GT:DP 0/1:. 0/0:70000",
        "chr17:43200001 G A . . GT 0/1 0/0",
    ],
    "second": [
        "chr17:43000002 T A . AN=400 GT:DP 0/1:1 0/1:2",
        "chr17:43000005 C T . . GT:DP 0/0:3 1/1:4",
    ],
}
EXPECTED_DEPTHS = """\
first 43000000 rs1 A C GT QUAL=2.5 PASS AN=4 DP=310
second 43000002  T A AN=400 DP=3
first 43000005  C T LowQual DP=70000
second 43000005  C T DP=7
first 43200001  G A DP=0
"""
# From docs/internals/scans.md of 0.1.0, unchanged.
RELEASED_EXAMPLE = """\
#include "client/scan/scan_client.h"
using namespace fidelis;

Result<uint64_t> count_rows() {
  auto session = FIDELIS_TRY(Session::create_session(
      FIDELIS_TRY(SessionConfig::load_file("client.toml")), choose_io_thread_count(get_cpu_count())));
  ScanClient client(session);
  auto scan = FIDELIS_TRY(client.open_scan({
      .regions = RegionSet("chr17", {42'999'999, 43'200'000}),  // zero-based, half-open
      .field_names = std::vector<std::string>{"GT", "DP"},
  }));
  uint64_t total = 0;
  FIDELIS_TRY(scan->run_scan<uint32_t>(
      [](RowBlock& block) -> Result<uint32_t> { return block.row_count; },  // on any worker
      [&](uint32_t row_count) -> Status {                                   // here, in row order
        total += row_count;
        return {};
      }));
  return total;
}
"""  # noqa: E501
# The other names of that page.
RELEASED_SETTINGS = """
#include <iostream>

Status use_settings() {
  retain_freed_memory();
  ScanClient client(FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")))),
                    ScanClientOptions{.thread_pool = std::make_shared<ThreadPool>(2),
                                      .manifest_cache_bytes = 0,
                                      .index_cache_bytes = 0,
                                      .site_cache_bytes = 0,
                                      .retry_timeout = 5s,
                                      .hedges_slow_reads = false});
  ScanRequest request{.sample_names = {"first-b"},
                      .field_names = std::vector<std::string>{"GT"},
                      .returns_alternate_counts = true,
                      .site_columns = kSiteAlleles,
                      .layout = Layout::kSampleMajor,
                      .is_ordered = false,
                      .memory_limit_bytes = 1 << 20};
  std::vector<RowBlock> blocks;
  {
    const auto scan = FIDELIS_TRY(client.open_scan(request));
    FIDELIS_TRY(scan->consume_blocks([&](RowBlock block) {
      blocks.push_back(std::move(block));
      return Status();
    }));
    const ScanStats& stats = scan->get_stats();
    std::cout << scan->get_snapshot().batches[0].sample_names[0] << ' ' << stats.row_count << '\\n';
  }
  int allele_count = 0;
  for (const RowBlock& block : blocks) {
    for (const uint8_t* row : block.batches[0].cells.columns[0].rows) allele_count += *row;
    if (!block.batches[0].sites->get_id(0).empty()) return Error{ErrorCode::kInternal, "read ID"};
  }
  std::cout << allele_count << '\\n';
  const auto scan = FIDELIS_TRY(client.open_scan(request));
  scan->cancel_scan();
  return scan->consume_blocks([](RowBlock) { return Status(); });
}

int main() {
  std::cout << *count_rows() << '\\n';
  return use_settings().has_code(ErrorCode::kCancelled) ? 0 : 1;
}
"""

pytestmark = pytest.mark.skipif(
    not (BUILD_DIRECTORY / "libfidelis.so").exists() and BUILD_DIRECTORY.name != "release",
    reason="sanitized builds have no shared library",
)


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    """The installed files, moved after their installation."""
    directory = tmp_path_factory.mktemp("api")
    options = ["--prefix", directory / "staged", "--component", "api"]
    run_program("cmake", "--install", BUILD_DIRECTORY, *options)
    return (directory / "staged").rename(directory / "prefix")


@pytest.fixture(scope="module")
def program_directory(prefix):
    source = shutil.copytree(REPOSITORY_DIRECTORY / "docs/examples/cpp", prefix.parent / "source")
    (source / "released.cc").write_text(RELEASED_EXAMPLE + RELEASED_SETTINGS)
    with (source / "CMakeLists.txt").open("a") as file:
        print("add_executable(released released.cc)", file=file)
        print("target_link_libraries(released fidelis_client)", file=file)
    options = [f"-DCMAKE_PREFIX_PATH={prefix}", "-DCMAKE_CXX_FLAGS=-Wall -Wextra -Werror"]
    directory = prefix.parent / "build"
    # Another compiler than the library's.
    run_program("cmake", "-GNinja", "-DCMAKE_CXX_COMPILER=g++", *options, source, "-B", directory)
    run_program("cmake", "--build", directory, timeout=None)
    return directory


@pytest.fixture(scope="module")
def store(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    path = tmp_path_factory.mktemp("input") / "batch.vcf"
    for name, records in RECORDS_BY_BATCH.items():
        text = write_literal_batch(path, [f"{name}-a", f"{name}-b"], records, KEYS).read_text()
        text = text.replace("ID=chr2", "ID=chr17").replace(".\tA\tC,GT\t.", "rs1\tA\tC,GT\t2.5")
        path.write_text(text)
        cluster.ingest_batch(name, path)
    return cluster


def test_example_prints_sites_and_cells(program_directory, store):
    program = program_directory / "print_depths"
    assert run_program(program, "chr17", env=store.environment).stdout == EXPECTED_DEPTHS
    result = run_program(program, "17", env=store.environment, check=False)
    assert result.returncode == 1 and "chr17" in result.stderr


def test_example_prints_counts_and_calls(program_directory, store):
    program = program_directory / "print_carriers"
    assert run_program(program, "chr17", 0.3, env=store.environment).stdout.splitlines() == [
        "43000000 A C AC=2 AN=8",
        "43000000 A GT AC=1 AN=8",
        "43000002 T A AC=2 AN=8",
        "43200001 G A AC=1 AN=8",
        "43000000 A C first-a 0/1 DP=10",
        "43000000 A C first-b 1/0 DP=300",
        "43000000 A GT first-b 0/1 DP=300",
        "43000002 T A second-a 0/1 DP=1",
        "43000002 T A second-b 0/1 DP=2",
        "43200001 G A first-a 0/1",
    ]
    result = run_program(program, "chr17", 2, env=store.environment, check=False)
    assert result.returncode == 1 and "max-af" in result.stderr


def test_counts_omit_a_withdrawn_sample_before_its_erasure(program_directory, cluster, tmp_path):
    for name in ("first", "second"):
        samples, records = [f"{name}-a", f"{name}-b"], ["7 A C . AN=4 GT:DP 0/1:10 1/1:5"]
        cluster.ingest_batch(name, write_literal_batch(tmp_path / "a.vcf", samples, records, KEYS))
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "second-b")
    result = run_program(program_directory / "print_depths", "chr1", env=cluster.environment)
    assert result.stdout == "first 7  A C AN=4 DP=15\nsecond 7  A C AN=2 DP=10\n"


def test_counts_before_an_erasure_follow_the_order_of_files(program_directory, cluster, tmp_path):
    """Regression test for H121."""
    calls_by_position = {100: "0/1", 300: "1", 200: "./."}
    for name in ("first", "second"):
        paths = [
            write_literal_batch(
                tmp_path / f"{position}.vcf",
                [f"{name}-a", f"{name}-b"],
                [f"{position} A C . AN=9 GT:DP {call}:10 1/1:5"],
                KEYS,
            )
            for position, call in calls_by_position.items()
        ]
        cluster.ingest_batch(name, *paths)
    cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "second-b")
    result = run_program(program_directory / "print_depths", "chr1", env=cluster.environment)
    assert re.findall(r"second (\d+) .* AN=(\d)", result.stdout) == [
        ("100", "2"),
        ("200", "0"),
        ("300", "1"),
    ]


def test_program_of_the_released_manual_runs(program_directory, store):
    result = run_program(program_directory / "released", env=store.environment, cwd=store.directory)
    assert result.stdout.splitlines() == ["3", "first-b 3", "2"]


def test_installed_files_need_only_the_standard_libraries(prefix):
    for header in (prefix / "include").rglob("*.h"):
        for name in re.findall(r'#include [<"](.*)[>"]', header.read_text()):
            assert re.fullmatch("[a-z_]+", name) or (prefix / "include" / name).exists(), header
    library = prefix / "lib/libfidelis.so"
    libraries = dict(re.findall(r"(\S+) => (\S+)", run_program("ldd", library).stdout))
    host_libraries = {name for name, path in libraries.items() if not path.startswith(str(prefix))}
    assert host_libraries <= {"libc.so.6", "libm.so.6"}
    symbols = run_program("nm", "--dynamic", "--defined-only", "--demangle", library).stdout
    names = [line.split(maxsplit=2)[2] for line in symbols.splitlines()]
    assert all(re.match("fidelis::(api::|abort_on_failed_check)", name) for name in names)
