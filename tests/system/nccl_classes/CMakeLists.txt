# The tests hold the wrapper with a policy that chooses at random, and also load the plugin as it ships.
taketurns_test(nccl_classes nccl_class_wrapper taketurns_os ${CMAKE_DL_LIBS})
target_sources(nccl_classes_test PRIVATE ../nccl/sanitizer_options.cpp)
foreach(version 8 11)
  taketurns_nccl_plugin(empty${version} plugins/empty.cpp)
  target_compile_definitions(nccl_net_empty${version} PRIVATE TABLE=ncclNetPlugin_v${version})
endforeach()
target_compile_definitions(nccl_classes_test PRIVATE PLUGIN_FOLDER="${PROJECT_BINARY_DIR}")
add_dependencies(nccl_classes_test nccl_net_taketurns-classes nccl_net_tcp nccl_net_empty8 nccl_net_empty11)
