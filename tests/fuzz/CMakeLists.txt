# The plain build compiles the targets, so that they cannot rot. Only `make fuzz` links them with libFuzzer.
foreach(target frames shard client directory guest memory files)
  if(PAGEPOOL_SANITIZE MATCHES fuzzer-no-link)
    add_executable(fuzz-${target} ${target}.cpp)
    target_link_options(fuzz-${target} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(fuzz-${target} OBJECT ${target}.cpp)
  endif()
endforeach()
# The little that they take from the simulator, which spares `make fuzz` a build of the rest.
set(sim ${PROJECT_SOURCE_DIR}/tests/sim)
add_library(fuzz_support STATIC ${sim}/pool/blocks.cpp ${sim}/world/describe.cpp)
target_include_directories(fuzz_support PUBLIC ${sim} ${PROJECT_SOURCE_DIR})
target_link_libraries(fuzz_support PUBLIC pagepool_server pagepool_client_core pagepool_directory)
foreach(target frames shard client directory memory files)
  target_link_libraries(fuzz-${target} PRIVATE fuzz_support)
endforeach()
target_link_libraries(fuzz-guest PRIVATE pagepool_agent)
target_include_directories(fuzz-guest PRIVATE ${PROJECT_SOURCE_DIR})
# Only these, which spares `make fuzz` a build of the whole runtime.
target_sources(fuzz-guest PRIVATE ${PROJECT_SOURCE_DIR}/src/runtime/links/frame_reader.cpp
                                  ${PROJECT_SOURCE_DIR}/src/runtime/links/shared_rings.cpp
                                  ${PROJECT_SOURCE_DIR}/src/runtime/threads.cpp)
set(files service/disk_kind cli/memory_folder cli/parked_file cli/parking
          client/checkpoint/manifest client/table/header client/table/storage
          runtime/config runtime/own_clock runtime/settings_table runtime/system runtime/units service/counterfoils)
list(TRANSFORM files REPLACE .+ ${PROJECT_SOURCE_DIR}/src/\\0.cpp)
if(PAGEPOOL_SANITIZE MATCHES fuzzer-no-link)
  target_sources(fuzz-files PRIVATE ${files})
  target_link_libraries(fuzz-files PRIVATE OpenSSL::Crypto tomlplusplus::tomlplusplus absl::strings)
endif()
