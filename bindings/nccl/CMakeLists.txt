include(GNUInstallDirs)

# taketurns_nccl_plugin(NAME SOURCE...) makes the target nccl_net_NAME, which NCCL loads for NCCL_NET_PLUGIN=NAME.
function(taketurns_nccl_plugin name)
  set(symbols ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/exported-symbols.map)
  add_library(nccl_net_${name} SHARED ${ARGN})
  target_include_directories(nccl_net_${name} PRIVATE ${PROJECT_SOURCE_DIR}/bindings)
  # NCCL unloads a plugin with its last communicator, but handlers for fork and exit must stay.
  target_link_options(nccl_net_${name} PRIVATE LINKER:--version-script=${symbols},--no-undefined,-z,nodelete)
  set_target_properties(nccl_net_${name} PROPERTIES OUTPUT_NAME nccl-net-${name} LINK_DEPENDS ${symbols}
                                                    LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
endfunction()

function(taketurns_install_nccl_plugin name)
  # An RPATH, unlike a RUNPATH, leaves the program's own search path in force, and with it conda's newer libstdc++.
  target_link_options(nccl_net_${name} PRIVATE LINKER:--disable-new-dtags)
  taketurns_run_path(nccl_net_${name} $ORIGIN)
  # AMD's RCCL looks for a plugin under its own prefix.
  file(CREATE_LINK libnccl-net-${name}.so ${PROJECT_BINARY_DIR}/librccl-net-${name}.so SYMBOLIC)
  install(TARGETS nccl_net_${name})
  install(FILES ${PROJECT_BINARY_DIR}/librccl-net-${name}.so TYPE LIB)
  install(TARGETS nccl_net_${name} LIBRARY DESTINATION taketurns/lib COMPONENT wheel EXCLUDE_FROM_ALL)
endfunction()

# It holds its own copy of the library, so that it is one file to put on the library path.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
taketurns_nccl_plugin(taketurns ${sources})
target_link_libraries(nccl_net_taketurns PRIVATE taketurns_endpoint)
taketurns_install_nccl_plugin(taketurns)
install(FILES taketurns_nccl.py taketurns_nccl.pth DESTINATION . COMPONENT wheel EXCLUDE_FROM_ALL)
