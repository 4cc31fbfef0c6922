option(FIDELIS_BUILD_PYTHON "Build the Python extension module; `pip install` turns it on" OFF)
if(NOT FIDELIS_BUILD_PYTHON)
  return()
endif()

find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
execute_process(COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir
                OUTPUT_VARIABLE nanobind_ROOT OUTPUT_STRIP_TRAILING_WHITESPACE)
find_package(nanobind CONFIG REQUIRED)

# mimalloc is not linked: a module must not replace the allocator of the process that loads it.
file(GLOB source_files CONFIGURE_DEPENDS native/*.cc)
nanobind_add_module(fidelis_python NOMINSIZE NB_SUPPRESS_WARNINGS ${source_files})
target_link_libraries(fidelis_python PRIVATE fidelis_client)
# For native/static_initialization.cc.
target_link_options(fidelis_python PRIVATE
  LINKER:--wrap=__cxa_guard_acquire,--wrap=__cxa_guard_release,--wrap=__cxa_guard_abort)
set_target_properties(fidelis_python PROPERTIES OUTPUT_NAME _native)
install(TARGETS fidelis_python LIBRARY DESTINATION fidelis COMPONENT python)
install(SCRIPT ${PROJECT_SOURCE_DIR}/deploy/install_licenses.cmake COMPONENT python)
# build-wheel adds the libraries themselves.
install(CODE "list_runtime_libraries(libraries MODULES $<TARGET_FILE:fidelis_python>)
              install_licenses(fidelis/licenses \${libraries} \${compiled_headers})"
        COMPONENT python)
file(GLOB_RECURSE nanobind_license ${nanobind_ROOT}/../../nanobind-*.dist-info/LICENSE)
install(FILES ${nanobind_license} DESTINATION fidelis/licenses/nanobind COMPONENT python)
