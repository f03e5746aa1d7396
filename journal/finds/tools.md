# Faults in the operator's tools

Each script exits 1 while its fault is there, 0 once it is gone, and 2 if it cannot be set up. With `CONTROL=1` it leaves the
trigger out and exits 0. Set `TAKETURNS` to the program. The scripts make their own namespaces, and need `ip`.

## send and recv

### resume-after-a-disk-error-leaves-a-hole.py

LOSS, B1, F3 and F4. It needs one passing write error on the output's device, and then the same commands again. The script needs root,
for a loop device. Both ends exit 0, but 3,072 acknowledged bytes never reach the disk, and read as zeros once the page cache is gone.

After a failed sync Linux keeps the pages and calls them clean. `OutputFile::resume_at` therefore drops the cache from the cursor on, but
`POSIX_FADV_DONTNEED` spares the page (or the large folio) that the cursor lies in, and the default burst of 16 MB ends inside a page.
`store` then finds the rest of that page "already held" and does not write it, and the last digest is read from the cache too
(src/transfer/output_file.cpp). The call is only advice, and also spares pages that another process has mapped. Write every byte after
the cursor again, even if it compares equal.

It shows on XFS with its defaults, on ext3, and on ext4 with `nodioread_nolock`. On ext4 with its defaults, Linux 7.3 fails reads of the
unacknowledged blocks until a remount, so every rerun fails with `storage`. Writing those bytes without reading them may cure that too.

## The lab

### two-lost-hosts-erase-their-logs.py

LOSS of a run's record, L7. It needs host 0 and one other host to be lost together, as in one rack, and their commands to be run again.
Both erase their logs and their workers' disks, and fail with "missing host 2", while the others play on. Host 0 takes the run's number
from the first report that it hears, and draws a new one if that comes from a host that has none (`Rendezvous::take_report` in
lab/launch/rendezvous.cpp). The launcher then begins the folder afresh before any start is agreed (`Launcher::run`). Adopt a run that is
under way from any report until a start is decided, and erase nothing before then. It shows in most tries, and the script makes four.

### sim-replaces-a-live-runs-record.py

LOSS of a run's record and WRONG ANSWER, L4. It needs `sim` to get the `--out` of a `run` that is playing. The run's logs are deleted,
and it exits 0 with the simulation's figures and verdicts. Only `run` calls `lock_folder`. Take the lock for every caller of
`begin_run_folder` (lab/workload/run_folder.cpp), which includes `compare`.

### report-refuses-a-run-that-lost-a-host.py

OTHER PROMISE, L7 and L12. It needs a host that is killed and does not return. `report` exits 1 and asks for all the hosts' folders,
although it was given them and `audit` reads them. It groups folders by the run's number in `host.json` (`group_parts` in
lab/report/judge.cpp), which a host writes only when it ends. Write that number when the run begins.

### crlf-scenario-on-one-host-spoils-the-run.py

OTHER PROMISE, L7 and L12. It needs one host's copy of the scenario to have CRLF line ends. The hosts ignore those when they compare
scenarios (`fingerprint` in lab/launch/launcher.cpp), and play the whole run. `report` and `audit` compare the files byte by byte
(`load_run` in lab/workload/run_folder.cpp), and say that the folders are not of one run. They compare the scenario's file name too,
through `run.json`, which the hosts do not. Use one comparison in both places.

### padded-host-index-is-read-as-octal.py

OTHER PROMISE, L7. `--host-index 010`, as cut from a host's name or made by `seq -w`, means host 8, and `08` is refused. CLI11 reads
it as octal (cli/run_commands.cpp). `--seed` has its own parser for this reason, but `--paths`, `--threads` and `--ack-dscp` do not.

## The doctor

### doctor-takes-its-own-pause-for-a-slow-path.py

WRONG ANSWER, O4. It needs the doctor to lose its core while it sends its load. After 0.3 s it advises a `nic_rate` of about 500 Kbit/s
for a path of 200 Mbit/s, and after 80 ms one that is a third too low. The rate is the second half's bytes over its time, gap and all
(`LoadMeter::tally`), and `Ramp::run` takes a sender that fell behind for one that has found the limit (src/doctor/load_ramp.cpp). The
losses before the gap make the spell count as saturated. Repeat a spell in which the sender was absent, or call the rate unknown.

### doctor-takes-a-paused-peer-for-a-firewall.py

WRONG ANSWER, O1 and O4. It needs the other doctor to be paused for about 3 s, well within the 10 s of silence that the two allow. The
listener says "No source port gets an answer, so this host cannot send data", and exits 2. The other exits 1 with no report.
`Survey::run` gives up after 2 s without asking whether the peer is there (src/doctor/path_survey.cpp). `Conversation::offer` then leaves
at once, as the last request is over 2 s old, although its report was never fetched. Ask for the probe counts before concluding, and
linger only once the report has been delivered. Shorter pauses inflate the round trip, and draw a false `CHANGE` for the buffers.

### doctor-answers-200-hellos-in-a-second.py

OTHER PROMISE, K9, and harmless. The limit is for fixed seconds, so 100 answers at the end of one can be followed by 100 more
(`Link::answer_hello` in src/doctor/link.cpp). Count the answers of the last second instead.

### doctor-takes-a-wrong-option-for-a-failure.py

OTHER PROMISE, O3. A setting that is out of range exits 1 instead of 100 or more, since `check_settings` runs inside `measure`
(src/doctor/doctor.cpp). Call it while the options are parsed.

## State files and packages

### long-damaged-state-cannot-resume.py

HEALTHY JOB FAILS, F6, O9 and O10. A damaged state file of over 1 MiB fails every run with `storage`, even if its records are valid
(`StateFolder::read` in src/runtime/state_folder.cpp). Read only as far as the second record.

### cmake-takes-this-release-for-0.1.py

OTHER PROMISE, O6. `find_package(taketurns 0.1)` accepts 0.2, although each minor version has its own ABI. Use `SameMinorVersion` in
packaging/CMakeLists.txt. The script needs `cmake`, and `TAKETURNS` in a whole build folder.
