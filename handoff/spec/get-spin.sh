#!/usr/bin/env bash
# Puts Spin at the given path, without root: the one on PATH, or else Debian's or Ubuntu's package, unpacked.
set -euo pipefail
target=$1
mkdir -p "$(dirname "$target")"

if installed=$(command -v spin); then
  ln -sf "$installed" "$target"
  exit
fi
if ! command -v apt-get >/dev/null; then
  echo "Spin is needed: install it (on macOS, brew install spin) and try again." >&2
  exit 1
fi

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
# A fresh machine may have no package lists, and only root can update the system's.
mkdir -p "$work/lists/partial" "$work/cache"
own=(-qq -o "Dir::State::Lists=$work/lists" -o "Dir::Cache=$work/cache")
(cd "$work" && { apt-get -qq download spin 2>/dev/null || { apt-get "${own[@]}" update && apt-get "${own[@]}" download spin; }; })
dpkg -x "$work"/spin_*.deb "$work/unpacked"
cp "$work/unpacked/usr/bin/spin" "$target"
