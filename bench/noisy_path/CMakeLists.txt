find_package(CLI11 REQUIRED)
add_executable(noisy_wire wire.cpp batch.cpp)
target_link_libraries(noisy_wire PRIVATE taketurns_scenario CLI11::CLI11)
# It links the shared library, so that run.py can put another release's in its place.
add_executable(noisy_job job.cpp tcp_ring.cpp)
target_link_libraries(noisy_job PRIVATE taketurns::taketurns CLI11::CLI11)
add_custom_target(noisy_path DEPENDS noisy_wire noisy_job)
