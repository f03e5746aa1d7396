# The steady scripts, which CTest runs only with `-C long`. Those about PyTorch need the wheel in $TORCH_PYTHON.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS steady.txt)
file(STRINGS steady.txt names)
foreach(name IN LISTS names)
  taketurns_script_test(reproducers.${name} ${CMAKE_CURRENT_SOURCE_DIR}/run.py ${name} CONFIGURATIONS long
                        PROPERTIES ENVIRONMENT TAKETURNS=${PROJECT_BINARY_DIR}/taketurns)
endforeach()
