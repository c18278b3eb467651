add_executable(time_native time_native.cpp)
target_link_libraries(time_native PRIVATE pagepool::pagepool fmt::fmt)

add_executable(time_table EXCLUDE_FROM_ALL time_table.cpp)
target_link_libraries(time_table PRIVATE pagepool::pagepool fmt::fmt)

add_executable(time_checkpoint time_checkpoint.cpp)
target_link_libraries(time_checkpoint PRIVATE pagepool::pagepool fmt::fmt)

add_executable(time_cache time_cache.cpp)
target_link_libraries(time_cache PRIVATE pagepool::pagepool fmt::fmt)

add_executable(time_large_seal time_large_seal.cpp)
target_link_libraries(time_large_seal PRIVATE pagepool::pagepool fmt::fmt)
