#include "model/assembly_lengths.h"

#include <algorithm>
#include <array>
#include <string>

#include "model/refseq_chromosomes.h"

namespace fidelis {
namespace {

constexpr size_t kAutosomeCount = 22;

struct Assembly {
  std::string_view name;
  /// Of chromosomes 1 to 22, X and Y; 0 for one that the species lacks.
  std::array<uint32_t, kAutosomeCount + 2> lengths;
};

/// list_chromosomes() has those of GRCh37 and GRCh38.
constexpr Assembly kOtherAssemblies[] = {
    {"NCBI36",
     {247249719, 242951149, 199501827, 191273063, 180857866, 170899992, 158821424, 146274826,
      140273252, 135374737, 134452384, 132349534, 114142980, 106368585, 100338915, 88827254,
      78774742,  76117153,  63811651,  62435964,  46944323,  49691432,  154913754, 57772954}},
    {"T2T-CHM13",
     {248387328, 242696752, 201105948, 193574945, 182045439, 172126628, 160567428, 146259331,
      150617247, 134758134, 135127769, 133324548, 113566686, 101161492, 99753195,  96330374,
      84276897,  80542538,  61707364,  66210255,  45090682,  51324926,  154259566, 62460029}},
    {"GRCm38",
     {195471971, 182113224, 160039680, 156508116, 151834684, 149736546, 145441459, 129401213,
      124595110, 130694993, 122082543, 120129022, 120421639, 124902244, 104043685, 98207768,
      94987271,  90702639,  61431566,  0,         0,         0,         171031299, 91744698}},
    {"GRCm39",
     {195154279, 181755017, 159745316, 156860686, 151758149, 149588044, 144995196, 130127694,
      124359700, 130530862, 121973369, 120092757, 120883175, 125139656, 104073951, 98008968,
      95294699,  90720763,  61420004,  0,         0,         0,         169476592, 91455967}}};

/// Returns the index in Assembly::lengths, or their number for another contig.
size_t find_chromosome_index(std::string_view normal_form) {
  size_t index = 0;
  while (index < kAutosomeCount && normal_form != std::to_string(index + 1)) ++index;
  if (index < kAutosomeCount || normal_form == "x") return index;
  return normal_form == "y" ? index + 1 : index + 2;
}

}  // namespace

std::string_view find_length_assembly(std::string_view normal_form, uint64_t length) {
  if (length == 0 || normal_form.size() > 2) return "";
  const size_t index = find_chromosome_index(normal_form);
  if (index == kAutosomeCount + 2) return "";
  for (const std::string_view name : {"GRCh37", "GRCh38"}) {
    if (list_chromosomes(name)[index].length == length) return name;
  }
  const Assembly* const assembly = std::ranges::find(
      kOtherAssemblies, length, [&](const Assembly& other) { return other.lengths[index]; });
  return assembly == std::end(kOtherAssemblies) ? "" : assembly->name;
}

}  // namespace fidelis
