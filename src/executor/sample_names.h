#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "proto/manifest.pb.h"

namespace fidelis {

/// A list of names that shares the manifest parts which hold them, so that it copies no text.
class SampleNames {
 public:
  void append_name(const std::shared_ptr<const proto::Manifest>& part, int name_index) {
    if (parts_.empty() || parts_.back() != part) parts_.push_back(part);
    names_.emplace_back(part->sample_names(name_index));
  }

  std::string_view operator[](size_t index) const { return names_[index]; }
  const std::vector<std::shared_ptr<const proto::Manifest>>& get_parts() const { return parts_; }
  size_t size() const { return names_.size(); }
  bool empty() const { return names_.empty(); }
  auto begin() const { return names_.begin(); }
  auto end() const { return names_.end(); }

 private:
  std::vector<std::shared_ptr<const proto::Manifest>> parts_;
  std::vector<std::string_view> names_;
};

}  // namespace fidelis
