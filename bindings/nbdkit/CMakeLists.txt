add_library(pagepool_block_device STATIC block_device.cpp region_export.cpp)
target_link_libraries(pagepool_block_device PUBLIC pagepool::pagepool fmt::fmt)

add_library(nbdkit-pagepool-plugin MODULE plugin.cpp)
target_link_libraries(nbdkit-pagepool-plugin PRIVATE pagepool_block_device)
target_compile_definitions(nbdkit-pagepool-plugin PRIVATE PAGEPOOL_VERSION="${PROJECT_VERSION}")
set_target_properties(nbdkit-pagepool-plugin PROPERTIES PREFIX "")
