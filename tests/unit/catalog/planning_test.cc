#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "catalog/catalog_keys.h"
#include "catalog/snapshot_builder.h"
#include "coordinator/ingest/batch_conflicts.h"
#include "coordinator/operations/grant_keys.h"
#include "coordinator/planning/manifest_part_encoder.h"
#include "coordinator/planning/query_snapshot.h"
#include "coordinator/planning/sample_selection.h"
#include "coordinator/planning/scan_planner.h"
#include "executor/batch_grants.h"
#include "executor/catalog_queries.h"
#include "model/manifest_parts.h"
#include "model/sample_runs.h"
#include "tests/support/synthetic_batch.h"

namespace fidelis {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

/// The site group, and the sample group or -1 for the site slot.
using Group = std::pair<int, int>;

std::vector<Group> list_groups(const proto::BatchPlan& plan) {
  std::vector<Group> groups;
  for (const proto::LocatedSlot& located : plan.slots()) {
    const proto::Slot& slot = located.slot();
    groups.emplace_back(slot.site_group_index(),
                        slot.kind() == proto::SLOT_KIND_SITE ? -1 : slot.sample_group_index());
  }
  return groups;
}

std::vector<uint32_t> list_sample_indexes(const proto::BatchPlan& plan) {
  return *decode_sample_runs(plan.sample_runs());
}

class PlanningTest : public ::testing::Test {
 protected:
  void SetUp() override {
    apply_writes(first_.make_writes(first_.make_manifest()));
    apply_writes(second_.make_writes(second_.make_manifest()));
  }

  void apply_writes(const std::vector<Transaction::Put>& writes) {
    SnapshotBuilder builder(*snapshot_);
    const int64_t revision = snapshot_->get_revision() + 1;
    for (const auto& [key, value] : writes) {
      builder.apply_change({{key, value, revision}}).take_value();
    }
    snapshot_ = builder.build_snapshot(revision).take_value();
    index_ = MatrixIndex::build_index(*snapshot_, index_.get()).take_value();
  }

  void add_region(const std::string& contig, uint64_t start, uint64_t end) {
    proto::Interval& region = *request_.add_regions();
    region.set_contig(contig);
    region.set_start(start);
    region.set_end(end);
  }

  void locate_samples(const std::vector<std::string>& names) {
    proto::FindSamplesRequest request;
    request.mutable_sample_names()->Assign(names.begin(), names.end());
    request.set_excludes_samples(request_.excludes_samples());
    *request_.mutable_located_samples() = *find_samples(*index_, request);
  }

  proto::PlanScanResponse get_plan(size_t max_slot_count = 1000) const {
    return *parse_scan_plan(*plan_scan(*snapshot_, *index_, request_, max_slot_count));
  }
  std::string get_refusal() const {
    return plan_scan(*snapshot_, *index_, request_, 1000).get_error().message;
  }
  std::string get_conflict(const proto::Manifest& manifest) const {
    const Status status = check_batch_conflicts(manifest, *snapshot_, *index_);
    return status ? "" : status.get_error().message;
  }

