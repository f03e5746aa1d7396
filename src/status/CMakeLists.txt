# Only the taketurns program uses it.
find_package(nlohmann_json REQUIRED)
taketurns_module(status taketurns_telemetry nlohmann_json::nlohmann_json)
set_target_properties(taketurns_status PROPERTIES EXCLUDE_FROM_ALL ON)
