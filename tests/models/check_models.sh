#!/bin/sh
# Checks log_membership.pml. It installs Debian's spin among the dependencies, and needs a C compiler.
# With --all, it also checks five nodes, which takes 40 minutes and 10 GB.
set -eu
repository=$(realpath "$(dirname "$0")/../..")
model=$repository/tests/models/log_membership.pml
dependency_directory=$(realpath -m "${DEPENDENCY_DIRECTORY:-$repository/.deps}")
"$repository/scripts/install_dependencies.sh" "$dependency_directory" spin
PATH=$dependency_directory/spin/usr/bin:$PATH
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
cd "$work_directory"

# Usage: check_model EXPECTED_ERROR_COUNT NODE_COUNT VOTERS_0 VOTERS_1 VOTERS_2 [MACRO]
check_model() {
  spin -DNODE_COUNT="$2" -DVOTERS_0="$3" -DVOTERS_1="$4" -DVOTERS_2="$5" ${6:+"-D$6"} -a "$model"
  cc -O2 -DSAFETY -DNOREDUCE -DHC4 -o verifier pan.c
  ./verifier -m100000 -w26 >output
  echo "$*: $(grep 'states, stored' output)"
  grep "errors: $1\$" output
  if [ "$1" = 0 ] && grep 'Search not completed' output; then exit 1; fi
}

check_model 0 4 7 15 11
for macro in SKIP_INSTALLATION COUNT_NEWER_RESPONSES RECOVER_FROM_HALF COUNT_LOST_INSTALLATION; do
  check_model 1 4 7 15 11 "$macro"
done
if [ "${1:-}" = --all ]; then
  check_model 0 5 7 15 31
  check_model 0 5 31 15 7
fi
