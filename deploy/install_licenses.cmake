# One header of each library that is compiled into the program.
set(compiled_headers CLI/CLI.hpp boost/version.hpp google/protobuf/message.h hwy/highway.h
    nlohmann/json.hpp spdlog/spdlog.h toml++/toml.h)
list(TRANSFORM compiled_headers PREPEND /usr/include/)

# Sets `output` to the shared libraries of a binary, except glibc, which must match the host's
# loader. The other arguments are EXECUTABLES, LIBRARIES or MODULES, and its path.
function(list_runtime_libraries output)
  file(GET_RUNTIME_DEPENDENCIES ${ARGN} RESOLVED_DEPENDENCIES_VAR libraries
       PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|dl|m|pthread|resolv|rt)\\.so")
  set(${output} ${libraries} PARENT_SCOPE)
endfunction()

# Copies the copyright files of the Debian packages that own the other arguments to `destination`,
# which is relative to the installation prefix.
function(install_licenses destination)
  set(patterns)
  foreach(path IN LISTS ARGN)
    file(REAL_PATH ${path} real_path)
    list(APPEND patterns ${real_path})
  endforeach()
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
