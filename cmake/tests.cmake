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

# Under a sanitizer these take minutes, so their test cases are divided among several processes.
set(sharded_libraries catalog catalog_simulation liveness placement tile_codec)
set(shard_indexes 0 1 2 3)
list(LENGTH shard_indexes shard_count)

# tests/unit/<library>/ becomes <library>_test.
file(GLOB test_directories CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/*)
foreach(directory IN LISTS test_directories)
  cmake_path(GET directory FILENAME library_name)
  add_directory_executable(${library_name}_test ${directory} ${fidelis_executable_libraries}
                           GTest::gmock GTest::gtest_main ${rapidcheck_LIBRARY})
  if(library_name IN_LIST sharded_libraries)
    foreach(index IN LISTS shard_indexes)
      add_test(NAME ${library_name}_test_${index} COMMAND ${library_name}_test)
      # ctest starts the tests with the highest cost first.
      set_tests_properties(
        ${library_name}_test_${index}
        PROPERTIES COST 100 ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
    endforeach()
  elseif(TARGET ${library_name}_test)
    add_test(NAME ${library_name}_test COMMAND ${library_name}_test)
  endif()
endforeach()

file(GLOB cohort_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tools/cohort/*.cc)
add_library(fidelis_cohort STATIC ${cohort_files})
target_include_directories(fidelis_cohort PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(fidelis_cohort PUBLIC fidelis_client)

# bench/<name>/ and tools/<name>/ become fidelis-<name>; tools/cohort/ is linked into each of them.
file(GLOB program_directories CONFIGURE_DEPENDS
     ${PROJECT_SOURCE_DIR}/bench/* ${PROJECT_SOURCE_DIR}/tools/*)
list(FILTER program_directories EXCLUDE REGEX "/(tools/cohort|bench/client|bench/emulator)$")
foreach(directory IN LISTS program_directories)
  cmake_path(GET directory FILENAME program_name)
  add_directory_executable(fidelis-${program_name} ${directory} ${fidelis_executable_libraries}
                           fidelis_cohort benchmark::benchmark)
  # The tests run only these two.
  if(FIDELIS_SANITIZERS AND TARGET fidelis-${program_name}
     AND NOT program_name MATCHES "^(generate|load)$")
    set_target_properties(fidelis-${program_name} PROPERTIES EXCLUDE_FROM_ALL ON)
  endif()
endforeach()
target_sources(fidelis-answers PRIVATE tools/generate/bcf_records.cc)

if(NOT FIDELIS_SANITIZERS)
  add_directory_executable(fidelis-client ${PROJECT_SOURCE_DIR}/bench/client fidelis_api
                           ${isal_LIBRARY})
  target_link_options(fidelis-client PRIVATE -Wl,-rpath,${PROJECT_BINARY_DIR})
  add_library(fidelis_emulator MODULE bench/emulator/emulator.cc)
  target_compile_options(fidelis_emulator PRIVATE -fvisibility=default)
  set_target_properties(fidelis_emulator PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                                    ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endif()
