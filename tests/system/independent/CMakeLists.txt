# One round of the checks that hold no tight limit on wall-clock time. They need the Python module.
if(NOT TAKETURNS_SANITIZE)
  add_test(NAME independent.faults
           COMMAND ${Python_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/check.py --program ${PROJECT_BINARY_DIR}/taketurns
                   --seconds 3 --jobs 3 --only planted-faults repeated-steps queue-limit dying-paths group-exits)
  set_tests_properties(independent.faults PROPERTIES TIMEOUT 600 COST 40 LABELS independent)
endif()
