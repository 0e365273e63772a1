//go:build !linux

package backhaul

func tune(uintptr) {}

func queueLittle(uintptr) {}
