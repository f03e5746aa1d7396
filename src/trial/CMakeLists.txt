# Only the taketurns program uses it.
if(TAKETURNS_LAB)
  find_package(nlohmann_json REQUIRED)
  taketurns_module(trial taketurns_group taketurns_doctor taketurns_status nlohmann_json::nlohmann_json)
  # The TCP ring's sums and the jobs' checks must keep up with a fast link, so they need vector instructions.
  target_compile_options(taketurns_trial PRIVATE -ftree-vectorize)
endif()
