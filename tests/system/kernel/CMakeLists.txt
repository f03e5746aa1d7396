taketurns_test(kernel taketurns_kernel)
if(NOT TAKETURNS_SANITIZE)
  taketurns_pytest(kernel_fabric)
endif()
