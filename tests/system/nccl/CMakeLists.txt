taketurns_test(nccl taketurns_endpoint ${CMAKE_DL_LIBS})
target_include_directories(nccl_test PRIVATE ${PROJECT_SOURCE_DIR}/bindings)
target_compile_definitions(nccl_test PRIVATE NCCL_PLUGIN="$<TARGET_FILE:nccl_net_taketurns>")
add_dependencies(nccl_test nccl_net_taketurns)
