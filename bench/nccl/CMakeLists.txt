taketurns_nccl_plugin(trace trace_plugin.cpp)
target_link_libraries(nccl_net_trace PRIVATE ${CMAKE_DL_LIBS})
