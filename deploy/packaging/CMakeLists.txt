include(CMakePackageConfigHelpers)

# Debian's layout under any prefix, so that a build needs no reconfiguring to be packaged.
set(library_folder lib/${CMAKE_LIBRARY_ARCHITECTURE})
set(cmake_folder ${library_folder}/cmake/pagepool)
set(doc_folder share/doc/pagepool)
file(RELATIVE_PATH prefix_from_pkgconfig /prefix/${library_folder}/pkgconfig /prefix)

write_basic_package_version_file(pagepoolConfigVersion.cmake COMPATIBILITY SameMinorVersion)
configure_file(pagepool.pc.in pagepool.pc @ONLY)

install(TARGETS pagepool DESTINATION bin)
install(TARGETS pagepool_shared EXPORT pagepoolConfig DESTINATION ${library_folder})
install(TARGETS nbdkit-pagepool-plugin DESTINATION ${library_folder}/nbdkit/plugins)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/pagepool DESTINATION include)
install(EXPORT pagepoolConfig NAMESPACE pagepool:: DESTINATION ${cmake_folder})
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/pagepoolConfigVersion.cmake DESTINATION ${cmake_folder})
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/pagepool.pc DESTINATION ${library_folder}/pkgconfig)
install(FILES ${PROJECT_SOURCE_DIR}/LICENSE DESTINATION ${doc_folder} RENAME copyright)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION ${doc_folder})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION ${doc_folder})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/deploy/ DESTINATION share/pagepool PATTERN "*_test.yml" EXCLUDE PATTERN systemd EXCLUDE
        PATTERN packaging EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/deploy/systemd/ DESTINATION lib/systemd/system)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "the pagepool authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "cluster memory pool with live page migration")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The servers, the operator's commands, the library for C++ and C, and an nbdkit plugin.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# Only directory machines need etcd, and Debian starts a member of its own wherever that is installed.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, nbdkit")
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS_POLICY ">=")
set(CPACK_STRIP_FILES ON)
include(CPack)

# Unlike CMake's own `package`, this builds only what goes in.
add_custom_target(deb COMMAND ${CMAKE_CPACK_COMMAND} WORKING_DIRECTORY ${PROJECT_BINARY_DIR} VERBATIM)
add_dependencies(deb pagepool pagepool_shared nbdkit-pagepool-plugin)
