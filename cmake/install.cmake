include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(SLOTLOG_INSTALL_PYTHONDIR lib/python3/dist-packages CACHE STRING
    "The directory of the Python package, relative to the installation prefix")

install(TARGETS slotlog matching_engine)
install(TARGETS slotlog_shared slotlog_c EXPORT slotlog
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/slotlog TYPE INCLUDE)
install(DIRECTORY python/slotlog DESTINATION ${SLOTLOG_INSTALL_PYTHONDIR}
        PATTERN __pycache__ EXCLUDE)
install(FILES README.md CHANGELOG.md TYPE DOC)
install(DIRECTORY docs examples TYPE DOC PATTERN CMakeLists.txt EXCLUDE PATTERN __pycache__ EXCLUDE)
# The example exchange includes it.
install(FILES src/base/huge_page_allocator.h DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples/base)
install(PROGRAMS scripts/hide_replica_data.sh TYPE BIN RENAME slotlog-hide-replica-data)
install(DIRECTORY deploy/systemd/ DESTINATION lib/systemd/system FILES_MATCHING PATTERN *.service)
install(FILES deploy/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME slotlog.conf)
install(FILES deploy/prometheus/alerts.yml deploy/prometheus/prometheus.yml
              deploy/grafana/gateway.json
        DESTINATION ${CMAKE_INSTALL_DATADIR}/slotlog)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/slotlog)
install(EXPORT slotlog NAMESPACE slotlog:: FILE slotlogConfig.cmake DESTINATION ${package_directory})
# A later minor version compiles the programs of an earlier one.
write_basic_package_version_file(slotlogConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/slotlogConfigVersion.cmake DESTINATION ${package_directory})

# The paths are relative to the .pc file, so they hold for any `cmake --install --prefix`.
function(slotlog_install_pkg_config_file library language)
  file(RELATIVE_PATH include_directory ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
  configure_file(cmake/slotlog.pc.in ${library}.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/${library}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endfunction()
slotlog_install_pkg_config_file(slotlog C++20)
slotlog_install_pkg_config_file(slotlog_c C)
