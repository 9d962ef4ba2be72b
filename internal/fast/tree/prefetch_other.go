//go:build !linux

package tree

func (diskFile) willNeed(stretch) {}
