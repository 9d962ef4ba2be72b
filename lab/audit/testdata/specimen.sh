#!/usr/bin/env bash
# Keeps the record of a rehearsal as one of the specimens that the audit's tests doctor.
set -euo pipefail

if [ $# -ne 2 ]; then
  echo "usage: $0 DIR NAME    # DIR is the --out of the rehearsal that lab/audit/README.md names" >&2
  exit 2
fi
specimen="$(cd "$(dirname "$0")" && pwd)/$2.zip"
rm -f "$specimen"
cd "$1/record"
zip -q -9 "$specimen" manifest.json ./*.rec "genesis/$(grep -m1 -o '"id": "[^"]*' manifest.json | cut -d\" -f4).json"
