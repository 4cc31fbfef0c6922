#include "query/output/samples/term_builder.h"

#include <algorithm>

namespace fidelis {

TermBuilder::TermBuilder(const MatrixPlan& plan, const ScanSnapshot& snapshot)
    : plan_(plan), queries_(snapshot), terms_(plan.batches.size()) {}

void TermBuilder::start_block(const RowBlock& block) {
  queries_.start_block(block);
  resolver_.emplace(plan_, block);
}

void TermBuilder::add_row(const AlleleRow& row, const RowWeights& weights) {
  for (const AlleleSource& source : row.sources)
    add_listed_term(source, weights.get_weight(source.batch_index));
  for (const auto& [source, weight] : weights.allele_weights) add_listed_term(source, weight);
  for (const JointWeight& joint : weights.joint_weights) add_joint_term(joint);
  if (row.sources.size() == plan_.batches.size() && !resolver_->resolves_sources()) return;
  resolver_->start_row(row.sources, &row.allele);
  plan_.visit_absent_batches(row.sources, [&](uint32_t batch_index) {
    if (plan_.batches[batch_index].sample_count == 0) return;
    if (has_derivation(resolver_->resolve_batch(batch_index)))
      add_derivation(batch_index, weights.get_weight(batch_index));
  });
  for (const AlleleSource& source : row.sources) {
    if (resolver_->resolve_source(source.batch_index, source.site_index) != Absence::kInsideBlocks)
      continue;
    RowWeight weight = weights.get_weight(source.batch_index);
    for (const JointWeight& joint : weights.joint_weights) {
      if (joint.batch_index == source.batch_index) weight.add_reference_weight(joint.weight);
    }
    add_derivation(source.batch_index, weight);
  }
}

void TermBuilder::add_listed_term(const AlleleSource& source, const RowWeight& weight) {
  const auto [batch_index, site_index, allele_index] = source;
  terms_[batch_index].listed_terms.push_back(
      {queries_.request_site(batch_index, site_index), allele_index, weight});
  term_bytes_ += 2 * sizeof(ListedTerm);
}

void TermBuilder::add_joint_term(const JointWeight& joint) {
  if (plan_.batches[joint.batch_index].sample_count == 0) return;
  JointTerm& term = terms_[joint.batch_index].joint_terms.emplace_back();
  term.weight = joint.weight;
  term_bytes_ += 2 * (sizeof(JointTerm) + sizeof(Derivation));
  for (const std::vector<AlleleSource>& sources : joint.alleles) {
    std::vector<JointTerm::Source>& added = term.alleles.emplace_back();
    for (const auto [batch_index, site_index, allele_index] : sources) {
      added.push_back({queries_.request_site(batch_index, site_index), allele_index});
      term_bytes_ += 2 * (sizeof(JointTerm) + sizeof(Evidence));
    }
  }
}

void TermBuilder::add_derivation(uint32_t batch_index, const RowWeight& weight) {
  const Derivation& derivation = resolver_->get_derivation();
  if (!derivation.evidence.empty()) {
    derived_terms_.push_back(
        {batch_index, queries_.request_derivation(batch_index, *resolver_), weight});
    term_bytes_ += 2 * sizeof(DerivedTerm);
    return;
  }
  const auto [entry, is_new] =
      terms_[batch_index].reference_weights.try_emplace(derivation.reference_calls);
  entry->second.add_reference_weight(weight);
  // The calls of a long allele are its own, and so are kept alive by this entry alone.
  if (is_new && terms_[batch_index].reference_weights.size() > 1)
    term_bytes_ += 2 * std::span(entry->first->calls).size_bytes();
}

Result<std::vector<BatchTerms>> TermBuilder::finish_terms() {
  FIDELIS_TRY(plan_.get_status());
  std::vector<BatchQuery> queries = queries_.finish_queries();
  for (size_t index = 0; BatchTerms & terms : terms_) {
    terms.query = std::move(queries[index++]);
    terms.derived_weights.resize(terms.query.derivations.size());
    if (!std::ranges::is_sorted(terms.listed_terms, {}, &ListedTerm::site_key))
      std::ranges::sort(terms.listed_terms, {}, &ListedTerm::site_key);
  }
  for (const DerivedTerm& term : derived_terms_)
    terms_[term.batch_index].derived_weights[*term.derivation_index].add_reference_weight(
        term.weight);
  return std::move(terms_);
}

}  // namespace fidelis
