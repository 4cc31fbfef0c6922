#pragma once

#include <map>
#include <string>

#include "proto/manifest.pb.h"

namespace fidelis {

/// Returns, by contig, text that identifies where a batch has a sample of known ploidy. `zones` are
/// those of `manifest`, without the withdrawn samples. A contig with the default has no entry.
std::map<std::string, std::string> list_known_ploidies(
    const proto::Manifest& manifest,
    const google::protobuf::RepeatedPtrField<proto::PloidyZone>& zones);

}  // namespace fidelis
