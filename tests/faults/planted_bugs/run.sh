#!/usr/bin/env bash
# Checks that the history checker finds planted bugs. Each patch is applied to a clone of HEAD, which is built and run
# with one seed after another until a run violates the rule that the patch names. It needs root and iproute2.
#
# Usage: run.sh OUTPUT_DIRECTORY [PATCH...]
set -euo pipefail

patch_directory=$(realpath "$(dirname "$0")")
repository=$(realpath "$patch_directory/../../..")
output_directory=$(realpath --canonicalize-missing "${1:?usage: run.sh OUTPUT_DIRECTORY [PATCH...]}")
shift
(($#)) || set -- "$patch_directory"/*.patch
export DEPENDENCY_DIRECTORY=${DEPENDENCY_DIRECTORY:-$repository/.deps}
export PATH=$DEPENDENCY_DIRECTORY/env/bin:$PATH PYTHONPATH=$output_directory/clone/tests
readonly seed_count=10

git clone --quiet "$repository" "$output_directory/clone"
exit_code=0
for patch in "$@"; do
  name=$(basename "$patch" .patch)
  expected_rule=$(sed --quiet 's/^Expected rule: //p' "$patch")
  git -C "$output_directory/clone" reset --quiet --hard
  git -C "$output_directory/clone" apply "$(realpath "$patch")"
  make -C "$output_directory/clone" build >"$output_directory/$name.build.log"
  for seed in $(seq $seed_count); do
    run_directory=$output_directory/$name-$seed
    python -m faults "$run_directory" --seed="$seed" --duration=30 --namespaces >"$run_directory.log" || true
    if violation=$(grep --max-count=1 "^$expected_rule: " "$run_directory.log"); then
      echo "$name, seed $seed: $violation"
      continue 2
    fi
  done
  echo "$name: NOT found with $seed_count seeds"
  exit_code=1
done
exit $exit_code
