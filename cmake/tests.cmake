find_package(GTest REQUIRED)
find_package(benchmark REQUIRED)
find_library(rapidcheck_LIBRARY rapidcheck REQUIRED)

# Builds the source files under `directory` into one executable.
function(add_directory_executable name directory)
  file(GLOB_RECURSE source_files CONFIGURE_DEPENDS ${directory}/*.cc)
  if(source_files)
    add_executable(${name} ${source_files})
    target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
    target_compile_definitions(${name} PRIVATE FIDELIS_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
    target_link_libraries(${name} PRIVATE ${ARGN})
  endif()
endfunction()

# tests/unit/<library>/ becomes <library>_test.
file(GLOB test_directories CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/*)
foreach(directory IN LISTS test_directories)
  cmake_path(GET directory FILENAME library_name)
  add_directory_executable(${library_name}_test ${directory} ${fidelis_executable_libraries}
                           GTest::gmock GTest::gtest_main ${rapidcheck_LIBRARY})
  if(TARGET ${library_name}_test)
    add_test(NAME ${library_name}_test COMMAND ${library_name}_test)
  endif()
endforeach()

# bench/<name>/ becomes fidelis-<name>; bench/common/ is compiled into each of them.
file(GLOB common_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/bench/common/*.cc)
if(common_files)
  add_library(fidelis_bench_common STATIC ${common_files})
  target_include_directories(fidelis_bench_common PUBLIC ${PROJECT_SOURCE_DIR})
  target_link_libraries(fidelis_bench_common PUBLIC fidelis_client)
endif()
file(GLOB bench_directories CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/bench/*)
list(REMOVE_ITEM bench_directories ${PROJECT_SOURCE_DIR}/bench/common)
foreach(directory IN LISTS bench_directories)
  cmake_path(GET directory FILENAME bench_name)
  add_directory_executable(fidelis-${bench_name} ${directory} ${fidelis_executable_libraries}
                           $<TARGET_NAME_IF_EXISTS:fidelis_bench_common> benchmark::benchmark)
endforeach()
