find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(taketurns_program ${sources})
set_target_properties(taketurns_program PROPERTIES OUTPUT_NAME taketurns RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_include_directories(taketurns_program PRIVATE ${PROJECT_SOURCE_DIR})
target_compile_definitions(taketurns_program PRIVATE TAKETURNS_VERSION="${PROJECT_VERSION}")
target_link_libraries(taketurns_program PRIVATE taketurns_launch taketurns_sim taketurns_report taketurns_transfer
                                                taketurns_central taketurns_doctor taketurns_status taketurns_trial
                                                CLI11::CLI11)
