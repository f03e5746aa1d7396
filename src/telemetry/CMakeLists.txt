find_package(nlohmann_json REQUIRED)
taketurns_module(telemetry taketurns_os nlohmann_json::nlohmann_json)
