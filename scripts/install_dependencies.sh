#!/usr/bin/env bash
# Installs the toolchain and all libraries into DEPENDENCY_DIRECTORY. Needs no root privileges.
# Usage: install_dependencies.sh DEPENDENCY_DIRECTORY
set -euo pipefail

readonly duckdb_version=1.4.3
readonly duckdb_sha256=502bcc065fabfd50fece0549300d2710063ea540e74a2c57e6c7d36342227186
readonly node_postgres_version=8.23.1
repository=$(cd "$(dirname "$0")/.." && pwd)
destination=$(realpath -m "$1")

require_command() { # COMMAND INSTRUCTION
  command -v "$1" >/dev/null || { echo "error: $1 is required; $2" >&2; exit 1; }
}

fingerprint=$(cat "$0" "$repository/environment.yml" | sha256sum)
[[ -f $destination/fingerprint && $(<"$destination/fingerprint") == "$fingerprint" ]] && exit 0

require_command micromamba "install it as described at https://mamba.readthedocs.io"
require_command apt-get "build on Debian 12 or in a debian:12 container, which provides libpg-query-dev 15"

echo "Installing dependencies into $destination (about 3 GB)"
rm -rf "$destination"/{fingerprint,env,duckdb,debian,node,downloads}
mkdir -p "$destination"/{duckdb,debian,downloads/lists/partial}
micromamba create --quiet --yes --prefix "$destination/env" --file "$repository/environment.yml" >/dev/null
cd "$destination/downloads"

# The conda package of DuckDB has no headers. Its official npm package has them.
PATH=$destination/env/bin:$PATH npm pack --silent "duckdb@$duckdb_version" >/dev/null
echo "$duckdb_sha256  duckdb-$duckdb_version.tgz" | sha256sum --check --quiet
tar -xzf "duckdb-$duckdb_version.tgz" -C ../duckdb --strip-components=3 package/src/duckdb/src/include

PATH=$destination/env/bin:$PATH npm install --silent --ignore-scripts --no-package-lock --no-audit --no-fund \
  --prefix ../node "pg@$node_postgres_version"

apt_options=(-qq -o "Dir::State::lists=$PWD/lists" -o "Dir::Cache=$PWD" -o "APT::Sandbox::User=$(id -un)")
apt-get "${apt_options[@]}" update
apt-get "${apt_options[@]}" download 'libpg-query-dev=15-*' libprotobuf-c-dev
# Test clients. sysbench gets libpq and OpenSSL from the conda environment.
apt-get "${apt_options[@]}" download libpostgresql-jdbc-java sysbench libaio1 libluajit-5.1-2 libmariadb3
for package in ./*.deb; do dpkg --extract "$package" ../debian; done

cd "$destination"
rm -rf downloads
echo "$fingerprint" >fingerprint
