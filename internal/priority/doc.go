// Package priority lets a joining node's heavy work give way to other programs on its machine.
package priority
