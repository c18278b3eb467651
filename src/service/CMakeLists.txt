find_package(prometheus-cpp REQUIRED)

pagepool_layer(service pagepool_runtime pagepool_server pagepool_directory PkgConfig::httplib OpenSSL::SSL
               Boost::headers nlohmann_json::nlohmann_json prometheus-cpp::core)

# The dashboard's files are compiled in, so that the binary is all there is to install.
foreach(kind html css js)
  file(READ dashboard/dashboard.${kind} dashboard_${kind})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/dashboard.${kind})
endforeach()
configure_file(dashboard/dashboard_files.h.in dashboard_files.h @ONLY)
target_include_directories(pagepool_service PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

# GCC warns that TSan cannot see Asio's fences. Asio passes work between threads under a mutex, which it does see.
if(PAGEPOOL_SANITIZE MATCHES thread AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  set_source_files_properties(http/http_server.cpp PROPERTIES COMPILE_OPTIONS -Wno-tsan)
endif()
