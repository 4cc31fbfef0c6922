# tests/fuzz/NAME_fuzzer.cc becomes NAME_fuzzer. Without libFuzzer's instrumentation it is only
# compiled, so that the linters and the compiler still check it.
file(GLOB fuzzer_files CONFIGURE_DEPENDS *_fuzzer.cc)
add_custom_target(fuzzers)
foreach(fuzzer_file IN LISTS fuzzer_files)
  cmake_path(GET fuzzer_file STEM name)
  if(FIDELIS_SANITIZERS MATCHES "fuzzer-no-link")
    add_executable(${name} ${fuzzer_file})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT ${fuzzer_file})
  endif()
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name} PRIVATE fidelis_codec fidelis_formats fidelis_operators fidelis_rpc
                                        fidelis_storage)
  add_dependencies(fuzzers ${name})
endforeach()
