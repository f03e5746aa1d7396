taketurns_module(sim taketurns_baselines taketurns_scenario taketurns_workload taketurns_endpoint taketurns_core)

# The members of Params by name, so that no second list needs keeping.
set(params_header ${PROJECT_SOURCE_DIR}/src/control/params.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${params_header})
file(READ ${params_header} params)
string(REGEX MATCHALL "\n  (double|Seconds|Duration) [a-z_0-9]+" params "${params}")
list(TRANSFORM params REPLACE ".* ([a-z_0-9]+)$" "{\"\\1\", &Params::\\1}")
list(JOIN params ",\n" params)
file(CONFIGURE OUTPUT params_list.inc CONTENT "${params},\n")
target_include_directories(taketurns_sim PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
