find_package(ZLIB REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS assembler/*.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(assembler STATIC ${sources})
pagepool_join_sources(assembler ${sources})
target_link_libraries(assembler PUBLIC pagepool::pagepool absl::flat_hash_map absl::flat_hash_set absl::strings
                                       fmt::fmt PkgConfig::isal Threads::Threads ZLIB::ZLIB)

add_executable(assemble assembler/main.cpp)
target_link_libraries(assemble PRIVATE assembler CLI11::CLI11)

add_executable(count_kmers count_kmers.cpp)
target_link_libraries(count_kmers PRIVATE assembler)

add_executable(clean_graph clean_graph.cpp)
target_link_libraries(clean_graph PRIVATE assembler)
