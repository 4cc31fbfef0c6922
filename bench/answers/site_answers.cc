#include "bench/answers/site_answers.h"

#include <fmt/compile.h>

#include <algorithm>
#include <numeric>

#include "bench/checksum/pgen_checksum.h"

namespace fidelis::bench {
namespace {

/// No record of the cohort is longer, and no two start at one position.
constexpr uint32_t kMaxRecordLength = 10;
constexpr size_t kMissingCategory = 3;

enum Field : uint8_t { kGenotype, kAlleleDepths, kDepth, kQuality, kLikelihoods };

int64_t get_end(const Site& site) { return site.position + std::ssize(site.alleles[0]); }

uint64_t make_site_key(const Site& site, const std::vector<std::string>& alleles) {
  uint64_t key = hash_position(Cohort::get_contig_name(site.contig_index), site.position);
  for (const std::string& allele : alleles) key = hash_bytes(key, allele);
  return key;
}

}  // namespace

/// The cohort's calls are diploid, and missing in both alleles or in none.
struct MatrixModel::BatchRecord {
  Site site;
  std::vector<FieldRow> rows;

  bool is_called(size_t sample, bool is_masked) const {
    return rows[kGenotype].values[2 * sample] != 0 &&
           (!is_masked || (rows[kQuality].values[sample] >= kMinQuality &&
                           rows[kDepth].values[sample] >= kMinDepth));
  }

  size_t get_allele(size_t sample, size_t haplotype) const {
    return (rows[kGenotype].values[(2 * sample) + haplotype] / 2) - 1;
  }

  size_t count_copies(size_t sample, size_t allele) const {
    return (get_allele(sample, 0) == allele ? 1 : 0) + (get_allele(sample, 1) == allele ? 1 : 0);
  }

  /// The sample has a call.
  bool has_indel(size_t sample) const {
    const auto is_indel = [&](size_t haplotype) {
      return site.alleles[get_allele(sample, haplotype)].size() != site.alleles[0].size();
    };
    return is_indel(0) || is_indel(1);
  }

  uint64_t sum_values() const {
    uint64_t sum = 0;
    for (const uint8_t code : rows[kGenotype].values) sum += std::max(code / 2, 1) - 1;
    for (const Field field : {kAlleleDepths, kDepth, kQuality}) {
      for (const uint8_t value : rows[field].values) sum += value <= INT8_MAX ? value : 0;
    }
    const std::string_view likelihoods = view_as_text(rows[kLikelihoods].values);
    for (size_t offset = 0; offset < likelihoods.size(); offset += 2) {
      sum += std::max<int16_t>(load_value<int16_t>(&likelihoods[offset]), 0);
    }
    return sum;
  }

  /// Returns the FORMAT columns of `calls`.
  std::string format_call(size_t sample, size_t allele) const {
    const uint8_t* const depths = &rows[kAlleleDepths].values[sample * site.alleles.size()];
    const auto get_likelihood = [&](size_t index) {
      const FieldRow& row = rows[kLikelihoods];
      const size_t offset = 2 * ((sample * row.shape.value_count) + index);
      return row.values[offset] | (row.values[offset + 1] << 8);
    };
    const size_t heterozygote_index = allele * (allele + 1) / 2;
    return fmt::format(FMT_COMPILE("{:d}/{:d}\t{},{}\t{}\t{}\t{},{},{}"),
                       get_allele(sample, 0) == allele, get_allele(sample, 1) == allele, depths[0],
                       depths[allele], rows[kDepth].values[sample], rows[kQuality].values[sample],
                       get_likelihood(0), get_likelihood(heterozygote_index),
                       get_likelihood(heterozygote_index + allele));
  }
};

struct MatrixModel::BatchSite {
  std::optional<BatchRecord> record;
  /// Without `record`, the batch's records that overlap the site.
  std::vector<BatchRecord> overlapping_records;

  bool has_overlapping_calls(size_t sample, bool is_masked) const {
    return std::ranges::all_of(overlapping_records, [&](const BatchRecord& other) {
      return other.is_called(sample, is_masked);
    });
  }

  /// Whether AN leaves out the sample for its overlapping indel, which makes AF undefined.
  bool is_omitted(size_t sample, bool is_masked) const {
    return has_overlapping_calls(sample, is_masked) &&
           std::ranges::any_of(overlapping_records,
                               [&](const BatchRecord& other) { return other.has_indel(sample); });
  }

