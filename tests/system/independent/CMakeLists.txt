set(check ${CMAKE_CURRENT_SOURCE_DIR}/check.py --program ${PROJECT_BINARY_DIR}/taketurns)

# One round of the checks that hold no tight limit on wall-clock time.
taketurns_script_test(independent.faults ${check} --seconds 3 --jobs 3
                      --only planted-faults repeated-steps queue-limit dying-paths group-exits)

# Every steady check at length, which CTest runs only with `-C long`.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS check.py)
execute_process(COMMAND ${Python_EXECUTABLE} -B ${check} --steady --list OUTPUT_VARIABLE names COMMAND_ERROR_IS_FATAL ANY)
separate_arguments(names UNIX_COMMAND ${names})
foreach(name IN LISTS names)
  taketurns_script_test(independent.${name} ${check} --seconds 20 --jobs 1 --only ${name} CONFIGURATIONS long
                        PROPERTIES SKIP_REGULAR_EXPRESSION "0 passed, 0 failed, 1 skipped")
endforeach()
