set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)

set(PAGEPOOL_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined or thread")
set(PAGEPOOL_ALONE "" CACHE STRING "A regular expression for the sources to compile alone, which keeps their edits cheap")

if(PROJECT_IS_TOP_LEVEL)
  if(NOT CMAKE_BUILD_TYPE)
    set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
  endif()
  set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
  set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
  add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -Werror)
  # A group includes its sources by their full paths. With those in __FILE__, ccache could not serve another clone.
  add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
  # Messages name a source from the repository's root, so ccache can share objects between checkouts.
  add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
endif()

add_compile_options(-fno-semantic-interposition $<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:-mpopcnt>)

# Debian 12's JSON library and libstdc++ are older than this Clang. GCC still warns of what is deprecated.
if(CMAKE_CXX_COMPILER_ID STREQUAL Clang AND CMAKE_CXX_COMPILER_VERSION VERSION_GREATER_EQUAL 18)
  add_compile_options(-DJSON_HAS_THREE_WAY_COMPARISON=0 -Wno-deprecated-declarations)
endif()

if(PAGEPOOL_SANITIZE)
  add_compile_options(-fsanitize=${PAGEPOOL_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${PAGEPOOL_SANITIZE})
endif()
