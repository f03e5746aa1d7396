taketurns_nccl_plugin(trace trace_plugin.cpp)
target_link_libraries(nccl_net_trace PRIVATE ${CMAKE_DL_LIBS})

taketurns_nccl_plugin(tcp tcp_plugin.cpp)
target_link_libraries(nccl_net_tcp PRIVATE taketurns_endpoint)

find_package(CLI11 REQUIRED)
add_executable(nccl_bench main.cpp)
target_include_directories(nccl_bench PRIVATE ${PROJECT_SOURCE_DIR}/bindings ${test_folders})
target_link_libraries(nccl_bench PRIVATE taketurns_endpoint CLI11::CLI11 ${CMAKE_DL_LIBS})
add_dependencies(nccl_bench nccl_net_taketurns nccl_net_tcp)
