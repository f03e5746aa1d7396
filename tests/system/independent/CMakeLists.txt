set(check ${CMAKE_CURRENT_SOURCE_DIR}/check.py --program ${PROJECT_BINARY_DIR}/taketurns)

# One round of the checks that hold no tight limit on wall-clock time.
taketurns_script_test(independent.faults ${check} --seconds 3 --jobs 3
                      --only planted-faults repeated-steps queue-limit dying-paths group-exits)

# Promises 3 and 4 under faults. With a fixed seed and no time to fill, each run is the same.
foreach(name simulated-churn simulated-outages simulated-overlapping-faults)
  taketurns_script_test(independent.${name} ${check} --seconds 0 --seed 1 --jobs 1 --only ${name}
                        PROPERTIES TIMEOUT 2400 LABELS virtual-time)
endforeach()

# Every steady check at length, which CTest runs only with `-C long`.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS check.py)
execute_process(COMMAND ${Python_EXECUTABLE} -B ${check} --steady --list OUTPUT_VARIABLE names COMMAND_ERROR_IS_FATAL ANY)
separate_arguments(names UNIX_COMMAND ${names})
foreach(name IN LISTS names)
  taketurns_script_test(independent.${name} ${check} --seconds 20 --jobs 1 --only ${name} CONFIGURATIONS long
                        PROPERTIES SKIP_REGULAR_EXPRESSION "0 passed, 0 failed, 1 skipped")
endforeach()
