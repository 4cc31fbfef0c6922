# One header of each library that is compiled into the program.
set(compiled_headers CLI/CLI.hpp boost/version.hpp google/protobuf/message.h
    nlohmann/json.hpp spdlog/spdlog.h toml++/toml.h)
list(TRANSFORM compiled_headers PREPEND /usr/include/)

# Copies the copyright files of the Debian packages that own the other arguments to `destination`,
# which is relative to the installation prefix.
function(install_licenses destination)
  set(patterns ${ARGN})
  # A package may list a file under /lib that is found under /usr/lib.
  list(TRANSFORM patterns REPLACE "^/usr" "*")
  execute_process(COMMAND dpkg-query --search ${patterns} OUTPUT_VARIABLE owners ERROR_QUIET)
  string(REGEX MATCHALL "[^\n]+" owners "${owners}")
  list(TRANSFORM owners REPLACE ":.*" "")
  foreach(package IN LISTS owners)
    if(EXISTS /usr/share/doc/${package}/copyright)
      file(REAL_PATH /usr/share/doc/${package}/copyright copyright_file)
      file(INSTALL ${copyright_file} DESTINATION ${CMAKE_INSTALL_PREFIX}/${destination}/${package})
    endif()
  endforeach()
endfunction()
