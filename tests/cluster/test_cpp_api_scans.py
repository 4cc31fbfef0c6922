"""Programs that scan through the installed C++ API."""

import random

import pytest

from harness import get_program_path, run_program
from harness.compilation import compile_program
from harness.modes import IS_CONTROL
from harness.vcf_text import define_key, write_vcf

pytestmark = pytest.mark.timeout(900)


# Prints the sequence number and the spans of each block.
SPAN_SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <iostream>
    using namespace fidelis;

    Status print_spans() {
      auto session =
          FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
      const RegionSet::RangesByContig ranges{{"chr1", {{150, 160}}}, {"chr2", {{150, 160}}}};
      auto scan = FIDELIS_TRY(ScanClient(session).open_scan({.regions = RegionSet(ranges)}));
      return scan->consume_blocks([&](RowBlock block) {
        std::cout << block.sequence_number << ' ';
        for (auto length : block.batches[0].sites->reference_lengths) std::cout << length << ' ';
        return Status();
      });
    }

    int main() { return print_spans() ? 0 : 1; }
"""


def test_withdrawn_span_is_hidden(directory, cluster):
    """Regression test for S15. Until the erasure, the C++ API returns the blocks that only a
    withdrawn sample extends.

    The remaining blocks must have consecutive sequence numbers. The control waits for the erasure.
    """
    records = [
        "chr1 100 . A <*> . . . GT:LEN 0/0:900 0/0:20",
        "chr2 100 . A <*> . . . GT:LEN 0/0:900 0/0:70",
    ]
    keys = [define_key("FORMAT", "LEN", 1, "Integer")]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["withdrawn", "kept"], records, keys))
    if not IS_CONTROL:
        cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "--yes", "withdrawn")
    if IS_CONTROL:
        cluster.wait_for_chunks()
    program_path = compile_program(directory, SPAN_SOURCE_TEXT)
    numbers = run_program(program_path, env=cluster.environment).stdout.split()
    assert numbers == ["0", "70"], f"the sequence numbers and spans are {numbers}"


CALLBACK_SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <iostream>
    using namespace fidelis;

    Status run_lookups(bool is_control) {
      auto session =
          FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
      ScanClient client(session, {.thread_pool = std::make_shared<ThreadPool>(2)});
      auto scan = FIDELIS_TRY(client.open_scan({}));
      const auto run_lookup = [&]() -> Status {
        auto lookup = FIDELIS_TRY(client.open_scan({.field_names = std::vector<std::string>()}));
        return lookup->consume_blocks([](RowBlock) { return Status(); });
      };
      return scan->run_scan<int>(
          [&](RowBlock&) -> Result<int> {
            if (!is_control) FIDELIS_TRY(run_lookup());
            return 0;
          },
          [&](int) { return is_control ? run_lookup() : Status(); });
    }

    int main(int argument_count, char**) {
      const Status status = run_lookups(argument_count > 1);
      std::cout << (status ? "the scan finished" : status.get_error().message);
    }
"""


def test_lookup_in_callback_returns(directory, cluster):
    """Regression test for H36. A ScanClient opens scans "from any thread", and a lookup does not
    wait for a scan.

    A lookup inside the `process` callback of another scan of the same client never returns once
    every worker thread is in such a callback. The control makes the lookups in the `consume`
    callback.
    """
    timeout_seconds = 45
    path = directory / "a.bcf"
    generator = get_program_path("fidelis-generate")
    run_program(generator, "--samples=500", "--sites=10000", "--threads=2", "-l1", "-o", path)
    cluster.ingest_batch("a", path, "--threads=2")
    command = [
        compile_program(directory, CALLBACK_SOURCE_TEXT),
        *(["control"] if IS_CONTROL else []),
    ]
    result = run_program(*command, env=cluster.environment, timeout=timeout_seconds)
    assert result.stdout == "the scan finished"


# Prints the INFO keys that the first batch's sites have.
STRUCTURAL_SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <iostream>
    using namespace fidelis;

    Status print_keys() {
      auto session =
          FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
      auto scan = FIDELIS_TRY(ScanClient(session).open_scan({.site_columns = kSiteStructuralInfo}));
      const auto key_names = scan->get_snapshot().batches[0].list_key_names();
      return scan->consume_blocks([&](RowBlock block) {
        for (size_t index = 0; index < key_names.size(); ++index) {
          if (block.batches[0].sites->find_info(0, index)) std::cout << key_names[index] << ' ';
        }
        return Status();
      });
    }

    int main() { return print_keys() ? 0 : 1; }
