# Toolchain, libraries and test clients. scripts/install_dependencies.sh creates the environment from this file.
channels:
  - conda-forge
dependencies:
  # Toolchain. GCC 12 miscompiles coroutines; clang-tidy 21 has the coroutine lifetime checks.
  - gxx_linux-64=14
  - sysroot_linux-64=2.28
  - cmake
  - ninja
  - ccache
  - mold
  - patchelf
  - clang=21
  - clang-tools=21
  - ruff
  # Libraries. The DuckDB version must equal that of the headers in scripts/install_dependencies.sh.
  - libduckdb=1.4.3
  - libboost-headers
  - libabseil
  - fmt
  - spdlog>=1.15
  - cli11
  - tomlplusplus
  - nlohmann_json
  - libiconv
  - openssl
  - re2
  - lz4-c
  - simdjson
  - zlib-ng
  - zstd
  - xxhash
  - mimalloc
  - nodejs
  # Tests. PostgreSQL is the reference for SQL results and provides psql, pgbench and libpq.
  - gtest
  - benchmark
  - openjdk
  - postgresql=17
  - psycopg
  - pyarrow
  - pytest
  - pytest-xdist
  - sqlalchemy
