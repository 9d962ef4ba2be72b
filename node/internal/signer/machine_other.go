//go:build !linux

package signer

func thisMachine() Machine { return Machine{} }
