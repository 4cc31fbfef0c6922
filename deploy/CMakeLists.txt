# The bundle and the .deb, which `make packages` builds. The wheel has install rules of its own.
if(SKBUILD)
  return()
endif()

# DT_RPATH, unlike DT_RUNPATH, also finds the dependencies of the bundled libraries. Without
# BUILD_WITH_INSTALL_RPATH, CMake reserves its space with empty entries, which make the programs of
# the build tree load libraries from the working directory.
function(install_program target component)
  set_target_properties(${target} PROPERTIES INSTALL_RPATH "$ORIGIN/../lib"
                                             BUILD_WITH_INSTALL_RPATH ON)
  set_property(TARGET ${target} APPEND PROPERTY LINK_OPTIONS -Wl,--disable-new-dtags)
  install(TARGETS ${target} RUNTIME DESTINATION bin COMPONENT ${component} ${ARGN})
  install(CODE "set(binary EXECUTABLES \"$<TARGET_FILE:${target}>\")
                set(library_directory lib)" COMPONENT ${component} ${ARGN})
  install(SCRIPT install_libraries.cmake COMPONENT ${component} ${ARGN})
endfunction()

install_program(fidelis runtime)
install(SCRIPT install_etcd.cmake COMPONENT runtime)
install(DIRECTORY systemd prometheus ${PROJECT_SOURCE_DIR}/docs DESTINATION share COMPONENT runtime
        PATTERN "*_test.yml" EXCLUDE)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md ${PROJECT_SOURCE_DIR}/README.md DESTINATION share
        COMPONENT runtime)

# `cmake --install build/release --prefix DIR --component api` installs the C++ API. The library's
# dependencies have a directory of their own, so that a program does not load them for itself.
set_target_properties(fidelis_api PROPERTIES INSTALL_RPATH "$ORIGIN/fidelis"
                                             BUILD_WITH_INSTALL_RPATH ON)
target_link_options(fidelis_api PRIVATE -Wl,--disable-new-dtags)
set(api_options COMPONENT api EXCLUDE_FROM_ALL)
install(TARGETS fidelis_api EXPORT fidelis-targets LIBRARY DESTINATION lib ${api_options})
install(CODE "set(binary LIBRARIES \"$<TARGET_FILE:fidelis_api>\")
              set(library_directory lib/fidelis)" ${api_options})
install(SCRIPT install_libraries.cmake ${api_options})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ DESTINATION include ${api_options})
install(FILES api/scan_client.h DESTINATION include/client/scan ${api_options})
include(CMakePackageConfigHelpers)
write_basic_package_version_file(fidelis-config-version.cmake COMPATIBILITY SameMajorVersion)
install(EXPORT fidelis-targets NAMESPACE fidelis:: DESTINATION lib/cmake/fidelis ${api_options})
install(FILES api/fidelis-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/fidelis-config-version.cmake
        DESTINATION lib/cmake/fidelis ${api_options})

# Only in the .deb.
install(DIRECTORY systemd/ DESTINATION /lib/systemd/system COMPONENT system EXCLUDE_FROM_ALL)
file(CREATE_LINK /opt/fidelis/bin/fidelis ${CMAKE_CURRENT_BINARY_DIR}/fidelis SYMBOLIC)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/fidelis DESTINATION /usr/bin COMPONENT system
        EXCLUDE_FROM_ALL)

# `cmake --install build/release --prefix DIR --component benchmarks` adds these to a bundle.
get_directory_property(targets DIRECTORY ${PROJECT_SOURCE_DIR} BUILDSYSTEM_TARGETS)
list(FILTER targets INCLUDE REGEX "^fidelis-")
foreach(target IN LISTS targets)
  install_program(${target} benchmarks EXCLUDE_FROM_ALL)
endforeach()

set(CPACK_GENERATOR TGZ DEB)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR}/packages)
set(CPACK_PACKAGE_CONTACT "The Fidelis developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Distributed store for genotype matrices")
set(CPACK_PACKAGE_DESCRIPTION "The client, the storage node, the coordinator and its etcd.")
set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_SOURCE_DIR}/package_options.cmake)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
# The programs and the bundled libraries need the glibc of the host that built them.
execute_process(COMMAND getconf GNU_LIBC_VERSION OUTPUT_VARIABLE glibc COMMAND_ERROR_IS_FATAL ANY)
string(REGEX MATCH "[0-9.]+" glibc_version "${glibc}")
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libc6 (>= ${glibc_version}), passwd")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
include(CPack)
