add_test(NAME hosts.networks COMMAND ${Python_EXECUTABLE} -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(hosts.networks PROPERTIES TIMEOUT 600 LABELS hosts ENVIRONMENT TAKETURNS_BUILD=${PROJECT_BINARY_DIR})

taketurns_reproducer(hosts network/interface-waits-for-the-name-server.py SKIP_RETURN_CODE 2)
