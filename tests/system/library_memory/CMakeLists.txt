# It replaces malloc, as the sanitizers do.
if(NOT TAKETURNS_SANITIZE)
  taketurns_test(library_memory taketurns_endpoint)
endif()
