// Package service has only tests: a small simulated evening for each known way to break promise 5 with no fault in any node.
// journal/bug-f-*.md explains each.
package service
