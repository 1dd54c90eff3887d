set(SLOTLOG_SANITIZERS "" CACHE STRING "The value of -fsanitize=, or empty")
option(SLOTLOG_LTO "Optimize the installed program and library at link time (GCC)" OFF)

# The libraries are position-independent; without this, GCC inlines none of their public functions.
add_compile_options(-fno-semantic-interposition)

if(SLOTLOG_SANITIZERS)
  add_compile_options(-fsanitize=${SLOTLOG_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${SLOTLOG_SANITIZERS})
  # Lets a test shrink its workload.
  add_compile_definitions(SLOTLOG_SANITIZED=1)
endif()

# The libraries hold both machine code and GCC's intermediate form. Test programs link the former,
# which is quick, and only the targets that call slotlog_optimize_at_link_time use the latter.
if(SLOTLOG_LTO AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # At link time, GCC 12 can conclude that a struct with a byte array does not alias its members,
  # and reorder a copy of it with a store to one. See journal/link-time-optimization.md.
  set(SLOTLOG_LTO_COMPILE_OPTIONS -flto -ffat-lto-objects -fno-strict-aliasing)
  add_link_options($<IF:$<BOOL:$<TARGET_PROPERTY:SLOTLOG_USES_LTO>>,-flto=auto,-fno-lto>)
  # An archive's index lists members of std::string that only the intermediate form defines. Unless
  # libstdc++ has resolved them, ld loads such an object again at each mention of its archive.
  add_link_options(LINKER:--push-state,--no-as-needed,-lstdc++,--pop-state)
endif()

function(slotlog_optimize_at_link_time target)
  set_target_properties(${target} PROPERTIES SLOTLOG_USES_LTO ON)
endfunction()
