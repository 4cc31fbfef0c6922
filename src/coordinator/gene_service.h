#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/mutex.h"
#include "catalog/coordinator_context.h"
#include "coordinator/planning/matrix_index.h"
#include "model/annotation_assembly.h"
#include "model/landmark_genes.h"
#include "proto/genes.pb.h"

namespace fidelis {

/// Stores the gene annotation in the catalog, and looks up names in it. An import is a catalog
/// event, whose record holds the annotation.
class GeneService {
 public:
  GeneService(const CoordinatorContext& context, MatrixIndexCache& indexes);

 private:
  struct GeneTable {
    std::map<std::string, std::vector<proto::Interval>> intervals;
    StatedAssembly assembly;
    bool is_of_earlier_release = false;
    /// The rest is set only with `is_of_earlier_release`.
    bool is_confirmed = false;
    bool has_joined_copies = false;
    std::map<std::string, uint64_t> last_gene_starts;
    LandmarkGenes landmarks;
    /// Of the genes that are long enough to be joined copies, unless the format rules that out.
    std::set<std::string> possibly_joined_names;
  };

  Result<proto::Empty> import_genes(const proto::ImportGenesRequest& request);
  Result<proto::Empty> confirm_genes(const proto::ConfirmGenesRequest& request);
  Status attempt_import(const CatalogSnapshot& snapshot, std::string_view frame);
  Result<proto::FindGenesResponse> find_genes(const proto::FindGenesRequest& request);
  Result<std::shared_ptr<const GeneTable>> get_table(const CatalogSnapshot& snapshot);

  const CoordinatorContext& context_;
  MatrixIndexCache& indexes_;
  Mutex mutex_;
  /// The table of the annotation with this digest.
  std::string table_digest_ FIDELIS_GUARDED_BY(mutex_);
  std::shared_ptr<const GeneTable> table_ FIDELIS_GUARDED_BY(mutex_);
};

}  // namespace fidelis