  bool is_called(size_t sample, bool is_masked) const {
    if (record) return record->is_called(sample, is_masked);
    return has_overlapping_calls(sample, is_masked) && !is_omitted(sample, is_masked);
  }
};

MatrixModel::MatrixModel(const Cohort& cohort, uint32_t batch_count, uint32_t sample_stride)
    : cohort_(cohort),
      batch_count_(batch_count),
      samples_per_batch_(cohort.get_options().samples_per_batch),
      sample_stride_(sample_stride) {
  for (uint32_t index = 0; index < batch_count * samples_per_batch_; ++index) {
    sample_names_.push_back(cohort.get_sample_name(index));
  }
}

SiteAnswers MatrixModel::compute_answers(const Site& site) const {
  SiteAnswers answers;
  const std::vector<BatchSite> batches = make_batch_sites(site);
  add_stored_cells(batches, answers);
  add_rows(batches, answers);
  for (const std::string& alternate : std::span(site.alleles).subspan(1)) {
    for (const bool is_masked : {false, true})
      add_allele(site, alternate, batches, is_masked, answers);
  }
  return answers;
}

std::optional<MatrixModel::BatchRecord> MatrixModel::make_record(const Site& site,
                                                                 uint32_t batch_index) const {
  std::optional<Site> listed = cohort_.make_batch_site(site, batch_index);
  if (!listed) return std::nullopt;
  std::vector<uint32_t> samples(samples_per_batch_);
  std::iota(samples.begin(), samples.end(), batch_index * samples_per_batch_);
  BatchRecord record{std::move(*listed)};
  cohort_.generate_rows(record.site, samples, false, record.rows);
  return record;
}

std::vector<MatrixModel::BatchSite> MatrixModel::make_batch_sites(const Site& site) const {
  std::vector<BatchSite> batches(batch_count_);
  for (uint32_t batch = 0; batch < batch_count_; ++batch)
    batches[batch].record = make_record(site, batch);
  const uint32_t end = std::min(site.index + kMaxRecordLength, cohort_.get_options().site_count);
  for (uint32_t index = site.index - std::min(site.index, kMaxRecordLength); index < end; ++index) {
    const Site other = cohort_.make_site(index);
    if (index == site.index || other.contig_index != site.contig_index ||
        get_end(other) <= site.position || get_end(site) <= other.position) {
      continue;
    }
    for (uint32_t batch = 0; batch < batch_count_; ++batch) {
      if (batches[batch].record) continue;
      if (auto record = make_record(other, batch)) {
        batches[batch].overlapping_records.push_back(std::move(*record));
      }
    }
  }
  return batches;
}

void MatrixModel::add_stored_cells(const std::vector<BatchSite>& batches,
                                   SiteAnswers& answers) const {
  answers.batches.resize(batch_count_);
  answers.samples.resize((sample_names_.size() + sample_stride_ - 1) / sample_stride_);
  FieldChecksums total;
  for (size_t batch = 0; batch < batch_count_; ++batch) {
    const std::optional<BatchRecord>& record = batches[batch].record;
    if (!record) continue;
    answers.cell_count += samples_per_batch_;
    answers.value_sum += record->sum_values();
    // Each row adds 1.
    answers.batches[batch] = 1;
    const uint64_t key = make_site_key(record->site, record->site.alleles);
    const size_t first_sample = batch * samples_per_batch_;
    for (size_t field = 0; field < record->rows.size(); ++field) {
      const std::string_view cells = view_as_text(record->rows[field].values);
      const uint64_t hash = hash_cells(key, batch, field, cells);
      total.add_hash(field, hash);
      answers.batches[batch] += hash;
      const size_t size = cells.size() / samples_per_batch_;
      for (size_t index = (first_sample + sample_stride_ - 1) / sample_stride_;
           index * sample_stride_ < first_sample + samples_per_batch_; ++index) {
        const size_t sample = index * sample_stride_;
        answers.samples[index].add_hash(
            field,
            hash_cells(key, sample, field, cells.substr((sample - first_sample) * size, size)));
      }
    }
  }
  answers.forms = {{"gt", total.genotypes}, {"all", total.all_fields}, {"bcf", total.all_fields}};
}

void MatrixModel::add_rows(const std::vector<BatchSite>& batches, SiteAnswers& answers) const {
  std::map<uint8_t, uint64_t> keys_by_mask;
  for (const BatchSite& batch : batches) {
    if (!batch.record) continue;
    const Site& listed = batch.record->site;
    keys_by_mask[listed.alternate_mask] = make_site_key(listed, listed.alleles);
  }
  for (const char* const form : {"gt", "all", "bcf"}) answers.forms[form] += keys_by_mask.size();
  for (const auto& [mask, key] : keys_by_mask) {
    for (size_t index = 0; index < batch_count_; ++index) {
      const BatchSite& batch = batches[index];
      if (batch.record && batch.record->site.alternate_mask == mask) continue;
      // In BCF, 0 is a missing allele and 2 is REF.
      std::string genotypes(size_t{2} * samples_per_batch_, batch.record ? 0 : 2);
      for (size_t offset = 0; !batch.overlapping_records.empty() && offset < genotypes.size();
           ++offset) {
        if (!batch.is_called(offset / 2, false)) genotypes[offset] = 0;
      }
      answers.forms["bcf"] += hash_cells(key, index, kGenotype, genotypes);
    }
  }
}

void MatrixModel::add_allele(const Site& site, const std::string& alternate,
                             const std::vector<BatchSite>& batches, bool is_masked,
                             SiteAnswers& answers) const {
  const uint64_t key = make_site_key(site, {site.alleles[0], alternate});
  const std::string prefix =
      fmt::format("{}\t{}\t{}\t{}\t", Cohort::get_contig_name(site.contig_index), site.position + 1,
                  site.alleles[0], alternate);
  // Samples by their copies of the allele, and the missing ones.
  std::array<uint64_t, 4> sample_counts{};
  uint64_t derived_count = 0;
  uint64_t assumed_count = 0;
  uint64_t calls_checksum = 0;
  uint64_t pgen_checksum = key;
  bool has_row = false;
  bool has_omitted_sample = false;
  for (size_t index = 0; index < batch_count_; ++index) {
    const BatchSite& batch = batches[index];
    if (!batch.record && batch.overlapping_records.empty()) {
      sample_counts[0] += samples_per_batch_;
      assumed_count += samples_per_batch_;
      continue;
    }
    const auto alleles = batch.record ? batch.record->site.alleles : std::vector<std::string>();
    const size_t allele = std::ranges::find(alleles, alternate) - alleles.begin();
    const BatchRecord* const record =
        batch.record && allele < alleles.size() ? &*batch.record : nullptr;
    has_row |= record != nullptr;
    for (size_t sample = 0; sample < samples_per_batch_; ++sample) {
      size_t category = kMissingCategory;
      if (batch.is_called(sample, is_masked)) {
        category = record != nullptr ? record->count_copies(sample, allele) : 0;
        if (record == nullptr) ++(batch.record ? derived_count : assumed_count);
      }
      has_omitted_sample |= batch.is_omitted(sample, is_masked);
      ++sample_counts[category];
      if (category == 0) continue;
      const std::string& name = sample_names_[(index * samples_per_batch_) + sample];
      pgen_checksum += hash_pgen_call(key, hash_bytes(0, name), category);
      if (record == nullptr || category == kMissingCategory) continue;
      calls_checksum +=
          hash_bytes(0, fmt::format("{}{}\t{}", prefix, name, record->format_call(sample, allele)));
    }
  }
  if (!has_row) return;

  const uint64_t copy_count = sample_counts[1] + (2 * sample_counts[2]);
  const uint64_t called_count = 2 * (sample_names_.size() - sample_counts[kMissingCategory]);
  const std::string count_line =
      fmt::format("{}{}\t{}\t{}\t{}\t{}\t0\t{}\t{}\t0\t{}\t{}\t{}", prefix, copy_count,
                  called_count, has_omitted_sample || called_count == 0 ? "." : "",
                  sample_counts[1], sample_counts[2], sample_counts[0],
                  sample_counts[kMissingCategory], get_end(site), derived_count, assumed_count);
  const auto add_forms = [&](const std::string& filter) {
    answers.forms["calls/" + filter] += calls_checksum;
    answers.forms["count/" + filter] += hash_bytes(0, count_line);
    answers.forms["pgen/" + filter] += pgen_checksum;
  };
  add_forms(is_masked ? "masked" : "plain");
  if (static_cast<double>(copy_count) / static_cast<double>(called_count) <= kMaxFrequency) {
    add_forms(is_masked ? "masked-rare" : "rare");
  }
}

}  // namespace fidelis::bench
