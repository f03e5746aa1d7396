# The portable wheel

## The problem

The wheel needed glibc 2.34, GCC 12's libstdc++ and Libgcrypt, so it did not load on Red Hat 8 or 9, where PyTorch's does. It also
lacked `keygen` and `doctor`, and the Debian package's plugin needed four more libraries.

## The choices

**The compiler** is conda-forge's GCC 12 with its glibc 2.28 sysroot. The source lacked only three constants there, and `gettid`.

**The C++ runtime.** A static libstdc++ was rejected without a trial. Exceptions pass from the library into the Python module and
PyTorch, and each copy of the runtime would keep its own count of those in flight. So the linker gets GCC 7's shared library first, and then
GCC 12's archive for what that lacks, much as Red Hat's toolsets do. A test checks that no part with state comes from the archive.

**The other libraries.** conda-forge's Libgcrypt and ISA-L are only shared, which rules out a plugin in one file. Debian's archives
of Libgcrypt and libgpg-error looked unusable, being compiled for programs and for glibc 2.36. In fact only their references to the
standard streams and to `__libc_single_threaded` stood in the way. So the wheel carries the same version of the cipher as every other build.

**ISA-L** has no archive in Debian either. It served only CRC-64, which liblzma also has. The two agreed on 200,000 random inputs.
liblzma is ten times slower on long input: 5 GB/s against 52, or 0.8 µs against 0.07 for 4 KB. The CRC covers names, state
blocks that are about to be synced, and one reading of a file whose transfer began before 0.3. No payload passes through it otherwise.

**The program.** A smaller program with only the operator's commands would hide the whole one on the `PATH`, and `status` leads to `compare`. So the
wheel holds the whole program, and is about 7 MB. The price is that pip now compiles the lab too.

**The PyTorch backend** hands standard types to the library. GCC 10 accepts C++20, but its `std::span` has the size before the
pointer, so it is refused.

## The cipher

Each build's `make_ocb_cipher` was linked into a shared library, and run five times alternately on one core of a busy EPYC. The portable one ran under the
old loader. Cells are Gbit/s, as the median and range. The differences are within the noise.

| Packet | Debian's seals | The portable seals | Debian's opens | The portable opens |
| --- | --- | --- | --- | --- |
| 1,400 B | 48 (38–54) | 45 (39–51) | 48 (37–50) | 45 (38–48) |
| 8,900 B | 99 (79–110) | 95 (91–104) | 108 (99–117) | 118 (99–123) |

## What failed

- `_PYTHON_HOST_PLATFORM` set the platform's tag, but turned the ABI's into `none`. The tag is now given whole.
- The first portable wheel was not portable when it was built beside PyTorch, since Debian's compiler still built the backend in it.
- The newer `exception_ptr` drew a second terminate handler from the archive, so the backend's `std::set_terminate` did nothing, and daemon threads aborted the exit.
