taketurns_test(launch taketurns_launch)
if(NOT TAKETURNS_SANITIZE)
  taketurns_pytest(run_command)
endif()
