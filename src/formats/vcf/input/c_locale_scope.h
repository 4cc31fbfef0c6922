#pragma once

#include <clocale>

namespace fidelis {

/// Gives the calling thread the C locale. strtod(), with which htslib parses numbers, would
/// otherwise expect the decimal separator of the program that has loaded this library.
class CLocaleScope {
 public:
  CLocaleScope() {
    static const locale_t kLocale = newlocale(LC_ALL_MASK, "C", nullptr);
    previous_locale_ = uselocale(kLocale);
  }
  CLocaleScope(const CLocaleScope&) = delete;
  CLocaleScope& operator=(const CLocaleScope&) = delete;
  ~CLocaleScope() { uselocale(previous_locale_); }

 private:
  locale_t previous_locale_;
};

}  // namespace fidelis
