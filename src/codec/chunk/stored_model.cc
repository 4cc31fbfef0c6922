#include "codec/chunk/stored_model.h"

#include <atomic>
#include <optional>

#include "base/mutex.h"

namespace fidelis::codec {

struct StoredModel::State {
  Buffer bytes;
  Mutex mutex;
  /// Set after `model`, which then never changes.
  std::atomic<bool> is_parsed = false;
  std::optional<FieldModel> model;
};

StoredModel::StoredModel() {
  // Never destroyed, because threads may open an index while the process exits.
  static const auto* const default_model = new StoredModel(FieldModel());
  state_ = default_model->state_;
}

StoredModel::StoredModel(FieldModel model) : state_(std::make_shared<State>()) {
  BitWriter writer;
  model.write_model(writer);
  state_->bytes = Buffer::copy_from(writer.get_bytes());
  state_->model = std::move(model);
  state_->is_parsed = true;
}

StoredModel::StoredModel(ByteSpan bytes) : state_(std::make_shared<State>()) {
  state_->bytes = Buffer::copy_from(bytes);
}

ByteSpan StoredModel::get_bytes() const { return state_->bytes.get_span(); }

const FieldModel* StoredModel::load_model() const {
  State& state = *state_;
  if (!state.is_parsed) {
    const MutexLock lock(state.mutex);
    if (!state.is_parsed) {
      BitReader reader(get_bytes());
      FieldModel model = FieldModel::parse_model(reader);
      if (!reader.has_failed()) state.model = std::move(model);
      state.is_parsed = true;
    }
  }
  return state.model ? &*state.model : nullptr;
}

size_t StoredModel::get_memory_size() const {
  return sizeof(State) + get_bytes().size() + FieldModel::measure_tables(BitReader(get_bytes()));
}

}  // namespace fidelis::codec
