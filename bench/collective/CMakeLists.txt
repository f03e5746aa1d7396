find_package(CLI11 REQUIRED)
add_executable(real_group real_group.cpp)
target_link_libraries(real_group PRIVATE taketurns_group taketurns_kernel taketurns_util CLI11::CLI11)
