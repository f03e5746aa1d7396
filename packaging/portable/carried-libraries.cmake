# Stands in for the build's searches, so that every library is linked statically. They are Debian's, as in any other build.
set(debian /usr/lib/x86_64-linux-gnu)
set(debian_headers -idirafter/usr/include -idirafter/usr/include/x86_64-linux-gnu)
add_compile_options(${debian_headers} "SHELL:-include \"${CMAKE_CURRENT_LIST_DIR}/newer_linux.h\"")
link_directories(${toolchain}/link)
# The libraries export by version scripts. This hides what the Python module carries too.
add_link_options(LINKER:--exclude-libs=libstdc++.a:libcarried_fmt.a,--as-needed)
set(CMAKE_CXX_STANDARD_LIBRARIES "-pthread -ldl -lrt")

add_library(older_glibc STATIC ${CMAKE_CURRENT_LIST_DIR}/older_glibc.c)
add_library(carried_fmt STATIC ${CMAKE_CURRENT_LIST_DIR}/fmt.cpp)
set_target_properties(older_glibc carried_fmt PROPERTIES POSITION_INDEPENDENT_CODE ON)
link_libraries($<BUILD_INTERFACE:older_glibc>)
add_link_options(LINKER:--undefined=carried_stderr) # Every binary needs that library before it comes to libstdc++.

# A PyTorch backend that is compiled into the wheel must keep the same rules.
string(JOIN " " backend_compiler '${CMAKE_CXX_COMPILER}' ${debian_headers} -pthread '-L${toolchain}/link'
       -Wl,--exclude-libs=libstdc++.a '-Wl,--whole-archive,$<TARGET_FILE:older_glibc>,--no-whole-archive')
install(CODE "set(ENV{CXX} [[${backend_compiler}]])" COMPONENT wheel EXCLUDE_FROM_ALL)

add_library(fmt::fmt ALIAS carried_fmt)
add_library(tomlplusplus::tomlplusplus INTERFACE IMPORTED)
file(TOUCH ${CMAKE_FIND_PACKAGE_REDIRECTS_DIR}/fmt-config.cmake ${CMAKE_FIND_PACKAGE_REDIRECTS_DIR}/tomlplusplus-config.cmake)

# These two were compiled for programs, and so expect the standard streams in their own file. older_glibc.c has copies.
set(TAKETURNS_LGPL_ARCHIVES ${debian} CACHE PATH "The folder of libgcrypt.a and libgpg-error.a")
foreach(archive libgcrypt.a libgpg-error.a)
  execute_process(COMMAND ${CMAKE_OBJCOPY} --redefine-sym stdin=carried_stdin --redefine-sym stdout=carried_stdout
                          --redefine-sym stderr=carried_stderr ${TAKETURNS_LGPL_ARCHIVES}/${archive} ${PROJECT_BINARY_DIR}/${archive}
                  COMMAND_ERROR_IS_FATAL ANY)
  list(APPEND GCRYPT_LIBRARY ${PROJECT_BINARY_DIR}/${archive})
endforeach()
list(APPEND GCRYPT_LIBRARY older_glibc)
set(MBEDCRYPTO_LIBRARY ${debian}/libmbedcrypto.a)
set(LZMA_LIBRARY ${debian}/liblzma.a)
set(ZLIB_LIBRARY ${debian}/libz.a)

set(carried_packages libgcrypt20-dev libgpg-error-dev libmbedtls-dev liblzma-dev zlib1g-dev libfmt-dev libtomlplusplus-dev
                     libcli11-dev nlohmann-json3-dev libutfcpp-dev pybind11-dev)
file(READ ${CMAKE_CURRENT_LIST_DIR}/notices.txt notices)
foreach(package IN LISTS carried_packages)
  execute_process(COMMAND dpkg-query --show "--showformat=\${source:Package}=\${source:Version}" ${package}
                  OUTPUT_VARIABLE source COMMAND_ERROR_IS_FATAL ANY)
  file(READ /usr/share/doc/${package}/copyright text)
  string(APPEND notices "\n\n======== Debian source package ${source}\n\n${text}")
endforeach()
foreach(licence LGPL-2.1 Apache-2.0)
  file(READ /usr/share/common-licenses/${licence} text)
  string(APPEND notices "\n\n======== ${licence}\n\n${text}")
endforeach()
file(WRITE ${PROJECT_BINARY_DIR}/NOTICES "${notices}")
install(FILES ${PROJECT_BINARY_DIR}/NOTICES DESTINATION taketurns/lib COMPONENT wheel EXCLUDE_FROM_ALL)
