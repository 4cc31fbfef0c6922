#pragma once

#include <span>
#include <string>

#include "proto/manifest.pb.h"
#include "proto/stripe.pb.h"

namespace fidelis {

/// Sets `slot.intervals` to the spans of its site group, without those that hold few of its sites.
/// `contig_names` is indexed by SiteSpan.contig_index.
void set_slot_intervals(const proto::SiteGroup& site_group,
                        std::span<const std::string> contig_names, proto::Slot& slot);

}  // namespace fidelis