"""


@pytest.mark.shares_cluster
def test_structural_info_is_selected(directory, cluster):
    """Regression test for W37. kSiteStructuralInfo selects "the INFO keys END, SVLEN and SVTYPE".

    In a scan of several batches, of which one defines INFO/CHR2, find_info() returns nothing for
    SVTYPE and SVLEN. The control leaves the definition of CHR2 out.
    """
    types = {"END": "Integer", "SVLEN": "Integer", "SVTYPE": "String"}
    keys = [define_key("INFO", name, 1, type_name) for name, type_name in types.items()]
    if not IS_CONTROL:
        keys.append(define_key("INFO", "CHR2", 1, "String"))
    records = ["chr1 300 . A <DEL> . . END=400;SVLEN=-100;SVTYPE=DEL GT 0/1"]
    for name in ("a", "b"):
        cluster.ingest_batch(name, write_vcf(directory / f"{name}.vcf", [name], records, keys))
    program_path = compile_program(directory, STRUCTURAL_SOURCE_TEXT)
    names = run_program(program_path, env=cluster.environment).stdout.split()
    assert names == list(types), f"find_info() found {names}, expected {list(types)}"


# Prints, for each site, INFO/AC minus the ALT alleles of the returned samples.
COUNTS_SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <algorithm>
    #include <iostream>
    using namespace fidelis;

    Status print_differences() {
      auto session =
          FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
      ScanClient client(session);
      auto scan = FIDELIS_TRY(client.open_scan(
          {.field_names = std::vector<std::string>{"GT"}, .returns_alternate_counts = true}));
      const auto key_names = scan->get_snapshot().batches[0].list_key_names();
      const int32_t key_index = std::ranges::find(key_names, "AC") - key_names.begin();
      return scan->consume_blocks([&](RowBlock block) {
        const BatchRows& rows = block.batches[0];
        for (const uint32_t site_index : rows.site_indexes) {
          const auto value = rows.sites->find_info(site_index, key_index);
          if (!value || value->data.empty()) continue;
          int count = value->data[0];
          for (uint32_t index = 0; index < rows.cells.sample_count; ++index)
            count -= rows.cells.columns[0].rows[site_index][index];
          std::cout << count;
        }
        return Status();
      });
    }

    int main() {
      const Status status = print_differences();
      if (!status) std::cerr << status.get_error().message;
      return status ? 0 : 1;
    }
"""


def test_allele_counts_are_recomputed(directory, cluster):
    """Regression test for W7. After a withdrawal, a batch returns AC, AN and AF recomputed from the
    remaining samples.

    The installed C++ API returns the stored counts until the erasure, so a reader's program
    subtracts the remaining samples and obtains the withdrawn sample's genotypes. Maintenance is
    paused only to hold the interval before the erasure open. The control waits for the erasure.
    """
    program_path = compile_program(directory, COUNTS_SOURCE_TEXT)
    rng = random.Random(1)
    rows = [rng.choices(range(3), k=4) for _ in range(30)]
    records = [
        f"chr1 {100 + index} . A G . . AC={sum(row)};AN=8 GT "
        + " ".join(("0/0", "0/1", "1/1")[count] for count in row)
        for index, row in enumerate(rows)
    ]
    keys = [define_key("INFO", "AC", "A", "Integer"), define_key("INFO", "AN", 1, "Integer")]
    path = write_vcf(directory / "a.vcf", ["S0", "S1", "S2", "S3"], records, keys)
    cluster.ingest_batch("a", path, wait=True)
    cluster.run_command(
        "user", "add", "ada", "--role=reader", "--output-directory", directory / "ada"
    )
    if not IS_CONTROL:
        cluster.run_command("admin", "pause-maintenance")
    cluster.run_command("withdraw", "S0", "--yes")
    if IS_CONTROL:
        cluster.wait_for_chunks()
    output = run_program(program_path, env={"FIDELIS_CONFIG": directory / "ada/client.toml"})
    genotypes = "".join(str(row[0]) for row in rows)
    assert not output.stdout.strip("0"), (
        f"AC minus the remaining samples is {output.stdout}; the withdrawn sample has {genotypes}"
    )


SOURCE = """
#include <fidelis/fidelis.h>
#include <iostream>
using namespace fidelis;

Status print_codes() {
  auto session = FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
  ScanClient client(session, {.thread_pool = std::make_shared<ThreadPool>(2)});
  auto scan = FIDELIS_TRY(client.open_scan({}));
  return scan->consume_blocks([](RowBlock block) {
    for (int code : std::span(block.batches[0].cells.columns[0].rows[0], 4)) {
      std::cout << code << ' ';
    }
    return Status();
  });
}

int main() { return print_codes() ? 0 : 1; }
"""


