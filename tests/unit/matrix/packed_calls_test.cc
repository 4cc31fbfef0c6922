#include "matrix/packed_calls.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "matrix/matrix_row.h"

namespace fidelis {
namespace {

using Random = std::mt19937_64;
/// By sample, the alleles of its call; none if no allele is called.
using Calls = std::vector<std::vector<int32_t>>;

constexpr uint32_t kAlleleCount = 3;

class PackedCalls : public testing::Test {
 protected:
  void start_case(uint64_t seed) {
    random_.seed(seed);
    sample_count_ = 1 + (random_() % 200);
    tile_sample_count_ = 1 + (random_() % 150);
    storages_.clear();
    arena_.release_bytes();
  }

  FieldCells make_genotypes() {
    if (random_() % 20 == 0) return {};
    const FieldShape shape{ValueType::kInt8, static_cast<uint32_t>(1 + (random_() % 3))};
    uint8_t* const codes = arena_.allocate_bytes(sample_count_ * shape.get_cell_size());
    for (size_t sample = 0; sample < sample_count_; ++sample) {
      const size_t ploidy = random_() % 4 == 0 ? 1 + (random_() % 3) : 2;
      for (size_t index = 0; index < shape.value_count; ++index) {
        const auto allele = static_cast<int32_t>(random_() % (kAlleleCount + 2)) - 1;
        codes[(sample * shape.value_count) + index] =
            index < ploidy ? encode_allele(random_() % 4 == 0 ? allele : 0, random_() % 2 == 0)
                           : kEndOfVectorInt8;
      }
    }
    return {shape, codes};
  }

  /// Most rows of a case have the same tiles.
  PackedRow pack_tiles(const FieldCells& cells) {
    if (!cells.has_integers()) return {};
    const uint32_t step = random_() % 8 == 0 ? sample_count_ : tile_sample_count_;
    auto& [words, counts, listed_codes] = storages_.emplace_back();
    for (uint32_t first = 0; first < sample_count_; first += step) {
      const uint32_t count = std::min(step, sample_count_ - first);
      const size_t first_word = words.size();
      append_word_sample_counts(count, counts);
      words.resize(counts.size());
      const FieldCells tile{cells.shape, cells.get_cell(first).data.data()};
      pack_genotypes(tile.get_cells(count), count, kAlleleCount, 0,
                     {&words[first_word], 0, &listed_codes, first});
    }
    return {words, counts, listed_codes};
  }

  EvidenceCells make_evidence_cells() {
    const FieldCells genotypes = make_genotypes();
    if (!genotypes.has_integers() || random_() % 2 == 0) return {genotypes};
    Bytes failures(sample_count_);
    for (uint8_t& failure : failures) failure = random_() % 5 == 0 ? 1 : 0;
    return {mask_samples(genotypes, failures, arena_), {}, genotypes};
  }

  Derivation make_derivation() {
    const auto draw_offset = [&] { return static_cast<int64_t>(random_() % 3); };
    Derivation derivation{.rule = static_cast<DerivationRule>(random_() % 3),
                          .length = draw_offset()};
    derivation.evidence.resize(1 + (random_() % (random_() % 10 == 0 ? 20 : 3)));
    for (Evidence& evidence : derivation.evidence) {
      evidence = {.start = draw_offset() / 2,
                  .end = draw_offset(),
                  .overlapping_alleles = {random_() & ~uint64_t{1}}};
    }
    if (derivation.rule == DerivationRule::kOtherRecords)
      derivation.record_count = derivation.evidence.size();
    Bytes ploidies(sample_count_, 2);
    if (random_() % 2 == 0) std::ranges::generate(ploidies, [&] { return random_() % 4; });
    derivation.reference_calls = std::make_shared<ReferenceCalls>(ploidies);
    return derivation;
  }

  Random random_;
  uint32_t sample_count_ = 0;
  uint32_t tile_sample_count_ = 0;
  std::deque<PackedRowStorage> storages_;
  ScratchArena arena_;
};

Calls list_calls(const PackedRow& row) {
  Calls calls;
  for (size_t index = 0; index < row.words.size(); ++index) {
    const GenotypeWord& word = row.words[index];
    for (uint32_t bit = 0; bit < row.word_sample_counts[index]; ++bit) {
      const auto get_bit = [=](uint64_t bits) { return static_cast<int32_t>(bits >> bit & 1); };
      std::vector<int32_t>& call = calls.emplace_back();
      if (get_bit(word.get_called()) != 0) call.push_back(get_bit(word.first_alternates));
      if (get_bit(word.diploid) != 0) call.push_back(get_bit(word.last_alternates));
    }
  }
  EXPECT_TRUE(std::ranges::is_sorted(row.listed_codes, {}, &ListedCode::sample_index));
  for (const ListedCode& value : row.listed_codes)
    calls[value.sample_index].push_back(decode_allele(value.code));
  for (std::vector<int32_t>& call : calls) {
    std::erase(call, decode_allele(kEndOfVectorInt32));
    if (std::ranges::count(call, -1) == std::ssize(call)) call.clear();
  }
  return calls;
}

TEST_F(PackedCalls, DerivesTheCallsOfTheCells) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    start_case(seed);
    const Derivation derivation = make_derivation();
    std::vector<EvidenceCells> cells;
    std::vector<PackedEvidence> evidence;
    while (cells.size() < derivation.evidence.size()) {
      const EvidenceCells& record = cells.emplace_back(make_evidence_cells());
      evidence.push_back({pack_tiles(record.genotypes), pack_tiles(record.unmasked_genotypes)});
    }
    std::vector<DerivedCall> calls(sample_count_);
    derive_calls(derivation, cells, {}, 0, calls);
    Calls expected;
    for (const auto [ploidy, called_count] : calls)
      expected.emplace_back(called_count, 0).resize(called_count == 0 ? 0 : ploidy, -1);
    PackedRowStorage storage;
    const auto [row, tally] = derive_packed_calls(derivation, evidence, sample_count_, storage);
    ASSERT_EQ(list_calls(row), expected) << "seed=" << seed;
    ASSERT_EQ(tally, tally_calls(calls)) << "seed=" << seed;
  }
}

TEST_F(PackedCalls, SplitsAsTheCells) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    start_case(seed);
    const FieldCells cells = make_genotypes();
    const auto allele_index = static_cast<int32_t>(1 + (seed % 2));
    Calls expected = list_calls(pack_tiles(cells));
    for (std::vector<int32_t>& call : expected) {
      for (int32_t& allele : call)
        allele = allele < 0 || allele == kAlleleCount ? -1 : int32_t{allele == allele_index};
      if (std::ranges::count(call, -1) == std::ssize(call)) call.clear();
    }
    PackedRowStorage storage;
    const PackedRow row = split_packed_calls(
        pack_tiles(cells), make_split_allele_map(kAlleleCount, allele_index), storage);
    ASSERT_EQ(list_calls(row), expected) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace fidelis
