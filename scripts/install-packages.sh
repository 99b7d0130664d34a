#!/usr/bin/env bash
# Installs the missing packages of packages.txt: those that the build needs, and those of each named group.
# Usage: install-packages.sh [GROUP...]
set -euo pipefail

mapfile -t required < <(awk -v groups=" $* " '{ sub(/#.*/, "") } NF == 1 || (NF > 1 && index(groups, " " $2 " ")) { print $1 }' \
  "$(dirname "$0")/packages.txt" | sort -u)

if ! command -v apt-get >/dev/null; then
  echo "apt-get was not found; assuming that the equivalents of these Debian packages are installed: ${required[*]}" >&2
  exit 0
fi

missing=()
for package in "${required[@]}"; do
  [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
done
((${#missing[@]} > 0)) || exit 0

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# The etcd-server package enables and starts a system service. Reprise starts etcd members of its own instead.
disable_etcd_service() {
  [[ -x /etc/init.d/etcd ]] || return 0
  run_as_root invoke-rc.d etcd stop
  run_as_root update-rc.d etcd disable
}

if ((EUID != 0)) && ! command -v sudo >/dev/null; then
  echo "sudo was not found; run '$0 $*' as root to install: ${missing[*]}" >&2
  exit 1
fi
if [[ " ${missing[*]} " == *" etcd-server "* ]] && ! systemctl --quiet is-enabled etcd 2>/dev/null; then
  trap disable_etcd_service EXIT
fi
echo "Installing ${missing[*]}"
run_as_root apt-get update --quiet=2
run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes --quiet=2 --no-install-recommends "${missing[@]}"
