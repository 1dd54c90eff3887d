#!/usr/bin/env bash
# Installs the missing Debian 12 packages for `build` or for `test`. Needs root or sudo only then.
set -euo pipefail

build_packages=(
  cmake dpkg-dev file g++ make ninja-build pkg-config
  libbenchmark-dev libboost1.81-dev libcli11-dev libfmt-dev libgmock-dev libgtest-dev
  libbpf-dev libibverbs-dev libsodium-dev libspdlog-dev libssl-dev libtomlplusplus-dev libxdp-dev
  libargon2-dev libxxhash-dev nlohmann-json3-dev python3
)
if [[ $(uname -m) == x86_64 ]]; then build_packages+=(libipsec-mb-dev); fi
test_packages=(
  clang clang-format clang-tidy flake8 git iproute2 libclang-rt-dev lintian lld llvm mypy nftables
  python3-matplotlib python3-numpy python3-pytest python3-pytest-xdist shellcheck spin systemd tshark
  ccache openssl python3-clang valgrind
)
# For the emulated guest of tests/guest.
test_packages+=(cpio ibverbs-providers qemu-system-x86 xz-utils)
# Node.js from another source includes npm, and conflicts with Debian's package of it.
command -v npm > /dev/null || test_packages+=(nodejs npm)

case ${1:-} in
  build) packages=("${build_packages[@]}") ;;
  test) packages=("${build_packages[@]}" "${test_packages[@]}") ;;
  *) echo "usage: $0 build|test" >&2; exit 2 ;;
esac

if ! command -v dpkg-query > /dev/null; then
  echo "This is not Debian; assuming that equivalents are installed for: ${packages[*]}" >&2
  exit 0
fi

missing_packages=()
for package in "${packages[@]}"; do
  if [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2> /dev/null) != installed* ]]; then
    missing_packages+=("$package")
  fi
done

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -q)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
if ((${#missing_packages[@]} > 0)); then
  echo "Installing ${missing_packages[*]}" >&2
  "${apt_get[@]}" update
  "${apt_get[@]}" install -y --no-install-recommends "${missing_packages[@]}"
fi

# Installing promtool's package would start a Prometheus server, so the tool is only unpacked.
tool_directory=$(dirname "$0")/../build/tools
if [[ $1 == test && ! -x $tool_directory/usr/bin/promtool ]] && ! command -v promtool > /dev/null; then
  "${apt_get[@]}" update
  mkdir -p "$tool_directory"
  cd "$tool_directory"
  apt-get -q download prometheus
  dpkg-deb --extract prometheus_*.deb .
  rm prometheus_*.deb
fi
