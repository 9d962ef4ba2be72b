// Package record is what a rehearsal's clients sent and got back, kept so that it can be audited
// with nothing running.
//
// A record is a folder: a [Manifest] that says what was set up, each chain's genesis file, and one
// append-only file of [Entry] values for each start of each process. Entries hold the bytes that
// nodes returned, unjudged. The audit verifies them, so a writer need not, and should keep a lie as
// faithfully as the truth.
package record

import "path/filepath"

// Dir is where the run whose output is in out keeps its record.
func Dir(out string) string { return filepath.Join(out, "record") }
