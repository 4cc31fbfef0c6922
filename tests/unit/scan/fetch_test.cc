#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "base/byte_io.h"
#include "executor/cost_model.h"
#include "executor/hedge_policy.h"
#include "executor/parity_decode.h"
#include "executor/range_read.h"
#include "executor/tuning.h"
#include "tests/support/parity.h"

namespace fidelis {
namespace {

Buffer make_random_bytes(size_t size_bytes) {
  std::mt19937 random(size_bytes);
  Buffer bytes = Buffer::allocate(size_bytes);
  for (uint8_t& byte : bytes) byte = random();
  return bytes;
}

bool holds_range(const ChunkFragments& fragments, const Buffer& chunk, ByteRange range) {
  const uint8_t* bytes = fragments.find_range(range);
  return bytes != nullptr && std::equal(bytes, bytes + range.size, chunk.data() + range.offset);
}

Reply<proto::ReadChunksResponse> serve_part(const RequestPart& part, const Buffer& pages) {
  std::vector<Buffer> pieces;
  uint32_t edge_checksum = 0;
  for (const PageRun& run : part.runs) {
    // A node's cache may hold a run in several buffers.
    const Buffer all =
        pages.get_slice(run.pages.first_page * kPageBytes, run.pages.page_count * kPageBytes);
    std::vector buffers = {all.get_slice(0, kPageBytes)};
    if (all.size() > kPageBytes)
      buffers.push_back(all.get_slice(kPageBytes, all.size() - kPageBytes));
    EXPECT_TRUE(
        run.get_trimmed_run().append_wire_form(part.chunk, buffers, pieces, edge_checksum).is_ok());
  }
  Bytes attachment;
  for (const Buffer& piece : pieces) append_bytes(attachment, piece.get_span());
  Reply<proto::ReadChunksResponse> reply{.attachment = Buffer::copy_from(attachment)};
  reply.message.add_outcomes()->set_edge_checksum(edge_checksum);
  return reply;
}

constexpr uint64_t kRequestPageCount = 256;

std::vector<RequestPart> plan_parts(const ChunkKey& key, std::span<const ByteRange> ranges) {
  return plan_requests(key, ChunkKind::kSite, coalesce_pages(ranges), {}, kRequestPageCount).parts;
}

TEST(PageRequest, AdjacentPagesAreOneRunAndALongRangeIsReassembled) {
  const ChunkKey key{.attempt_id = 7};
  const Buffer chunk = make_random_bytes(10'000'000);
  const Buffer pages = seal_pages(key, 0, chunk.get_span());
  const ByteRange ranges[] = {{10, 100}, {5000, 100}, {100'000, 9'000'000}};
  const std::vector<RequestPart> parts = plan_parts(key, ranges);
  EXPECT_EQ(parts.front().runs.front().pages, (PageRange{0, 2}));

  ChunkFragments fragments;
  for (const RequestPart& part : parts) {
    EXPECT_LE(part.page_count, kRequestPageCount);
    const PartResults results = extract_parts({{part}}, serve_part(part, pages)).take_value();
    for (const Fragment& fragment : *results.front())
      fragments.add_fragment(fragment.offset, fragment.bytes);
  }
  for (const ByteRange& range : ranges) EXPECT_TRUE(holds_range(fragments, chunk, range));
}

TEST(PageRequest, FlippedBitAndShortResponseAreCorruption) {
  const ByteRange range{0, 5000};
  const RequestPart part = plan_parts({}, {&range, 1}).front();
  auto reply = serve_part(part, seal_pages({}, 0, make_random_bytes(5000).get_span()));
  reply.attachment.data()[4500] ^= 1;
  EXPECT_TRUE(extract_parts({{part}}, reply)->front().has_code(ErrorCode::kCorruption));
  reply.attachment = reply.attachment.get_slice(0, kPageBytes);
  EXPECT_TRUE(extract_parts({{part}}, reply).has_code(ErrorCode::kCorruption));
}

class ConsecutiveReads : public testing::Test {
 protected:
  struct Read {
    std::vector<ByteRange> ranges;
    std::shared_ptr<RangeRead> range_read;
    std::vector<RequestPart> parts;
    std::optional<Result<ChunkFragments>> result;
  };

  Read& start_read(std::vector<ByteRange> ranges, uint32_t node_id = 1, EdgeTrim trim = {}) {
    const auto predecessor = reads_.empty() ? nullptr : reads_.back().range_read;
    Read& read = reads_.emplace_back(Read{std::move(ranges)});
    read.range_read = std::make_shared<RangeRead>(
        ChunkLocation{.node_id = node_id}, std::make_shared<NodeHealth>(),
        [&read](Result<ChunkFragments> result) { read.result = std::move(result); });
    read.parts = read.range_read->plan_parts(read.ranges, request_page_count_, predecessor, trim);
    return read;
  }

  void serve_read(const Read& read) const {
    for (const RequestPart& part : read.parts) {
      read.range_read->finish_part(extract_parts({{part}}, serve_part(part, pages_))->front());
    }
  }

  bool has_all_ranges(const Read& read) const {
    return read.result && *read.result && std::ranges::all_of(read.ranges, [&](ByteRange range) {
             return holds_range(**read.result, chunk_, range);
           });
  }

  const Buffer chunk_ = make_random_bytes(200'000);
  const Buffer pages_ = seal_pages({}, 0, chunk_.get_span());
  uint64_t request_page_count_ = kRequestPageCount;
  std::deque<Read> reads_;
};

TEST_F(ConsecutiveReads, SharedPagesAreRequestedOnceWhateverTheOrderOfTheResponses) {
  const Read& first = start_read({{0, 10'000}, {100'000, 9000}});
  const Read& second = start_read({{10'000, 10'000}, {100'000, 9000}});
  const Read& third = start_read({{19'000, 500}});
  EXPECT_EQ(second.parts.front().page_count, 2);
  EXPECT_TRUE(third.parts.empty());
  serve_read(second);
  EXPECT_FALSE(second.result);
  serve_read(first);

  const Read& fourth = start_read({{19'500, 10'000}});
  EXPECT_EQ(fourth.parts.front().runs.front().pages, (PageRange{5, 3}));
  serve_read(fourth);
  for (const Read& read : reads_) EXPECT_TRUE(has_all_ranges(read));
}

TEST_F(ConsecutiveReads, TrimmedReadsDeliverTheirRangesWhateverTheirPredecessorTrimmed) {
  std::mt19937 random(1);
  for (int index = 0; index < 2000; ++index) {
    const auto draw_size = [&] {
      return random() % 4 == 0 ? kPagePayloadBytes : 1 + (random() % 9000);
    };
    std::vector<ByteRange> ranges = {{draw_size(), draw_size()}};
    while (random() % 2 == 0 && ranges.size() < 8)
      ranges.push_back({ranges.back().get_end() + draw_size(), draw_size()});
    request_page_count_ = 1 + (random() % 8);
    const Read& read = start_read(ranges, 1, {random() % 2 == 0, random() % 2 == 0});
    serve_read(read);
    if (read.parts.empty()) read.range_read->finish_part(std::vector<Fragment>());
    ASSERT_TRUE(has_all_ranges(read)) << "index=" << index;
  }
}

TEST_F(ConsecutiveReads, TrimmedReadSendsOnlyItsBytesAndVerifiesEachOfThem) {
  const RequestPart part = start_read({{4000, 5000}}, 1, {true, true}).parts.front();
  ASSERT_EQ(part.get_wire_size(), 5004);
  for (const size_t offset : {0, 2000, 5003}) {
    const auto reply = serve_part(part, pages_);
    reply.attachment.data()[offset] ^= 1;
    EXPECT_TRUE(extract_parts({{part}}, reply)->front().has_code(ErrorCode::kCorruption));
  }
  for (const size_t offset : {4001, 8200}) {
    const Buffer pages = Buffer::copy_from(pages_.get_span().first(3 * kPageBytes));
    pages.data()[offset] ^= 1;
    std::vector<Buffer> output;
    uint32_t edge_checksum = 0;
    EXPECT_TRUE(part.runs.front()
                    .get_trimmed_run()
                    .append_wire_form({}, {&pages, 1}, output, edge_checksum)
                    .has_code(ErrorCode::kCorruption));
  }
  EXPECT_FALSE((TrimmedRun{{0, 1}, 4000, 92}.is_valid()));
  EXPECT_FALSE((TrimmedRun{{0, 3}, kPagePayloadBytes, 0}.is_valid()));
}

TEST_F(ConsecutiveReads, ReadFailsWithItsPredecessorAndTheNextReusesNothing) {
  const Read& first = start_read({{0, 10'000}});
  const Read& second = start_read({{10'000, 10'000}});
  serve_read(second);
  first.range_read->finish_part(Error{ErrorCode::kCorruption, "checksum mismatch"});
  EXPECT_TRUE(second.result && second.result->has_code(ErrorCode::kCorruption));
  const Read& third = start_read({{20'000, 10'000}});
  serve_read(third);
  EXPECT_TRUE(has_all_ranges(third));
}

TEST_F(ConsecutiveReads, ReadWithoutRequestsIsAsOldAsItsPredecessor) {
  const Read& first = start_read({{0, 10'000}});
  const Read& second = start_read({{9000, 1000}});
  const TimePoint now = Clock::now();
  EXPECT_EQ(second.range_read->get_age(now), 0s);
  first.range_read->record_send(now - 1s);
  EXPECT_EQ(second.range_read->get_age(now), 1s);
}

TEST_F(ConsecutiveReads, ReadFromAnotherNodeDoesNotWait) {
  start_read({{0, 10'000}});
  const Read& second = start_read({{10'000, 10'000}}, 2);
  serve_read(second);
  EXPECT_TRUE(has_all_ranges(second));
}

/// Three data chunks of unequal size, then their parity.
class ParityDecode : public testing::Test {
 protected:
  ParityDecode() {
    const ByteSpan data[] = {chunks_[0].get_span(), chunks_[1].get_span(), chunks_[2].get_span()};
    for (const Buffer& parity : encode_parity(data)) chunks_.push_back(parity);
    for (const Buffer& chunk : chunks_)
      stripe_.add_slots()->mutable_primary()->set_size_bytes(chunk.size());
  }

  Result<ChunkFragments> decode_first_slot(std::initializer_list<uint32_t> slot_indexes) const {
    std::vector<ParitySource> sources;
    for (const uint32_t slot : slot_indexes)
      sources.push_back({slot, ChunkFragments(chunks_[slot])});
    return decode_parity_ranges(stripe_, 0, kRanges, sources);
  }

  static constexpr ByteRange kRanges[] = {{5, 100}, {650, 100}, {900, 100}};
  std::vector<Buffer> chunks_ = {make_random_bytes(1000), make_random_bytes(700),
                                 make_random_bytes(990)};
  proto::Stripe stripe_;
};

TEST_F(ParityDecode, RangesDecodePastTheEndOfShorterSources) {
  for (const auto& fragments : {decode_first_slot({3, 4, 5}), decode_first_slot({1, 2, 4, 5}),
                                decode_first_slot({5, 3, 2, 1})}) {
    for (const ByteRange& range : kRanges) EXPECT_TRUE(holds_range(*fragments, chunks_[0], range));
  }
}

TEST_F(ParityDecode, SpareSourceDetectsWrongParity) {
  chunks_[3].data()[950] ^= 1;
  EXPECT_TRUE(decode_first_slot({1, 2, 3, 4}).has_code(ErrorCode::kCorruption));
  EXPECT_TRUE(decode_first_slot({1, 2, 4, 3}).has_code(ErrorCode::kCorruption));
  EXPECT_TRUE(decode_first_slot({3, 2, 4, 1}).has_code(ErrorCode::kCorruption));
}

TEST(HedgePolicy, TypicalLatencyIgnoresRareStragglers) {
  HedgePolicy policy;
  for (int i = 0; i < 100; ++i) policy.record_response({i % 20 == 0 ? 5000ms : 40ms}, 0);
  EXPECT_EQ(policy.get_p90_latency(), 40ms);
}

TEST(HedgePolicy, InactivityTimeoutFollowsTheNetworkMoreThanTheDisks) {
  const auto get_limit = [](ResponseTimes times) {
    HedgePolicy policy;
    policy.record_response(times, 0);
    return policy.get_inactivity_timeout();
  };
  EXPECT_EQ(get_limit({.latency = 200ms, .inactivity = 40ms}), 250ms);
  EXPECT_EQ(get_limit({.latency = 2s, .inactivity = 40ms}), 1s);
  EXPECT_EQ(get_limit({.latency = 2s, .inactivity = 500ms}), 1500ms);
}

TEST(HedgePolicy, RacesOfUnresponsiveNodesLengthenTheInactivityTimeoutUntilTheyAreRepaid) {
  HedgePolicy policy;
  policy.record_response({10ms}, 0);
  policy.charge_budget(1e12);
  EXPECT_EQ(policy.get_inactivity_timeout(), 1s);
  EXPECT_FALSE(policy.admit_hedge(5, 1000));
  policy.record_response({10ms}, 1 << 30);
  EXPECT_EQ(policy.get_inactivity_timeout(), 250ms);
}

TEST(CostModel, CostlierHedgeAndBusierClusterWaitLonger) {
  const auto is_overdue = [](Source source, double user_count, Duration base_latency) {
    const RankedSource ranked{.source = source,
                              .page_bytes = 1e6,
                              .chunk_count = is_direct(source) ? 1 : count_parity_sources(0)};
    const ReadCost cost = estimate_read_cost(ranked, 1, {user_count, 100e6});
    return estimate_gain(200ms, cost, base_latency) > tuning::kMinSwitchGain;
  };
  EXPECT_TRUE(is_overdue(Source::kPrimary, 1, 40ms));
  EXPECT_FALSE(is_overdue(Source::kParity, 1, 40ms));
  EXPECT_FALSE(is_overdue(Source::kPrimary, 10, 40ms));
  EXPECT_FALSE(is_overdue(Source::kPrimary, 1, 100ms));
}

TEST(HedgePolicy, HedgesAreASmallShareOfTheBytesRead) {
  HedgePolicy policy;
  int hedge_count = 0;
  for (int i = 0; i < 10'000; ++i) {
    policy.record_response({1s}, 1000);
    hedge_count += policy.admit_hedge(5, 20'000);
  }
  EXPECT_NEAR(hedge_count, 10, 1);
}

TEST(HedgePolicy, FarSlowerNodeIsBypassedWithoutABudget) {
  HedgePolicy policy;
  EXPECT_FALSE(policy.admit_hedge(5, 1000));
  EXPECT_TRUE(policy.admit_hedge(20, 1000));
}

}  // namespace
}  // namespace fidelis
