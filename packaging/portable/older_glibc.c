// What the static libraries need in order to work in a shared library, under glibc 2.28.
#include <stdio.h>
#include <stdlib.h>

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

// __cxxabiv1::__terminate, which the newer exception_ptr calls and no shared libstdc++ exports. The archive's copy
// would bring a second terminate handler with it, and the process would then ignore std::set_terminate.
void call_terminate_handler(void (*handler)(void)) __asm__("_ZN10__cxxabiv111__terminateEPFvvE");
void call_terminate_handler(void (*handler)(void)) {
  handler();
  abort();
}
