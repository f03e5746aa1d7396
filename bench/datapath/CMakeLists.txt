find_package(CLI11 REQUIRED)
find_package(OpenSSL REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(datapath_bench ${sources})
target_link_libraries(datapath_bench PRIVATE taketurns_endpoint OpenSSL::SSL CLI11::CLI11)

# These check that the benchmarks run and get the right bytes. Only the memory figure is steady enough to assert.
add_test(NAME datapath_throughput COMMAND datapath_bench throughput --size 20MB --rounds 1)
add_test(NAME datapath_small_messages COMMAND datapath_bench throughput --size 20MB --message 1KB --rounds 1 --only stream)
add_test(NAME datapath_latency COMMAND datapath_bench latency --trips 100 --rounds 1)
add_test(NAME datapath_large_pings COMMAND datapath_bench latency --ping 100KB --mtu 1500 --trips 10 --rounds 1)
add_test(NAME datapath_peers COMMAND datapath_bench peers --size 100MB --peers 200 --mtu 1500 --rounds 1)
add_test(NAME datapath_memory COMMAND datapath_bench memory --size 200MB)
