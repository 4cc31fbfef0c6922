file(GLOB proto_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/proto/*.proto)
add_library(fidelis_proto STATIC)
foreach(proto_file IN LISTS proto_files)
  cmake_path(GET proto_file STEM proto_name)
  set(output_prefix ${PROJECT_BINARY_DIR}/generated/proto/${proto_name})
  add_custom_command(
    OUTPUT ${output_prefix}.pb.cc ${output_prefix}.pb.h
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR} --cpp_out ${PROJECT_BINARY_DIR}/generated
            ${proto_file}
    DEPENDS ${proto_file})
  target_sources(fidelis_proto PRIVATE ${output_prefix}.pb.cc)
endforeach()
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/generated)
target_include_directories(fidelis_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/generated)
target_link_libraries(fidelis_proto PUBLIC dependency::protobuf)

# Makes "<name>/..." includable by `target` and its dependents. src/ itself is on no include path,
# so an #include of a library that is not a dependency does not compile.
function(export_headers target name)
  set(include_root ${PROJECT_BINARY_DIR}/libraries/${name}/src)
  file(MAKE_DIRECTORY ${include_root})
  file(CREATE_LINK ${PROJECT_SOURCE_DIR}/src/${name} ${include_root}/${name} SYMBOLIC)
  target_include_directories(${target} PUBLIC ${include_root})
endfunction()

# Builds every source file under src/<name> into fidelis_<name>. The remaining arguments are its
# dependencies, which its dependents inherit, except those after PRIVATE.
function(add_fidelis_library name)
  file(GLOB_RECURSE source_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${name}/*.cc)
  add_library(fidelis_${name} STATIC ${source_files})
  export_headers(fidelis_${name} ${name})
  target_link_libraries(fidelis_${name} PUBLIC ${ARGN})
endfunction()

add_fidelis_library(base Threads::Threads fmt::fmt spdlog::spdlog_header_only ${isal_LIBRARY}
                    ${xxhash_LIBRARY} dependency::zstd)
target_include_directories(fidelis_base PUBLIC ${PROJECT_SOURCE_DIR}/include)
add_fidelis_library(codec fidelis_base ${hwy_LIBRARY})
add_fidelis_library(reed_solomon fidelis_base)
add_fidelis_library(cluster fidelis_base)
add_fidelis_library(model fidelis_cluster fidelis_codec fidelis_proto fidelis_reed_solomon)
add_fidelis_library(matrix fidelis_model)
add_fidelis_library(operators fidelis_matrix)
add_fidelis_library(rpc fidelis_base fidelis_proto Boost::headers dependency::ssl
                    dependency::crypto)
add_fidelis_library(executor fidelis_operators fidelis_rpc)
add_fidelis_library(formats fidelis_matrix dependency::hts dependency::deflate dependency::z)
add_fidelis_library(query fidelis_executor fidelis_formats fidelis_operators)
add_fidelis_library(ingest fidelis_query)
add_fidelis_library(storage fidelis_model)
add_fidelis_library(node fidelis_executor fidelis_storage PRIVATE fidelis_query)
add_fidelis_library(etcd fidelis_cluster fidelis_rpc)
add_fidelis_library(catalog fidelis_etcd fidelis_executor)
add_fidelis_library(backup fidelis_ingest PRIVATE fidelis_catalog)
add_fidelis_library(maintenance fidelis_catalog PRIVATE fidelis_query)
add_fidelis_library(coordinator fidelis_maintenance)
add_fidelis_library(client fidelis_ingest)

# Libraries of every executable. Sanitizers bring their own allocator. Debian 13's mimalloc 3.0.1
# corrupts memory that one thread allocates and another frees (journal/release-check.md).
find_file(mimalloc_header mimalloc.h NO_CACHE REQUIRED)
file(STRINGS ${mimalloc_header} is_mimalloc_2 REGEX "^#define MI_MALLOC_VERSION 2")
set(fidelis_executable_libraries fidelis_backup fidelis_client fidelis_coordinator fidelis_node)
if(is_mimalloc_2 AND NOT FIDELIS_SANITIZERS)
  list(PREPEND fidelis_executable_libraries ${mimalloc_LIBRARY})
endif()

file(GLOB_RECURSE cli_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/cli/*.cc)
add_executable(fidelis ${cli_files})
export_headers(fidelis cli)
target_compile_definitions(fidelis PRIVATE FIDELIS_VERSION="${PROJECT_VERSION}")
target_link_libraries(fidelis PRIVATE ${fidelis_executable_libraries})
