add_library(write_log MODULE write_log.cpp)

taketurns_pytest(transfer)
taketurns_script_test(transfer.kill_storm ${CMAKE_CURRENT_SOURCE_DIR}/kill_storm.py --signals 100)

# These reproducers force their order of events, so they are steady.
foreach(script IN ITEMS
        damaged-receiver-state-overwrites-another-file
        disk-that-hangs-at-the-start-never-shows early-kill-lets-recv-overwrite-another-file
        finished-recv-fails-a-sender-that-lost-its-state finished-send-ignores-a-late-receiver
        garbage-before-the-first-sync-cannot-resume
        moved-output-cannot-resume old-receiver-state-overwrites-the-output
        output-removed-during-last-check send-succeeds-before-output-is-checked source-changed-in-step-is-torn
        source-on-tmpfs-changed-in-step-is-torn late-kill-of-recv-fails-a-batch
        finished-recv-succeeds-before-a-new-version-comes finished-send-succeeds-across-a-short-cut
        finished-send-succeeds-while-another-file-is-received guides-loop-succeeds-after-a-failed-transfer
        old-name-overwrites-a-finished-transfer restored-states-let-recv-overwrite-an-edit
        pause-during-the-peers-restart-fences-a-lone-sender pause-fences-a-first-receiver
        sender-leaves-before-a-killed-receiver-returns
        late-replacement-gets-the-wrong-file-of-a-batch
        output-made-read-only-fails-at-its-end batch-from-one-path-shifts-after-a-late-kill
        source-replaced-by-rename-passes state-and-key-are-open-to-other-users unread-output-stops-the-transfer)
  taketurns_reproducer(transfer transfer/${script}.py)
endforeach()
taketurns_reproducer(transfer transfer/full-log-aborts-the-command.py)
taketurns_reproducer(transfer transfer/batch-through-one-path-gets-the-wrong-file.py)
taketurns_reproducer(transfer transfer/restored-recv-takes-the-next-file-after-the-source-grew.py)
taketurns_reproducer(transfer transfer/copy-that-lacks-a-few-bytes-refuses-a-new-state-folder.py)
taketurns_reproducer(transfer transfer/old-mark-refuses-a-renamed-sender.py)
taketurns_reproducer(transfer transfer/nearly-whole-copy-refuses-a-new-state-folder.py)
taketurns_reproducer(transfer transfer/refused-transfer-takes-an-outputs-mark.py)
taketurns_reproducer(transfer transfer/power-cut-during-a-repair-cannot-resume.py)
taketurns_reproducer(transfer transfer/upgraded-file-with-own-checksums-passes.py)
taketurns_reproducer(transfer transfer/small-state-disk-cannot-resume-after-garbage.py SKIP_RETURN_CODE 2)

# These need root and a loop device or FUSE, and are skipped without them.
foreach(script IN ITEMS
        cached-copy-passes-for-a-finished-output mapped-output-keeps-a-hole-after-a-disk-error
        recv-cannot-resume-after-a-disk-error-on-plain-ext4 resume-after-a-disk-error-leaves-a-hole
        cached-copy-passes-where-direct-reads-fall-back mapped-copy-passes-where-direct-reads-fall-back
        disk-error-at-the-end-cannot-resume
        writer-on-another-host-tears-the-source)
  taketurns_reproducer(transfer transfer/${script}.py SKIP_RETURN_CODE 2)
endforeach()

# A sanitizer's own allocations would meet the limit on memory first.
if(NOT TAKETURNS_SANITIZE)
  taketurns_reproducer(transfer transfer/out-of-memory-aborts-recv.py)
endif()
taketurns_reproducer(transfer bindings/build-folder-loads-libraries-from-current-folder.py)
