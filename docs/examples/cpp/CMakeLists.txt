cmake_minimum_required(VERSION 3.25)
project(depths LANGUAGES CXX)

find_package(fidelis 0.1 REQUIRED)
add_executable(print_depths print_depths.cc)
target_link_libraries(print_depths PRIVATE fidelis::client)
add_executable(print_carriers print_carriers.cc)
target_link_libraries(print_carriers PRIVATE fidelis::client)
