find_package(Threads REQUIRED)
find_package(Boost 1.81 CONFIG REQUIRED)
set(OPENSSL_ROOT_DIR "$ENV{OPENSSL_ROOT_DIR}" CACHE PATH "Prefix of the programs' OpenSSL archives")
find_package(OpenSSL 3 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)

foreach(library_name hwy isal mimalloc xxhash)
  find_library(${library_name}_LIBRARY ${library_name} NO_CACHE REQUIRED)
endforeach()

# Adds the target dependency::<name>. Programs link its archive and the remaining arguments, because
# the shared libraries would resolve 8,000 symbols in every `fidelis` command (journal/start-up.md).
# Not all archives are position-independent, so libfidelis.so and the Python module link the shared
# library.
function(add_static_dependency name)
  find_library(shared_library lib${name}.so NO_CACHE REQUIRED)
  set(is_program "$<STREQUAL:$<TARGET_PROPERTY:TYPE>,EXECUTABLE>")
  add_library(dependency::${name} INTERFACE IMPORTED)
  target_link_libraries(dependency::${name} INTERFACE "$<$<NOT:${is_program}>:${shared_library}>")
  foreach(file_name lib${name}.a ${ARGN})
    find_library(${file_name}_PATH ${file_name} NO_CACHE REQUIRED)
    target_link_libraries(dependency::${name} INTERFACE "$<${is_program}:${${file_name}_PATH}>")
  endforeach()
endfunction()

foreach(library_name deflate protobuf z zstd)
  add_static_dependency(${library_name})
endforeach()
# The headers stay the system's, like the shared libraries. Later versions of 3 have the same ABI.
foreach(library_name crypto ssl)
  if(OPENSSL_ROOT_DIR)
    find_library(lib${library_name}.a_PATH lib${library_name}.a NO_CACHE REQUIRED NO_DEFAULT_PATH
                 PATHS ${OPENSSL_ROOT_DIR} PATH_SUFFIXES lib lib64)
  endif()
  add_static_dependency(${library_name})
endforeach()
# libhts-dev installs only the run-time files of the first two.
add_static_dependency(hts libbz2.so.1.0 libhtscodecs.so.2 liblzma.a)
# Exported, OpenSSL's gf_mul() would replace the one that ISA-L calls.
add_link_options(-Wl,--exclude-libs=libcrypto.a)
