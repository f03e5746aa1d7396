add_library(write_log MODULE write_log.cpp)

add_test(NAME transfer.commands COMMAND ${Python_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/test_commands.py)
add_test(NAME transfer.kill_storm COMMAND ${Python_EXECUTABLE} -B ${CMAKE_CURRENT_SOURCE_DIR}/kill_storm.py --signals 100)
set_tests_properties(transfer.commands transfer.kill_storm PROPERTIES TIMEOUT 600 LABELS transfer
                     ENVIRONMENT TAKETURNS_BUILD=${PROJECT_BINARY_DIR})

# These reproducers force their order of events, so they are steady.
foreach(script IN ITEMS
        build-folder-loads-libraries-from-current-folder damaged-receiver-state-overwrites-another-file
        disk-that-hangs-at-the-start-never-shows early-kill-lets-recv-overwrite-another-file full-log-aborts-the-command
        moved-output-cannot-resume output-removed-during-last-check source-changed-in-step-is-torn
        source-replaced-by-rename-passes
        unread-output-stops-the-transfer)
  add_test(NAME transfer.${script}
           COMMAND ${Python_EXECUTABLE} -B ${PROJECT_SOURCE_DIR}/tests/reproducers/operator/${script}.py)
  set_tests_properties(transfer.${script} PROPERTIES TIMEOUT 240 LABELS transfer
                       ENVIRONMENT TAKETURNS=${PROJECT_BINARY_DIR}/taketurns)
endforeach()

# This one needs root and a loop device, and is skipped without them.
add_test(NAME transfer.disk-error COMMAND ${Python_EXECUTABLE} -B
         ${PROJECT_SOURCE_DIR}/tests/reproducers/tools/resume-after-a-disk-error-leaves-a-hole.py)
set_tests_properties(transfer.disk-error PROPERTIES TIMEOUT 240 LABELS transfer SKIP_RETURN_CODE 2
                     ENVIRONMENT TAKETURNS=${PROJECT_BINARY_DIR}/taketurns)
