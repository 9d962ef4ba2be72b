package signer

// TellsCopies reports whether files in a folder have an [identity].
func TellsCopies(dir string) bool { return identity(dir) != "" }
