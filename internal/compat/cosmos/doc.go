// Package cosmos is the one way to the SDK's private fields. It also hides what differs between releases, so that the rest is written once.
//
// A file named x.sdkNN.go holds from SDK 0.NN on, until a later one replaces it. Only those of 0.53
// build in this tree, and families/generate makes a tree for each of the others.
package cosmos
