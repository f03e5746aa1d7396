taketurns_module(report taketurns_audit)

# The page's parts become one string in the program.
file(GLOB parts CONFIGURE_DEPENDS page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${parts})
file(READ page/page.css page_style)
foreach(script chart timeline plots main)
  file(READ page/${script}.js text)
  string(APPEND page_script "${text}\n")
endforeach()
file(READ page/page.html page)
string(CONFIGURE "${page}" page @ONLY)
file(CONFIGURE OUTPUT page_template.inc CONTENT "R\"page(@page@)page\"\n" @ONLY)
target_include_directories(taketurns_report PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