@pytest.mark.shares_cluster
def test_first_allele_keeps_its_phase(directory, cluster):
    """Regression test for W55. For a VCF 4.4 batch, the C++ API returns the BCF codes of `0|1` for
    `/0|1`, and the reverse.

    The expected codes are those of `view -Ou`. The control has `0/1` and `|0/1`.
    """
    record = "chr1 100 . A G . . . GT " + ("0/1 |0/1" if IS_CONTROL else "0|1 /0|1")
    path = write_vcf(directory / "a.vcf", ["a", "b"], [record])
    path.write_text(path.read_text().replace("VCFv4.2", "VCFv4.4"))
    cluster.ingest_batch("a", path)
    expected = list(cluster.run_command("view", "-Ou", text=False).stdout[-4:])
    output = run_program(compile_program(directory, SOURCE), env=cluster.environment).stdout
    codes = [int(code) for code in output.split()]
    assert codes == expected, f"the API returns the codes {codes}, and BCF has {expected}"


THREAD_SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <future>
    #include <iostream>
    using namespace fidelis;

    Status run_lookups(bool is_control) {
      auto session =
          FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
      ScanClient client(session, {.thread_pool = std::make_shared<ThreadPool>(2)});
      auto scan = FIDELIS_TRY(client.open_scan({}));
      const auto run_lookup = [&]() -> Status {
        auto lookup = FIDELIS_TRY(client.open_scan({.field_names = std::vector<std::string>()}));
        return lookup->consume_blocks([](RowBlock) { return Status(); });
      };
      return scan->run_scan<int>(
          [&](RowBlock&) -> Result<int> {
            const auto policy = is_control ? std::launch::deferred : std::launch::async;
            FIDELIS_TRY(std::async(policy, run_lookup).get());
            return 0;
          },
          [&](int) { return Status(); });
    }

    int main(int argument_count, char**) {
      const Status status = run_lookups(argument_count > 1);
      std::cout << (status ? "the scan finished" : status.get_error().message);
    }
"""


def test_lookup_on_helper_thread_returns(directory, cluster):
    """Regression test for H67. A ScanClient opens scans "from any thread", and a lookup does not
    wait for a scan.

    A lookup on a helper thread never returns while every worker's `process` callback waits for one.
    The control makes the lookups on the callbacks' own threads.
    """
    timeout_seconds = 45
    path = directory / "a.bcf"
    generator = get_program_path("fidelis-generate")
    run_program(generator, "--samples=500", "--sites=10000", "--threads=2", "-l1", "-o", path)
    cluster.ingest_batch("a", path, "--threads=2")
    command = [compile_program(directory, THREAD_SOURCE_TEXT), *(["control"] if IS_CONTROL else [])]
    result = run_program(*command, env=cluster.environment, timeout=timeout_seconds)
    assert result.stdout == "the scan finished"


NESTED_SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <atomic>
    #include <future>
    #include <iostream>
    using namespace fidelis;

    Status run_lookups(bool is_control) {
      auto session =
          FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
      ScanClient client(session, {.thread_pool = std::make_shared<ThreadPool>(2)});
      auto scan = FIDELIS_TRY(client.open_scan({}));
      const auto run_lookup = [&]() -> Status {
        auto lookup = FIDELIS_TRY(client.open_scan({.field_names = std::vector<std::string>()}));
        return lookup->consume_blocks([](RowBlock) { return Status(); });
      };
      const auto wait_for_lookup = [&](RowBlock&) -> Result<int> {
        const auto policy = is_control ? std::launch::deferred : std::launch::async;
        std::this_thread::sleep_for(std::chrono::milliseconds(200));
        FIDELIS_TRY(std::async(policy, run_lookup).get());
        return 0;
      };
      const auto discard_result = [](int) { return Status(); };
      std::atomic<int> block_count = 0;
      return scan->run_scan<int>(
          [&](RowBlock&) -> Result<int> {
            const int block_index = block_count++;
            if (block_index >= 2) return 0;
            // The first inner scan then occupies the nested pool.
            std::this_thread::sleep_for(std::chrono::milliseconds(500 * block_index));
            auto inner_scan = FIDELIS_TRY(client.open_scan({}));
            FIDELIS_TRY(inner_scan->run_scan<int>(wait_for_lookup, discard_result));
            return 0;
          },
          discard_result);
    }

    int main(int argument_count, char**) {
      const Status status = run_lookups(argument_count > 1);
      std::cout << (status ? "the scan finished" : status.get_error().message);
    }
"""


