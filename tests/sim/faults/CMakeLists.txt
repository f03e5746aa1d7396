find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS search/*.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(fault_trials STATIC ${sources})
target_include_directories(fault_trials PUBLIC ${test_folders})
target_link_libraries(fault_trials PUBLIC taketurns_sim taketurns_endpoint)

add_executable(fault_search search/main.cpp)
target_link_libraries(fault_search PRIVATE fault_trials CLI11::CLI11)

taketurns_test(faults fault_trials)
