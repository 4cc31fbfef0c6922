# Preloaded into the processes of a test, so they must not need a sanitizer's runtime.
foreach(name allocation_shim fault_shim)
  add_library(fidelis_${name} MODULE ${name}.cc)
  target_compile_options(fidelis_${name} PRIVATE -fno-sanitize=all -fvisibility=default)
  target_link_options(fidelis_${name} PRIVATE -fno-sanitize=all)
  set_target_properties(fidelis_${name} PROPERTIES LIBRARY_OUTPUT_DIRECTORY
                                                   ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endforeach()
