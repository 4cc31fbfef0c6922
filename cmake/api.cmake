# libfidelis.so implements include/fidelis, and exports nothing else. Its install rules are in
# deploy/CMakeLists.txt.
add_library(fidelis_api SHARED $<TARGET_OBJECTS:fidelis_client>)
target_link_libraries(fidelis_api PRIVATE fidelis_ingest)
target_include_directories(fidelis_api INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                 $<INSTALL_INTERFACE:include>)
target_compile_features(fidelis_api INTERFACE cxx_std_20)
set(version_script ${PROJECT_SOURCE_DIR}/src/client/api/exported_symbols.map)
target_link_options(fidelis_api PRIVATE -Wl,--version-script=${version_script})
set_target_properties(fidelis_api PROPERTIES
                      OUTPUT_NAME fidelis EXPORT_NAME client LINK_DEPENDS ${version_script}
                      SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
if(FIDELIS_SANITIZERS)
  set_target_properties(fidelis_api PROPERTIES EXCLUDE_FROM_ALL ON)
else()
  target_link_options(fidelis_api PRIVATE -Wl,--no-undefined)
endif()
