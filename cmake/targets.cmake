function(cellfs_enable_warnings target)
  target_compile_options(${target} PRIVATE -Wall -Wextra -Werror -Wthread-safety
                                           -Wno-missing-designated-field-initializers)
endfunction()

# Defines the library cellfs_NAME from every source below the current directory except main.cc.
# The remaining arguments are the libraries that it may use.
function(cellfs_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(cellfs_${name} STATIC ${sources})
  target_include_directories(cellfs_${name} PUBLIC ${CMAKE_CURRENT_SOURCE_DIR}/..)
  target_link_libraries(cellfs_${name} PUBLIC ${ARGN})
  cellfs_enable_warnings(cellfs_${name})
endfunction()

# Defines the program NAME from main.cc. The remaining arguments are its libraries.
function(cellfs_add_program name)
  add_executable(${name} main.cc)
  target_link_libraries(${name} PRIVATE ${ARGN})
  cellfs_enable_warnings(${name})
endfunction()

function(cellfs_link_heap program)
  # Sanitizers need their own allocator.
  if(NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
    target_link_libraries(${program} PRIVATE cellfs_heap)
  endif()
endfunction()
