// Package version holds the one version of the library, the tool and the laboratory.
package version

// Number is in the source, and not given to the linker, so that a chain's own build reports it too.
const Number = "0.4.0"
