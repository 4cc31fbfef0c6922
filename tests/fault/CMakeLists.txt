# Preloaded into every process of a test cluster, so it must not need a sanitizer's runtime.
add_library(fidelis_fault_shim MODULE fault_shim.cc)
target_compile_options(fidelis_fault_shim PRIVATE -fno-sanitize=all -fvisibility=default)
target_link_options(fidelis_fault_shim PRIVATE -fno-sanitize=all)
set_target_properties(fidelis_fault_shim PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                                    ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
