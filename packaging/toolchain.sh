# shellcheck shell=bash
# Sourced by the scripts beside it. Installs the cross toolchain into target/cross on first use, and puts it on the PATH.
#
# The standard library of each target is built from source. That needs an unstable flag, so the version is pinned.

cross_directory=${SINBROOK_CROSS_DIRECTORY:-$PWD/target/cross}
windows_target=x86_64-pc-windows-gnu
export PATH=$cross_directory/rust/bin:$cross_directory/zig/bin:$PATH CARGO_TARGET_DIR=$cross_directory/build
export RUSTC=$cross_directory/rust/bin/rustc RUSTC_BOOTSTRAP=1 CARGO_INCREMENTAL=0

install_rust() {
  local library=$cross_directory/rust/lib/rustlib
  [[ -e $library/$windows_target/lib/rsend.o ]] && return
  micromamba create --yes --quiet --prefix "$cross_directory/rust" --channel conda-forge rust=1.95 rust-src=1.95
  mkdir -p "$library/$windows_target/lib"
  for name in rsbegin rsend; do
    rustc --target $windows_target --emit obj -C panic=abort -o "$library/$windows_target/lib/$name.o" \
      "$library/src/rust/library/rtstartup/$name.rs"
  done
}

# Zig is the C compiler and the linker for macOS.
install_zig() {
  [[ -e $cross_directory/zig/bin/cargo-zigbuild ]] && return
  python3 -m venv "$cross_directory/zig"
  "$cross_directory/zig/bin/pip" install --quiet cargo-zigbuild==0.25.1 ziglang==0.17.1
}

# PROFILE=quick builds without optimization, for tests.
profile_directory=${PROFILE:-release}
# shellcheck disable=SC2034 # The scripts that source this file use it.
profile_options=(--locked --profile "$profile_directory" "-Zbuild-std=std,panic_abort" -Zpanic-abort-tests)
