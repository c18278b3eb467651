# This compiler puts its own folder on every search path, so each is replaced once its file is installed.
function(pagepool_search_only file path)
  install(CODE "
    file(GLOB files \"\$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/${file}\")
    execute_process(COMMAND ${PAGEPOOL_PORTABLE}/bin/patchelf --force-rpath --set-rpath [[${path}]] \${files}
                    COMMAND_ERROR_IS_FATAL ANY)" ${ARGN})
endfunction()
pagepool_search_only(bin/pagepool $ORIGIN/../lib64/pagepool:$ORIGIN/../lib64/pagepool/command)
pagepool_search_only(lib64/libpagepool.so.${PROJECT_VERSION} $ORIGIN/pagepool)
pagepool_search_only(pagepool/*.so* $ORIGIN COMPONENT python EXCLUDE_FROM_ALL)

# conda-forge has these only as shared libraries. The command's own libstdc++ is kept off the library's path.
function(pagepool_bundle library folder)
  file(REAL_PATH ${PAGEPOOL_PORTABLE}/lib/${library} file)
  install(PROGRAMS ${file} DESTINATION ${folder} RENAME ${library} ${ARGN})
endfunction()
pagepool_bundle(libisal.so.2 lib64/pagepool)
pagepool_bundle(libisal.so.2 pagepool COMPONENT python EXCLUDE_FROM_ALL)
pagepool_bundle(libprometheus-cpp-core.so.1.3 lib64/pagepool/command)
pagepool_bundle(libstdc++.so.6 lib64/pagepool/command)

set(CPACK_GENERATOR RPM)
set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
set(CPACK_RPM_PACKAGE_LICENSE Apache-2.0)
set(CPACK_RPM_PACKAGE_DESCRIPTION "The servers, the operator's commands, and the library for C++ and C.")
# Left to itself, rpm would offer the private libraries to other packages.
set(CPACK_RPM_PACKAGE_AUTOREQPROV OFF)
set(soname libpagepool.so.${PROJECT_VERSION_MAJOR})
set(CPACK_RPM_PACKAGE_PROVIDES
    "${soname}()(64bit), ${soname}(PAGEPOOL_0)(64bit), ${soname}(PAGEPOOL_0.5)(64bit)")
set(CPACK_RPM_PACKAGE_REQUIRES "glibc >= 2.28, libgcc, libstdc++ >= 8")
set(CPACK_RPM_PACKAGE_REQUIRES_POST shadow-utils)
set(CPACK_RPM_POST_INSTALL_SCRIPT_FILE ${CMAKE_CURRENT_LIST_DIR}/postinst)
set(CPACK_RPM_PACKAGE_RELOCATABLE OFF)
set(CPACK_PACKAGE_RELOCATABLE OFF)
set(CPACK_RPM_SPEC_MORE_DEFINE "%define _build_id_links none\n%define __os_install_post %{nil}")
set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION /usr/lib/systemd /usr/lib/systemd/system /usr/lib64/cmake
    /usr/lib64/pkgconfig /usr/share/man /usr/share/man/man1 /usr/share/bash-completion
    /usr/share/bash-completion/completions /usr/lib/systemd/system-generators)

add_custom_target(rpm COMMAND ${CMAKE_CPACK_COMMAND} WORKING_DIRECTORY ${PROJECT_BINARY_DIR} VERBATIM)
add_dependencies(rpm manual_page pagepool_shared)
