cmake_minimum_required(VERSION 3.25)
if(NOT CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  set(CMAKE_CXX_COMPILER clang++-19)
endif()
project(fidelis VERSION 0.4.0 LANGUAGES CXX)

option(FIDELIS_BUILD_TESTS "Build the tests and the benchmarks" ON)
set(FIDELIS_SANITIZERS "" CACHE STRING "Value of -fsanitize=; empty for none")

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/libraries.cmake)
include(cmake/api.cmake)

if(FIDELIS_BUILD_TESTS)
  enable_testing()
  include(cmake/tests.cmake)
endif()

# Components with build rules of their own.
file(GLOB component_files CONFIGURE_DEPENDS
     python/CMakeLists.txt deploy/CMakeLists.txt tests/*/CMakeLists.txt)
foreach(component_file IN LISTS component_files)
  cmake_path(GET component_file PARENT_PATH component_directory)
  if(FIDELIS_BUILD_TESTS OR NOT component_directory MATCHES "/tests/[^/]+$")
    add_subdirectory(${component_directory})
  endif()
endforeach()
