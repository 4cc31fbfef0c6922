include(${CMAKE_CURRENT_LIST_DIR}/fidelis-targets.cmake)

# The target's name in the manual of 0.1.0.
if(NOT TARGET fidelis_client)
  add_library(fidelis_client ALIAS fidelis::client)
endif()
