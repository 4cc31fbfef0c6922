# CPack reads this once for each generator.
list(GET CPACK_INSTALL_CMAKE_PROJECTS 0 build_directory)
set(CPACK_INSTALL_CMAKE_PROJECTS ${build_directory} fidelis runtime /)
if(CPACK_GENERATOR STREQUAL "DEB")
  list(APPEND CPACK_INSTALL_CMAKE_PROJECTS ${build_directory} fidelis system /)
  set(CPACK_PACKAGING_INSTALL_PREFIX /opt/fidelis)
endif()
