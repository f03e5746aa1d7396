taketurns_test(promises taketurns_sim taketurns_audit)
if(TAKETURNS_SANITIZE)
  # These measure the controller over millions of packets, which would take sanitizers ten minutes.
  set_source_files_properties(bound_test.cpp ecmp_scenarios_test.cpp samples_test.cpp shipped_scenarios_test.cpp
                              wearing_off_test.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()
