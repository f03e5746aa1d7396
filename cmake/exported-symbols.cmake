# taketurns_write_exports(FILE) writes the linker's version script, which exports only what the public headers declare.
function(taketurns_write_exports output)
  file(GLOB headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/include/taketurns/*.h)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${headers})
  list(FILTER headers EXCLUDE REGEX "/taketurns\\.h$")
  foreach(header IN LISTS headers)
    file(READ ${header} text)
    # Declarations at namespace scope begin in the first column.
    string(REGEX MATCHALL "\n(class|struct) [A-Za-z]+ " classes "${text}")
    list(TRANSFORM classes REPLACE ".* ([A-Za-z]+) $" "\\1")
    foreach(class IN LISTS classes)
      # Members that begin with another capital are nested classes, which hold the implementation.
      list(APPEND patterns "taketurns::${class}::[a-z]*" "taketurns::${class}::${class}*" "taketurns::${class}::?${class}*"
                           "*for?taketurns::${class}")
    endforeach()
    string(REGEX MATCHALL "\n[A-Za-z][^\n(=]* [a-z_]+\\(" functions "${text}")
    list(TRANSFORM functions REPLACE ".* ([a-z_]+)\\($" "taketurns::\\1[!a-z_]*")
    list(APPEND patterns ${functions})
  endforeach()
  list(REMOVE_DUPLICATES patterns)
  list(JOIN patterns ";\n      " patterns)
  file(CONFIGURE OUTPUT ${output} CONTENT [[{
  global:
    taketurns_*;
    extern "C++" {
      ${patterns};
    };
  local:
    *;
};
]])
endfunction()
