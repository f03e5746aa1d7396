find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
# An interpreter's own pybind11, if it has one, suits it better than Debian's.
execute_process(COMMAND ${Python_EXECUTABLE} -I -m pybind11 --cmakedir OUTPUT_VARIABLE own_pybind11
                OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
find_package(pybind11 CONFIG REQUIRED HINTS ${own_pybind11})

file(GLOB sources CONFIGURE_DEPENDS native/*.cpp)
pybind11_add_module(taketurns_python NO_EXTRAS ${sources})
target_include_directories(taketurns_python PRIVATE include ${PROJECT_SOURCE_DIR}/src)
taketurns_check_includes(taketurns_python ${CMAKE_CURRENT_SOURCE_DIR}/native base)
target_compile_definitions(taketurns_python PRIVATE TAKETURNS_VERSION="${PROJECT_VERSION}")
target_link_libraries(taketurns_python PRIVATE taketurns::taketurns fmt::fmt)
set_target_properties(taketurns_python PROPERTIES OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY taketurns)
taketurns_run_path(taketurns_python $ORIGIN/lib)
# A RUNPATH, unlike an RPATH, would hide the interpreter's own search path. Under conda this module would then load the
# system's libstdc++, which is too old for the PyTorch that is imported next.
target_link_options(taketurns_python PRIVATE LINKER:--disable-new-dtags)

# With these links, this folder of the build can stand on PYTHONPATH.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} taketurns/*.py)
file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/taketurns/lib)
add_custom_command(TARGET taketurns_python POST_BUILD VERBATIM
                   COMMAND ${CMAKE_COMMAND} -E create_symlink $<TARGET_SONAME_FILE:taketurns_shared>
                           taketurns/lib/$<TARGET_SONAME_FILE_NAME:taketurns_shared>)
foreach(module IN LISTS modules)
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/${module} ${CMAKE_CURRENT_BINARY_DIR}/${module} SYMBOLIC)
endforeach()

# The component "wheel" is what a wheel holds. The PyTorch backend is compiled against its headers and library.
set(in_wheel COMPONENT wheel EXCLUDE_FROM_ALL)
install(DIRECTORY taketurns ../torch/taketurns_torch DESTINATION . ${in_wheel} OPTIONAL PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include include DESTINATION taketurns ${in_wheel})
install(FILES ${PROJECT_SOURCE_DIR}/src/base/per_process.h ${PROJECT_SOURCE_DIR}/src/base/despite_exceptions.h
              ${PROJECT_SOURCE_DIR}/src/base/prepare_to_throw.h ${PROJECT_SOURCE_DIR}/src/base/steady_condition.h
              ${PROJECT_SOURCE_DIR}/src/base/uncancellable.h
        DESTINATION taketurns/include/base ${in_wheel})
install(TARGETS taketurns_python LIBRARY DESTINATION taketurns ${in_wheel})
install(TARGETS taketurns_shared LIBRARY DESTINATION taketurns/lib ${in_wheel} NAMELINK_SKIP)
install(CODE "set(python [[${Python_EXECUTABLE}]])\nset(scratch [[${CMAKE_CURRENT_BINARY_DIR}]])" ${in_wheel})
install(SCRIPT ${PROJECT_SOURCE_DIR}/packaging/finish-wheel.cmake ${in_wheel})
