# Installs the shared libraries of ${binary} in ${library_directory}. ${binary} is as for
# list_runtime_libraries().
include(${CMAKE_CURRENT_LIST_DIR}/install_licenses.cmake)

list_runtime_libraries(libraries ${binary})
foreach(library IN LISTS libraries)
  cmake_path(GET library FILENAME library_name)
  file(REAL_PATH ${library} library_file)
  file(INSTALL DESTINATION ${CMAKE_INSTALL_PREFIX}/${library_directory} TYPE FILE
       RENAME ${library_name} FILES ${library_file})
endforeach()
# The programs link these statically, unlike the Python module.
set(static_headers htslib/vcf.h libdeflate.h lzma.h openssl/ssl.h zlib.h zstd.h)
list(TRANSFORM static_headers PREPEND /usr/include/)
install_licenses(share/licenses ${libraries} ${compiled_headers} ${static_headers})
