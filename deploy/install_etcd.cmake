# Bundles etcd. Debian's etcd-server package would also start a member of its own on every host.
include(${CMAKE_CURRENT_LIST_DIR}/install_licenses.cmake)

find_program(etcd_program etcd REQUIRED)
file(REAL_PATH ${etcd_program} etcd_file)
file(INSTALL DESTINATION ${CMAKE_INSTALL_PREFIX}/libexec TYPE PROGRAM RENAME etcd FILES ${etcd_file})
install_licenses(share/licenses ${etcd_file})
