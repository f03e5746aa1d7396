taketurns_test(protocol taketurns_sim taketurns_endpoint)
# Its fixture has the name of a class of the library.
set_source_files_properties(lease_test.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
