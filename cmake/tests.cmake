# How the folders of tests/ register their tests. tests/README.md says what belongs where.
find_package(GTest REQUIRED)
include(GoogleTest)
enable_testing()

set(test_folders tests tests/unit tests/sim tests/system)
list(TRANSFORM test_folders PREPEND ${PROJECT_SOURCE_DIR}/)
set(own_network ${PROJECT_SOURCE_DIR}/tests/support/own-network)

# These and all of tests/sim wait for no real clock, so they bear a busy machine. They get the label virtual-time.
set(clockless_tests audit base baselines burst_learner central control figures lab layout scenario sim status)
# The thread sanitizer has nothing to find in the tests of parts that start no thread.
set(threaded_tests shared_memory runtime collective capi nccl transfer)
# These play many seeds, which takes minutes under a sanitizer. Their neighbours run the same code.
set(many_seeds "Turns.AJobThatChanges*:*Sharing.FairGivesEqualShares*:*NeighbourOnBuffer*:*SmallCollectives*Three*:Training/*Styles*:SumsInTurn.TheSmallOne*:*EveryThreshold*:EverySuccession*:*TheFaultsOfOneHost*/1:*TheFaultsOfOneHost*/2:*TheFaultsOfOneHost*/3")

add_custom_target(sanitized_tests DEPENDS taketurns_program)
if(TAKETURNS_SANITIZE STREQUAL thread)
  set(test_prefix tsan:)
elseif(TAKETURNS_SANITIZE)
  set(test_prefix asan:)
endif()

# Sets `clock` to the label of this folder's tests called NAME.
function(taketurns_clock name)
  if(name IN_LIST clockless_tests OR CMAKE_CURRENT_SOURCE_DIR MATCHES "/tests/sim/[^/]+$")
    set(clock virtual-time PARENT_SCOPE)
  else()
    set(clock real-time PARENT_SCOPE)
  endif()
endfunction()

# taketurns_test(NAME DEPENDENCY...) makes the GoogleTest program NAME_test from this folder's sources.
function(taketurns_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${test_folders})
  target_link_libraries(${name}_test PRIVATE GTest::gmock_main ${ARGN})
  target_compile_definitions(${name}_test PRIVATE TAKETURNS_SOURCE_DIR="${PROJECT_SOURCE_DIR}"
                                                  TAKETURNS_PROGRAM="${PROJECT_BINARY_DIR}/taketurns")
  if(NOT CMAKE_CURRENT_SOURCE_DIR MATCHES "/tests/sim/[^/]+$")
    # Outside the searches, a test's own code takes far longer to optimize than to run.
    target_compile_options(${name}_test PRIVATE -Og $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  endif()
  if(TAKETURNS_SANITIZE STREQUAL thread AND NOT name IN_LIST threaded_tests)
    return()
  endif()
  add_dependencies(sanitized_tests ${name}_test)
  if(TAKETURNS_SANITIZE)
    set(sanitized TEST_PREFIX ${test_prefix} TEST_FILTER -${many_seeds})
  endif()
  taketurns_clock(${name})
  # In virtual time the limit only catches a hang, and the longest tests share their cores with compilers.
  set(seconds 600)
  if(clock STREQUAL virtual-time)
    set(seconds 2400)
  endif()
  # Before CMake 3.29, this property is the only way to start a discovered test through another command.
  set_target_properties(${name}_test PROPERTIES CROSSCOMPILING_EMULATOR ${own_network})
  gtest_discover_tests(${name}_test ${sanitized} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
                       NO_PRETTY_VALUES PROPERTIES TIMEOUT ${seconds} LABELS ${clock})
endfunction()

# taketurns_program_test(NAME PROGRAM ARGUMENT... [PROPERTIES [PROPERTY VALUE]...]) runs a target or a file as a test in
# real time. Sanitized builds leave it out.
function(taketurns_program_test name program)
  if(TAKETURNS_SANITIZE)
    return()
  endif()
  if(TARGET ${program})
    set(program $<TARGET_FILE:${program}>)
  endif()
  cmake_parse_arguments(PARSE_ARGV 2 test "" "" PROPERTIES)
  add_test(NAME ${name} COMMAND ${own_network} ${program} ${test_UNPARSED_ARGUMENTS})
  set_tests_properties(${name} PROPERTIES TIMEOUT 600 COST 10 LABELS real-time ${test_PROPERTIES})
  set_property(TEST ${name} APPEND PROPERTY ENVIRONMENT PYTHONPATH=${PROJECT_BINARY_DIR}/python
               TAKETURNS_BUILD=${PROJECT_BINARY_DIR} TAKETURNS_PROGRAM=${PROJECT_BINARY_DIR}/taketurns)
endfunction()

# taketurns_script_test(NAME ARGUMENT...) does the same with Python as the program.
function(taketurns_script_test name)
  taketurns_program_test(${name} ${Python_EXECUTABLE} -B ${ARGN})
endfunction()

# taketurns_pytest(NAME) runs each of this folder's files test_FILE.py as the test NAME.FILE.
function(taketurns_pytest name)
  file(GLOB files CONFIGURE_DEPENDS test_*.py)
  taketurns_clock(${name})
  foreach(file IN LISTS files)
    string(REGEX REPLACE ".*/test_(.*)\\.py" "\\1" subject ${file})
    taketurns_script_test(${name}.${subject} -m pytest -q -p no:cacheprovider ${file}
                          --junitxml=${PROJECT_BINARY_DIR}/reports/${name}.${subject}.xml
                          PROPERTIES TIMEOUT 900 LABELS ${clock})
  endforeach()
endfunction()

# taketurns_reproducer(NAME SCRIPT [PROPERTY VALUE]...) runs a steady Python script of tests/reproducers as a test.
function(taketurns_reproducer name script)
  cmake_path(GET script STEM fault)
  taketurns_script_test(${name}.${fault} ${PROJECT_SOURCE_DIR}/tests/reproducers/${script}
                        PROPERTIES TIMEOUT 240 ENVIRONMENT TAKETURNS=${PROJECT_BINARY_DIR}/taketurns ${ARGN})
endfunction()