def test_nested_scan_with_helper_lookup_returns(directory, cluster):
    """Regression test for H94. A ScanClient opens scans "from any thread", and a lookup does not
    wait for a scan.

    A `process` callback runs a second scan, whose `process` waits for a lookup on a helper thread.
    A worker that runs the second callback itself counts as blocked twice, so its pool never counts
    as stalled. The control makes the lookups on the callbacks' own threads.
    """
    timeout_seconds = 30
    path = directory / "a.bcf"
    generator = get_program_path("fidelis-generate")
    run_program(generator, "--samples=500", "--sites=10000", "--threads=2", "-l1", "-o", path)
    cluster.ingest_batch("a", path, "--threads=2")
    command = [compile_program(directory, NESTED_SOURCE_TEXT), *(["control"] if IS_CONTROL else [])]
    result = run_program(*command, env=cluster.environment, timeout=timeout_seconds)
    assert result.stdout == "the scan finished"


CALLS_SOURCE_TEXT = """
    #include <fidelis/fidelis.h>
    #include <atomic>
    #include <future>
    #include <iostream>
    using namespace fidelis;

    Result<int> count_calls(std::launch policy, unsigned thread_count) {
      auto session =
          FIDELIS_TRY(Session::create_session(FIDELIS_TRY(SessionConfig::load_file("")), 1));
      ScanClient client(session, {.thread_pool = std::make_shared<ThreadPool>(thread_count)});
      auto scan = FIDELIS_TRY(client.open_scan({}));
      std::atomic<int> call_count = 0;
      const auto list_calls = [&](uint32_t contig_index) {
        const std::string contig(scan->get_snapshot().contigs[contig_index].name);
        return client.list_calls({.regions = RegionSet(contig, {})}, {}, [&](const CarrierCall&) {
          ++call_count;
          return Status();
        });
      };
      FIDELIS_TRY(scan->run_scan<int>(
          [&](RowBlock& block) -> Result<int> {
            FIDELIS_TRY(std::async(policy, list_calls, block.contig_index).get());
            return 0;
          },
          [](int) { return Status(); }));
      return call_count.load();
    }

    int main() {
      for (const std::launch policy : {std::launch::deferred, std::launch::async}) {
        for (const unsigned thread_count : {1, 2}) {
          const Result<int> count = count_calls(policy, thread_count);
          std::cout << (count ? std::to_string(*count) : count.get_error().message) << ' ';
        }
      }
    }
"""


def test_calls_in_callback_return(directory, cluster):
    """Regression test for H117. list_calls() never returns while every worker is in a `process`
    callback that calls it, directly or on a helper thread."""
    contigs = [f"contig{index}" for index in range(8)]
    records = [f"{contig} 100 . A C . . . GT 0/1 0/0" for contig in contigs]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["A", "B"], records, (), contigs))
    program_path = compile_program(directory, CALLS_SOURCE_TEXT)
    assert run_program(program_path, env=cluster.environment, timeout=120).stdout == "8 8 8 8 "


def test_alternate_counts_refuse_over_127_copies(directory, cluster):
    """Regression test for W215."""
    program_path = compile_program(directory, COUNTS_SOURCE_TEXT)
    for name, copy_count in (("a", 127), ("b", 128)):
        call = "/".join("1" * copy_count + "0" * (200 - copy_count))
        records = [f"chr1 100 . A G . . AC=1 GT {call}"]
        keys = [define_key("INFO", "AC", "A", "Integer")]
        cluster.ingest_batch(name, write_vcf(directory / f"{name}.vcf", [name], records, keys))
        result = run_program(program_path, env=cluster.environment, check=False)
        assert result.returncode == copy_count - 127, result.stderr
    assert 'batch "b" has a call with more ALT copies at chr1:100' in result.stderr


def test_alternate_counts_refuse_a_record_with_local_genotypes(directory, cluster):
    """Regression test for W191. Both batches define GT and LGT."""
    keys = [
        define_key("INFO", "AC", "A", "Integer"),
        define_key("FORMAT", "LGT", 1, "String"),
        define_key("FORMAT", "LAA", ".", "Integer"),
    ]
    records = ["chr1 100 . A G . . AC=1 GT:LGT:LAA 0/1:0/1:1"]
    cluster.ingest_batch("a", write_vcf(directory / "a.vcf", ["a"], records, keys))
    program_path = compile_program(directory, COUNTS_SOURCE_TEXT)
    assert run_program(program_path, env=cluster.environment).stdout == "0"
    records = ["chr1 100 . A G . . . LGT:LAA 0/1:1"]
    cluster.ingest_batch("b", write_vcf(directory / "b.vcf", ["b"], records, keys))
    result = run_program(program_path, env=cluster.environment, check=False)
    assert result.returncode == 1 and 'batch "b" has LGT instead at chr1:100' in result.stderr
