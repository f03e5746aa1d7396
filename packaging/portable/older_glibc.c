// What Debian's static libraries need in order to work in a shared library, under glibc 2.28.
#include <stdio.h>

#pragma GCC visibility push(hidden)

// glibc 2.32 added this flag, which lets code skip its locks. Zero is always safe.
char __libc_single_threaded = 0;  // NOLINT(bugprone-reserved-identifier)

FILE* carried_stdin;
FILE* carried_stdout;
FILE* carried_stderr;

// This priority runs before the libraries' own constructors.
__attribute__((constructor(101))) static void copy_standard_streams(void) {
  carried_stdin = stdin;
  carried_stdout = stdout;
  carried_stderr = stderr;
}
