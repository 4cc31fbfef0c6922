#pragma once

#include "model/annotation_assembly.h"
#include "proto/genes.pb.h"

namespace fidelis {

/// Identifies the assembly of a gene annotation from the positions of well-known human genes.
class LandmarkGenes {
 public:
  /// Ignores a gene that is not a landmark, or is far from the landmark's position.
  void add_gene(const proto::Gene& gene);

  /// Returns false if the store states an assembly and the added genes identify none. The
  /// parameters are those of check_assembly(). Errors: kFailedPrecondition if the store has another
  /// assembly.
  Result<bool> verify_assembly(std::span<const proto::Contig> store_contigs,
                               const std::set<std::string>& store_names) const;

 private:
  struct Span {
    uint64_t start = UINT64_MAX;
    uint64_t end = 0;
  };

  /// Returns the landmarks' names by assembly; "" is any other than GRCh37 and GRCh38.
  std::map<std::string, std::vector<std::string_view>> group_by_assembly() const;

  /// By landmark index. A BED file may list a gene's exons as separate intervals.
  std::map<size_t, Span> spans_;
};

/// Returns whether `gene` is too long to be one copy.
bool spans_several_copies(const proto::Gene& gene);

/// Each landmark has a single copy.
bool is_landmark_gene(const proto::Gene& gene);

/// Ensembl gives each copy of a gene its own identifier.
bool has_ensembl_identifier(const proto::Gene& gene);

}  // namespace fidelis
