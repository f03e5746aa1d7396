find_package(CLI11 REQUIRED)
add_executable(simulated_group simulated_group.cpp)
target_include_directories(simulated_group PRIVATE ${test_folders})
target_link_libraries(simulated_group PRIVATE taketurns_collective taketurns_sim CLI11::CLI11)
