find_package(CLI11 REQUIRED)
add_executable(training_bench main.cpp)
target_include_directories(training_bench PRIVATE ${test_folders})
target_link_libraries(training_bench PRIVATE taketurns_sim CLI11::CLI11)
