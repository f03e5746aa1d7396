# Only the taketurns program uses it.
if(TAKETURNS_LAB)
  find_package(nlohmann_json REQUIRED)
  taketurns_module(doctor taketurns_endpoint nlohmann_json::nlohmann_json)
endif()
