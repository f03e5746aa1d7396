// The backend hands the standard library's types to libtaketurns, which another compiler may have built.
#include <version>

// GCC 10 accepts C++20, but its std::span has its two members in the other order.
#if _GLIBCXX_RELEASE < 11 || !_GLIBCXX_USE_CXX11_ABI
#error "The backend needs the headers of libstdc++ 11 or later, with the C++11 ABI."
#endif
