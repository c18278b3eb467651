add_library(pagepool_checker STATIC checker/history.cpp checker/page_check.cpp)
target_include_directories(pagepool_checker PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(pagepool_checker PUBLIC fmt::fmt)

add_executable(check-history checker/main.cpp)
target_link_libraries(check-history PRIVATE pagepool_checker CLI11::CLI11)

add_executable(record-history recorder/main.cpp recorder/recorder.cpp)
target_include_directories(record-history PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(record-history PRIVATE pagepool_client CLI11::CLI11 fmt::fmt)

add_executable(fault-relay relay.cpp)
target_link_libraries(fault-relay PRIVATE pagepool_runtime)

# Preloaded, so it comes before any sanitizer's runtime and must not need one.
add_library(stopped_clock MODULE stopped_clock.cpp)
target_compile_options(stopped_clock PRIVATE -fno-sanitize=all)
target_link_options(stopped_clock PRIVATE -fno-sanitize=all)

add_custom_target(fault_tools DEPENDS check-history record-history fault-relay stopped_clock)

add_subdirectory(unit)
