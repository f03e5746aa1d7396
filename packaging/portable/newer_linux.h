// Numbers of the kernel's interface that the headers of glibc 2.28 and Linux 4.18 lack.
#pragma once

#define UDP_SEGMENT 103
#define UDP_GRO 104
#define SYNC_FILE_RANGE_WRITE_AND_WAIT 7
