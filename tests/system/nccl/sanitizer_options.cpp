// GCC 12's leak checker takes the thread variables of a library that was loaded with dlopen() to have a header, if they
// happen to lie 16 bytes into a page, and then crashes at exit. This turns that guess off. Leaks are still found.
// NOLINTNEXTLINE(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" const char* __asan_default_options() { return "intercept_tls_get_addr=0"; }
