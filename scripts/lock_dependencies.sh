#!/usr/bin/env bash
# Adds the new packages of environment.yml to the environment, and writes its exact builds to environment-lock.txt.
# Usage: lock_dependencies.sh DEPENDENCY_DIRECTORY
set -euo pipefail
environment=$(realpath "$1/env")
cd "$(dirname "$0")/.."

micromamba install --quiet --yes --freeze-installed --prefix "$environment" --file environment.yml
micromamba list --prefix "$environment" --export | grep -E '^[^=# ]+=[^=]+=[^=]+$' | LC_ALL=C sort >environment-lock.txt
"$environment/bin/npm" install --silent --prefix tests/clients --package-lock-only --omit-lockfile-registry-resolved
