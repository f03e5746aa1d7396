# Runs last when the component "wheel" is installed. `python` is the interpreter, and `scratch` a folder of the build.
set(folder ${CMAKE_INSTALL_PREFIX}/taketurns/lib)
file(GLOB libraries ${folder}/*.so*)

# A system may well lack these, so the wheel carries them, with Debian's copies of their licences.
# The portable wheel needs none of them.
file(GET_RUNTIME_DEPENDENCIES LIBRARIES ${libraries} EXECUTABLES ${folder}/taketurns RESOLVED_DEPENDENCIES_VAR bundled
     PRE_INCLUDE_REGEXES "^lib(fmt|mbedcrypto|tomlplusplus)\\." PRE_EXCLUDE_REGEXES ".")
foreach(library IN LISTS bundled)
  file(REAL_PATH ${library} file)
  execute_process(COMMAND dpkg-query --search ${file} OUTPUT_VARIABLE owner RESULT_VARIABLE unowned ERROR_QUIET)
  if(NOT unowned)
    string(REGEX MATCH "^[^:]+" package "${owner}")
    cmake_path(GET library FILENAME name)
    file(COPY_FILE ${file} ${folder}/${name})
    file(INSTALL /usr/share/doc/${package}/copyright DESTINATION ${folder}/licenses RENAME ${package} OPTIONAL TYPE FILE)
  endif()
endforeach()

# Beside PyTorch, the wheel carries the compiled backend too.
execute_process(COMMAND ${CMAKE_COMMAND} -E env PYTHONPATH=${CMAKE_INSTALL_PREFIX}:$ENV{PYTHONPATH}
                        XDG_CACHE_HOME=${scratch} ${python} -B -P -m taketurns_torch.prebuild
                COMMAND_ERROR_IS_FATAL ANY)
