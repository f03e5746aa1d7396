# The policy is apart from the rest, so that the model can use it alone and the tests can replace it.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX burst_policy)
add_library(nccl_class_wrapper OBJECT ${sources})
add_library(nccl_class_policy OBJECT burst_policy.cpp)
foreach(part nccl_class_wrapper nccl_class_policy)
  target_include_directories(${part} PUBLIC ${PROJECT_SOURCE_DIR}/bindings)
  target_link_libraries(${part} PUBLIC taketurns_control)
endforeach()
# The inner plugin's table has the same name as the wrapper's.
target_link_options(nccl_class_wrapper INTERFACE LINKER:-Bsymbolic)

taketurns_nccl_plugin(taketurns-classes)
target_link_libraries(nccl_net_taketurns-classes PRIVATE nccl_class_wrapper nccl_class_policy ${CMAKE_DL_LIBS})
taketurns_install_nccl_plugin(taketurns-classes)
