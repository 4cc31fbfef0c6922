find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
# Loading these as shared libraries resolves 8,000 symbols in every `fidelis` command
# (journal/start-up.md). Not all archives are position-independent, so a Python module cannot
# contain them.
if(NOT SKBUILD AND NOT FIDELIS_BUILD_PYTHON)
  set(OPENSSL_USE_STATIC_LIBS ON)
  set(Protobuf_USE_STATIC_LIBS ON)
  set(static_libraries deflate hts z zstd)
  # Exported, OpenSSL's gf_mul() would replace the one that ISA-L calls.
  add_link_options(-Wl,--exclude-libs=libcrypto.a)
endif()
find_package(OpenSSL 3 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)

foreach(library_name deflate hts hwy isal mimalloc xxhash z zstd)
  set(file_name ${library_name})
  if(library_name IN_LIST static_libraries)
    set(file_name lib${library_name}.a)
  endif()
  find_library(${library_name}_LIBRARY ${file_name} NO_CACHE REQUIRED)
endforeach()
if(hts_LIBRARY MATCHES "\\.a$")
  # The archive's own dependencies. libhts-dev installs only the run-time files of the first two.
  foreach(file_name libbz2.so.1.0 libhtscodecs.so.2 liblzma.a)
    find_library(${file_name}_LIBRARY ${file_name} REQUIRED)
    list(APPEND hts_LIBRARY ${${file_name}_LIBRARY})
  endforeach()
endif()
