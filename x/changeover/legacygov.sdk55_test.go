//go:build ignore

package changeover_test

// On SDK 0.55 the example chain serves no gov/v1beta1 queries, so there is no such list to test.
