taketurns_nccl_plugin(idle idle_plugin.cpp)

find_package(CLI11 REQUIRED)
add_executable(classes_bench main.cpp)
target_include_directories(classes_bench PRIVATE ${PROJECT_SOURCE_DIR}/bindings ${test_folders})
target_link_libraries(classes_bench PRIVATE taketurns_os CLI11::CLI11 ${CMAKE_DL_LIBS})
add_dependencies(classes_bench nccl_net_taketurns-classes nccl_net_tcp nccl_net_idle)
