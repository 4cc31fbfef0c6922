find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
# Loading libprotobuf.so resolves 3,500 symbols in every `fidelis` command (journal/start-up.md).
# The archive is not position-independent, so a Python module cannot contain it.
if(NOT SKBUILD AND NOT FIDELIS_BUILD_PYTHON)
  set(Protobuf_USE_STATIC_LIBS ON)
endif()
find_package(Protobuf REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)

foreach(library_name deflate hts hwy isal mimalloc xxhash z zstd)
  find_library(${library_name}_LIBRARY ${library_name} REQUIRED)
endforeach()