  const SyntheticBatch first_{.batch_index = 0};
  const SyntheticBatch second_{.batch_index = 1};
  SnapshotPointer snapshot_ = std::make_shared<CatalogSnapshot>();
  std::shared_ptr<const MatrixIndex> index_;
  proto::PlanScanRequest request_;
};

TEST_F(PlanningTest, ParallelParsingKeepsTheOrderOfTheBatches) {
  proto::SerializedPlan serialized_plan = *plan_scan(*snapshot_, *index_, request_, 1000);
  for (int index = 0; serialized_plan.ByteSizeLong() < (1 << 20); ++index) {
    serialized_plan.add_batches(std::string(serialized_plan.batches(index % 3 == 0 ? 1 : 0)));
  }
  ThreadPool pool(3);
  EXPECT_EQ(parse_scan_plan(serialized_plan, &pool)->SerializeAsString(),
            parse_scan_plan(serialized_plan)->SerializeAsString());
  serialized_plan.add_batches("\xff");
  EXPECT_TRUE(parse_scan_plan(serialized_plan, &pool).has_code(ErrorCode::kCorruption));
}

TEST_F(PlanningTest, PlannedSlotsEqualTheStripeRecords) {
  const std::vector<proto::Stripe> stripes = second_.make_stripes();
  const proto::BatchPlan plan = get_plan().batches(1);
  EXPECT_THAT(plan.sample_runs(), ElementsAre(0, 10));
  ASSERT_EQ(plan.slots_size(), 30 * 4);
  for (const proto::LocatedSlot& located : plan.slots()) {
    proto::Slot expected = stripes[located.stripe_index()].slots(located.slot_index());
    expected.clear_intervals();
    EXPECT_EQ(located.slot().SerializeAsString(), expected.SerializeAsString());
  }
}

TEST_F(PlanningTest, SelectsOnlyTheOverlappingGroups) {
  add_region("chr2", 9'999'999, 10'000'001);
  add_region("chr1", 5'000'000, 10'000'000);
  add_region("chr1", 6'000'000, 7'000'000);
  request_.add_sample_names(second_.get_sample_name(9));
  request_.add_sample_names(second_.get_sample_name(8));
  const proto::PlanScanResponse response = get_plan();
  ASSERT_EQ(response.batches_size(), 1);
  EXPECT_THAT(list_sample_indexes(response.batches(0)), ElementsAre(8, 9));
  EXPECT_THAT(response.batches(0).sample_names(), ElementsAre("S00000018", "S00000019"));
  EXPECT_EQ(list_groups(response.batches(0)),
            (std::vector<Group>{{1, -1}, {1, 2}, {26, -1}, {26, 2}, {27, -1}, {27, 2}}));
}

TEST_F(PlanningTest, LongRecordSelectsItsEarlierSiteGroup) {
  proto::Manifest manifest = first_.make_manifest();
  manifest.mutable_site_groups(0)->mutable_spans(0)->set_max_end(50'000'001);
  apply_writes(first_.make_writes(manifest));
  add_region("chr1", 50'000'000, UINT64_MAX);
  request_.set_omits_tiles(true);
  EXPECT_EQ(list_groups(get_plan().batches(0)).front(), Group(0, -1));
  EXPECT_EQ(list_groups(get_plan().batches(1)).front(), Group(10, -1));
}

TEST_F(PlanningTest, ExactStoredBlockEndIsRoundedInPlansAndManifestParts) {
  proto::Manifest manifest = first_.make_manifest();
  manifest.mutable_format_keys(0)->set_name("LEN");
  proto::SiteSpan& span = *manifest.mutable_site_groups(0)->mutable_spans(0);
  span.set_max_end(span.last_position() + 4321);
  apply_writes(first_.make_writes(manifest));
  const int64_t expected_end = span.last_position() + 65'536;
  const auto frame = *ManifestPartEncoder().encode_part(
      *index_->find_batch(first_.get_attempt_id()), kDescriptionPartIndex);
  EXPECT_EQ(decompress_manifest(*frame)->site_groups(0).spans(0).max_end(), expected_end);
  add_region("chr1", expected_end, expected_end + 1);
  EXPECT_EQ(list_groups(get_plan().batches(0)).front(), Group(1, -1));
  add_region("chr1", expected_end - 1, expected_end);
  EXPECT_EQ(list_groups(get_plan().batches(0)).front(), Group(0, -1));
  EXPECT_EQ(list_groups(get_plan().batches(1)).front(), Group(1, -1));
}

TEST_F(PlanningTest, DeferredSlotsArriveInPages) {
  const proto::PlanScanResponse response = get_plan(150);
  EXPECT_FALSE(response.batches(0).has_deferred_slots());
  proto::BatchPlan plan = response.batches(1);
  ASSERT_TRUE(plan.has_deferred_slots());
  proto::GetSlotsRequest request;
  request.set_attempt_id(plan.attempt_id());
  *request.mutable_sample_runs() = plan.sample_runs();
  while (plan.has_deferred_slots()) {
    request.set_skipped_slot_count(plan.slots_size());
    const auto page = *list_slots(*snapshot_, *index_, request, 30);
    ASSERT_LE(page.slots_size(), 30);
    plan.mutable_slots()->MergeFrom(page.slots());
    plan.set_has_deferred_slots(page.has_deferred_slots());
  }
  EXPECT_EQ(plan.SerializeAsString(), get_plan().batches(1).SerializeAsString());
}

TEST_F(PlanningTest, PageAfterTheWithdrawalOfASelectedSampleIsRefused) {
  proto::GetSlotsRequest request;
  request.set_attempt_id(get_plan().batches(0).attempt_id());
  *request.mutable_sample_runs() = get_plan().batches(0).sample_runs();
  apply_writes(first_.make_writes(first_.make_manifest(), {9}));
  EXPECT_TRUE(list_slots(*snapshot_, *index_, request, 30).has_code(ErrorCode::kConflict));
  *request.mutable_sample_runs() = encode_sample_runs(std::vector<uint32_t>{8});
  EXPECT_TRUE(list_slots(*snapshot_, *index_, request, 30));
  *request.mutable_sample_runs() = encode_sample_runs(std::vector<uint32_t>{8, 9});
  EXPECT_TRUE(list_slots(*snapshot_, *index_, request, 30).has_code(ErrorCode::kConflict));
}

TEST_F(PlanningTest, WithdrawnSamplesAreInNoPlan) {
  apply_writes(first_.make_writes(first_.make_manifest(), {9, 0, 8}));
  add_region("chr1", 0, 1);
  const proto::BatchPlan plan = get_plan().batches(0);
  EXPECT_THAT(list_sample_indexes(plan), ElementsAre(1, 2, 3, 4, 5, 6, 7));
  EXPECT_EQ(list_groups(plan), (std::vector<Group>{{0, -1}, {0, 0}, {0, 1}}));
  EXPECT_TRUE(plan.has_unerased_samples());

  request_.add_sample_names(first_.get_sample_name(9));
  request_.add_sample_names(first_.get_sample_name(2));
  EXPECT_THAT(get_refusal(), HasSubstr("\"S00000009\" has been withdrawn"));
  request_.set_excludes_samples(true);
  EXPECT_THAT(list_sample_indexes(get_plan().batches(0)), ElementsAre(1, 3, 4, 5, 6, 7));
}

TEST_F(PlanningTest, FreezesShareEqualContigListsAndKeepNoParsedDensity) {
  proto::FreezeRecord freeze;
  freeze.set_name("frozen");
  freeze.set_sequence(100);
  freeze.mutable_site_density()->add_contigs()->set_contig("chr1");
  apply_writes({{kFreezePrefix + freeze.name(), freeze.SerializeAsString()}});
  const BatchSet& frozen = **index_->get_batch_set("frozen");
  EXPECT_TRUE(frozen.contig_names.contains("chr1"));
  EXPECT_EQ(&frozen.contigs, &(*index_->get_batch_set(""))->contigs);
  EXPECT_FALSE(index_->get_freezes().at(0).has_site_density());
  EXPECT_EQ(index_->parse_freeze("frozen").SerializeAsString(), freeze.SerializeAsString());
}

TEST_F(PlanningTest, UnknownNamesSuggestTheNearMatch) {
  request_.add_sample_names("s00000003");
  EXPECT_THAT(get_refusal(), HasSubstr("did you mean \"S00000003\""));
  add_region("2", 0, 1);
  EXPECT_THAT(get_refusal(), HasSubstr("unknown contig \"2\"; did you mean \"chr2\""));
  request_.add_batch_names("Batch-1");
  EXPECT_THAT(get_refusal(), HasSubstr("did you mean \"batch-1\""));
}

TEST_F(PlanningTest, PlanOfOneSampleDoesNotGrowWithTheStore) {
  const auto measure_plan = [&] {
    request_.set_cached_contigs_digest(get_plan().contigs_digest());
    return get_plan().ByteSizeLong();
  };
  request_.add_sample_names(first_.get_sample_name(3));
  const size_t size_bytes = measure_plan();
  const SyntheticBatch large{
      .batch_index = 2, .sample_count = 5000, .samples_per_group = 5000, .contig_count = 3366};
  apply_writes(large.make_writes(large.make_manifest()));
  EXPECT_EQ(get_plan().contigs_size(), 3366);
  EXPECT_EQ(measure_plan(), size_bytes);
}

TEST_F(PlanningTest, PlanIncludesTheDescriptionsThatFit) {
  ManifestPartEncoder encoder;
  const auto get_frame = [&](int batch_index, size_t max_size_bytes) {
    request_.set_max_description_bytes(max_size_bytes);
    const auto plan = *parse_scan_plan(*plan_scan(*snapshot_, *index_, request_, 1000, &encoder));
    return plan.batches(batch_index).description_frame();
  };
  EXPECT_EQ(decompress_manifest(get_frame(1, UINT32_MAX))->batch_name(), "batch-1");
  const std::string frame = get_frame(0, UINT32_MAX);
  EXPECT_EQ(get_frame(0, frame.size()), frame);
  EXPECT_EQ(get_frame(1, frame.size()), "");
  EXPECT_EQ(get_frame(0, frame.size() - 1), "");
}

TEST_F(PlanningTest, ManifestPartsArePagedAndOmitWithdrawnNames) {
  const SyntheticBatch large{
      .batch_index = 2, .sample_count = kSampleNamesPerPart + 2, .samples_per_group = 5000};
  const auto make_request = [&](const std::vector<uint32_t>& part_indexes) {
    proto::GetManifestPartsRequest request;
    for (const uint32_t part_index : part_indexes) {
      proto::ManifestPartId& id = *request.add_part_ids();
      id.set_attempt_id(large.get_attempt_id());
      id.set_manifest_digest(get_plan().batches(2).manifest_digest());
      id.set_part_index(part_index);
    }
    return request;
  };
  apply_writes(large.make_writes(large.make_manifest()));
  ManifestPartEncoder encoder;
  const proto::GetManifestPartsRequest request = make_request({0, 2});
  EXPECT_EQ(encoder.encode_parts(*index_, request, 1)->frames_size(), 1);
  const auto response = *encoder.encode_parts(*index_, request, SIZE_MAX);
  proto::Manifest description = large.make_manifest();
  description.clear_sample_names();
  EXPECT_EQ(decompress_manifest(response.frames(0))->SerializeAsString(),
            description.SerializeAsString());
  const std::string last_name = large.get_sample_name(kSampleNamesPerPart + 1);
  EXPECT_THAT(decompress_manifest(response.frames(1))->sample_names(),
              ElementsAre(large.get_sample_name(kSampleNamesPerPart), last_name));
  EXPECT_TRUE(
      encoder.encode_parts(*index_, make_request({3}), 1).has_code(ErrorCode::kInvalidArgument));

  apply_writes(large.make_writes(large.make_manifest(), {kSampleNamesPerPart}));
  EXPECT_TRUE(encoder.encode_parts(*index_, request, 1).has_code(ErrorCode::kConflict));
  const auto current = *encoder.encode_parts(*index_, make_request({2}), 1);
  EXPECT_THAT(decompress_manifest(current.frames(0))->sample_names(), ElementsAre("", last_name));
}

TEST_F(PlanningTest, WithdrawalDigestDiffersAtEqualRevisions) {
  const auto original = snapshot_;
  EXPECT_EQ(compute_withdrawal_digest(*original), 0);
  apply_writes(first_.make_writes(first_.make_manifest(), {1}));
  const uint64_t digest = compute_withdrawal_digest(*std::exchange(snapshot_, original));
  apply_writes(first_.make_writes(first_.make_manifest(), {2}));
  EXPECT_NE(digest, 0);
  EXPECT_NE(compute_withdrawal_digest(*snapshot_), digest);
}

TEST_F(PlanningTest, LocatedSamplesAreOutdatedByTheirWithdrawal) {
  locate_samples(
      {second_.get_sample_name(7), first_.get_sample_name(9), first_.get_sample_name(2)});
  EXPECT_THAT(list_sample_indexes(get_plan().batches(0)), ElementsAre(2, 9));
  EXPECT_THAT(list_sample_indexes(get_plan().batches(1)), ElementsAre(7));
  apply_writes(first_.make_writes(first_.make_manifest(), {9}));
  EXPECT_TRUE(plan_scan(*snapshot_, *index_, request_, 1000).has_code(ErrorCode::kConflict));
  request_.set_excludes_samples(true);
  EXPECT_THAT(list_sample_indexes(get_plan().batches(0)), ElementsAre(0, 1, 3, 4, 5, 6, 7, 8));
  request_.mutable_located_samples()->mutable_batches(1)->set_sample_runs(1, UINT32_MAX);
  EXPECT_THAT(get_refusal(), HasSubstr("invalid sample_runs"));
}

TEST_F(PlanningTest, ExcludedNameThatIsReusedBeforeThePlanStaysExcluded) {
  const std::string name = first_.get_sample_name(9);
  apply_writes(first_.make_writes(first_.make_manifest(), {9}));
  request_.set_excludes_samples(true);
  const proto::QuerySnapshot query_snapshot =
      make_query_snapshot(*index_, **index_->get_batch_set(""));
  locate_samples({name});
  const SyntheticBatch third{.batch_index = 2};
  proto::Manifest manifest = third.make_manifest();
  manifest.set_sample_names(4, name);
  apply_writes(third.make_writes(manifest));
  EXPECT_TRUE(plan_scan(*snapshot_, *index_, request_, 1000).has_code(ErrorCode::kConflict));
  *request_.mutable_snapshot_token()->mutable_query_snapshot() = query_snapshot;
  EXPECT_EQ(get_plan().batches_size(), 2);
  request_.clear_snapshot_token();
  locate_samples({name, second_.get_sample_name(0)});
  EXPECT_THAT(get_plan().batches(1).sample_runs(), ElementsAre(1, 9));
  EXPECT_THAT(get_plan().batches(2).sample_runs(), ElementsAre(0, 4, 1, 5));
}

TEST_F(PlanningTest, UnknownSamplesIncludeWithdrawnOnesAndThoseOfOtherBatches) {
  apply_writes(first_.make_writes(first_.make_manifest(), {9}));
  proto::FindUnknownSamplesRequest request;
  for (const char* name : {"S00000001", "S00000009", "S00000011", "absent"}) {
    request.add_sample_names(name);
  }
  EXPECT_THAT(find_unknown_samples(*index_, request)->name_indexes(), ElementsAre(1, 3));
  request.add_batch_names("batch-0");
  EXPECT_THAT(find_unknown_samples(*index_, request)->name_indexes(), ElementsAre(1, 2, 3));
}

TEST_F(PlanningTest, BatchWithAMissingOrRepeatedTileHasNoIndex) {
  const Batch complete = *snapshot_->find_batch(first_.get_attempt_id());
  Batch batch = complete;
  batch.stripes[3] = nullptr;
  EXPECT_THAT(BatchIndex::build_index(*batch.manifest, batch).get_error().message,
              HasSubstr("stripe_index=3 is not recorded"));
  batch.stripes[3] = complete.stripes[2];
  EXPECT_THAT(BatchIndex::build_index(*batch.manifest, batch).get_error().message,
              HasSubstr("unexpected slot: stripe_index=3"));
}

TEST_F(PlanningTest, ConflictsNameBothSides) {
  const proto::Manifest valid = SyntheticBatch{.batch_index = 2}.make_manifest();
  EXPECT_EQ(get_conflict(valid), "");
  proto::Manifest manifest = valid;
  manifest.set_sample_names(3, second_.get_sample_name(5));
  EXPECT_EQ(get_conflict(manifest), "sample \"S00000015\" already exists in batch \"batch-1\"");
  manifest = valid;
  manifest.mutable_format_keys(0)->set_type("Float");
  EXPECT_EQ(get_conflict(manifest),
            "FORMAT key DP has Type=Float, but earlier batches have Type=Integer");
  manifest = valid;
  manifest.mutable_contigs(1)->set_length(7);
  EXPECT_THAT(get_conflict(manifest), HasSubstr("\"chr2\" has length=7"));
  manifest.mutable_contigs(1)->clear_length();
  EXPECT_EQ(get_conflict(manifest), "");
  manifest.mutable_contigs(1)->set_name("2");
  EXPECT_THAT(get_conflict(manifest), HasSubstr("contig \"2\" is named \"chr2\""));
}

TEST_F(PlanningTest, GrantsCoverThePlannedSlotsAndOnlyParityThatRevealsNoMore) {
  apply_writes({{kGrantKeysKey, rotate_grant_keys({}).SerializeAsString()}});
  apply_writes(first_.make_writes(first_.make_manifest(), /*withdrawn=*/{5}));
  const PeerIdentity peer{.key_fingerprint = "reader"};
  const GrantIssuer issuer = *GrantIssuer::create_issuer(*snapshot_, peer);
  request_.add_batch_names("batch-0");
  for (const bool has_region : {false, true}) {
    if (has_region) add_region("chr1", 0, 15 * SyntheticBatch::kSiteGroupBases);
    const proto::BatchPlan plan =
        parse_scan_plan(*plan_scan(*snapshot_, *index_, request_, 1000, nullptr, issuer))
            ->batches(0);
    const auto grants = *BatchGrants::parse_grants(plan.grants(), nullptr);
    std::set<bool> parity_outcomes;
    for (const proto::Stripe& stripe : first_.make_stripes()) {
      bool expects_parity = true;
      for (uint32_t slot_index = 0; slot_index < get_data_slot_count(stripe); ++slot_index) {
        const proto::Slot& slot = stripe.slots(static_cast<int>(slot_index));
        const bool is_planned = !has_region || slot.site_group_index() < 15;
        const bool is_hidden = is_planned && slot.sample_group_index() == 1;
        const SlotGrant grant = grants->find_grant(stripe.stripe_index(), slot_index);
        EXPECT_EQ(grant.signed_grant != nullptr, is_planned);
        EXPECT_EQ(grant.allows_pages, !is_hidden);
        expects_parity &= is_planned && !is_hidden;
      }
      const SlotGrant parity =
          grants->find_grant(stripe.stripe_index(), get_data_slot_count(stripe));
      EXPECT_EQ(parity.signed_grant != nullptr, expects_parity);
      parity_outcomes.insert(expects_parity);
    }
    EXPECT_TRUE(has_region || parity_outcomes.size() == 2);
  }
}

}  // namespace
}  // namespace fidelis
