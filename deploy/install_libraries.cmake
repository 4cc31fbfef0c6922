# Installs the shared libraries of ${binary} in ${library_directory}, except glibc, which must match
# the host's loader. ${binary} is a keyword of file(GET_RUNTIME_DEPENDENCIES) and a path.
include(${CMAKE_CURRENT_LIST_DIR}/install_licenses.cmake)

file(GET_RUNTIME_DEPENDENCIES ${binary} RESOLVED_DEPENDENCIES_VAR libraries
     PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|dl|m|pthread|resolv|rt)\\.so")
set(library_files)
foreach(library IN LISTS libraries)
  cmake_path(GET library FILENAME library_name)
  file(REAL_PATH ${library} library_file)
  file(INSTALL DESTINATION ${CMAKE_INSTALL_PREFIX}/${library_directory} TYPE FILE
       RENAME ${library_name} FILES ${library_file})
  list(APPEND library_files ${library_file})
endforeach()
# The programs link these statically, unlike the Python module.
set(static_headers htslib/vcf.h libdeflate.h lzma.h openssl/ssl.h zlib.h zstd.h)
list(TRANSFORM static_headers PREPEND /usr/include/)
install_licenses(share/licenses ${library_files} ${compiled_headers} ${static_headers})
