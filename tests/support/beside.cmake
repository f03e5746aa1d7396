# CTest reads this. It adds the tests of the build folders in $BESIDE, so that all share one schedule.
separate_arguments(builds UNIX_COMMAND "$ENV{BESIDE}")
foreach(build IN LISTS builds)
  subdirs(${build})
endforeach()
