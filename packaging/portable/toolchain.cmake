# Builds for manylinux_2_28, on Debian 12. WHEEL_TOOLCHAIN in the environment names a folder that make-toolchain filled.
set(toolchain $ENV{WHEEL_TOOLCHAIN})
set(CMAKE_C_COMPILER ${toolchain}/compiler/bin/x86_64-conda-linux-gnu-gcc)
set(CMAKE_CXX_COMPILER ${toolchain}/compiler/bin/x86_64-conda-linux-gnu-g++)
set(CMAKE_LIBRARY_ARCHITECTURE x86_64-linux-gnu)
set(CMAKE_PROJECT_taketurns_INCLUDE ${CMAKE_CURRENT_LIST_DIR}/carried-libraries.cmake)
