#include "executor/batch_description.h"

#include <algorithm>
#include <string_view>
#include <utility>

namespace fidelis {
namespace {

/// Returns the longest run of contig lines, each with its newline.
std::string_view find_contig_run(std::string_view header_text) {
  std::string_view longest = header_text.substr(0, 0);
  for (size_t run_start = 0, offset = 0; offset < header_text.size();) {
    const bool is_contig = header_text.substr(offset).starts_with("##contig=");
    offset = std::min(header_text.find('\n', offset), header_text.size() - 1) + 1;
    if (!is_contig) run_start = offset;
    if (offset - run_start > longest.size())
      longest = header_text.substr(run_start, offset - run_start);
  }
  return longest;
}

}  // namespace

size_t estimate_parsed_bytes(const proto::Manifest& part) {
  constexpr size_t kStringOverheadBytes = 40;
  constexpr size_t kMessageOverheadBytes = 80;
  size_t size_bytes = part.ByteSizeLong();
  size_t string_count = part.sample_names().size();
  size_t message_count = part.contigs().size() + part.site_groups().size();
  for (const proto::SiteGroup& group : part.site_groups()) message_count += group.spans().size();
  for (const auto* keys : {&part.info_keys(), &part.format_keys()}) {
    message_count += keys->size();
    string_count += size_t{3} * keys->size();
  }
  for (const proto::PloidyZone& zone : part.ploidy_zones()) {
    message_count += 1 + zone.exceptions().size();
    string_count += 2;
  }
  for (const proto::ContigRanges& ranges : part.callable_ranges()) {
    size_bytes += ranges.bounds().size() * sizeof(int64_t);
    ++message_count;
    ++string_count;
  }
  return size_bytes + (kStringOverheadBytes * string_count) +
         (kMessageOverheadBytes * message_count);
}

std::shared_ptr<SharedContigs> ContigInterner::intern_contigs(proto::Manifest message) {
  const Digest digest = compute_digest(view_as_bytes(message.SerializeAsString()));
  const MutexLock lock(mutex_);
  if (auto known = lists_[digest].lock()) return known;
  std::erase_if(lists_, [](const auto& entry) { return entry.second.expired(); });
  const size_t size_bytes = estimate_parsed_bytes(message);
  auto added = std::make_shared<SharedContigs>(SharedContigs{std::move(message), size_bytes});
  lists_[digest] = added;
  return added;
}

BatchDescription::BatchDescription(proto::Manifest manifest, ContigInterner& interner)
    : manifest_(std::move(manifest)) {
  const std::string header_text = std::move(*manifest_.mutable_header_text());
  const std::string_view run = find_contig_run(header_text);
  contig_lines_offset_ = run.data() - header_text.data();
  manifest_.set_header_text(header_text.substr(0, contig_lines_offset_) +
                            header_text.substr(contig_lines_offset_ + run.size()));
  proto::Manifest message;
  message.set_header_text(std::string(run));
  message.mutable_contigs()->Swap(manifest_.mutable_contigs());
  size_bytes_ = estimate_parsed_bytes(manifest_) + (message.contigs_size() * sizeof(void*));
  contigs_ = interner.intern_contigs(std::move(message));
  // Nothing may throw after this allocation, because only the destructor releases the elements.
  manifest_.mutable_contigs()->Reserve(contigs_->message.contigs_size());
  for (proto::Contig& contig : *contigs_->message.mutable_contigs())
    manifest_.mutable_contigs()->UnsafeArenaAddAllocated(&contig);
}

BatchDescription::~BatchDescription() {
  manifest_.mutable_contigs()->UnsafeArenaExtractSubrange(0, manifest_.contigs_size(), nullptr);
}

std::string BatchDescription::format_header_text() const {
  std::string text = manifest_.header_text();
  text.insert(contig_lines_offset_, contigs_->message.header_text());
  return text;
}

const std::string& BatchDescription::get_header_text() const {
  const MutexLock lock(mutex_);
  if (!header_text_) header_text_ = std::make_unique<const std::string>(format_header_text());
  return *header_text_;
}

}  // namespace fidelis
