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

# These packages enable and start a system service. Reprise and its tests start daemons of their own instead.
declare -A services=([etcd-server]=etcd [openssh-server]=ssh [munge]=munge [slurmd]=slurmd [slurmctld]=slurmctld)
new_services=()

disable_new_services() {
  for service in "${new_services[@]}"; do
    [[ -x /etc/init.d/$service ]] || continue
    run_as_root invoke-rc.d "$service" stop || true
    run_as_root update-rc.d "$service" disable
  done
}

if ((EUID != 0)) && ! command -v sudo >/dev/null; then
  echo "sudo was not found; run '$0 $*' as root to install: ${missing[*]}" >&2
  exit 1
fi
for package in "${missing[@]}"; do
  service=${services[$package]:-}
  if [[ -n $service ]] && ! systemctl --quiet is-enabled "$service" 2>/dev/null; then new_services+=("$service"); fi
done
trap disable_new_services EXIT
echo "Installing ${missing[*]}"
run_as_root apt-get update --quiet=2
run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes --quiet=2 --no-install-recommends "${missing[@]}"
